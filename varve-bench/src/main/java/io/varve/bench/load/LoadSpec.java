package io.varve.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * One run of a group of workers.
 *
 * @param window the measured interval; the warm-up lasts from time 0 to its start
 * @param clientsPerWorker the number of clients in each worker process, each with its own connections
 */
public record LoadSpec(
        Traffic traffic, Window window, int workerCount, int clientsPerWorker, String namePrefix, long seed) {
    /** The only table of each database. */
    public static final String TABLE = "events";

    private static final int MAX_WORKER_COUNT = 256;
    private static final int MAX_CLIENTS_PER_WORKER = 4096;

    public LoadSpec {
        checkArgument(
                clientsPerWorker >= 1 && clientsPerWorker <= MAX_CLIENTS_PER_WORKER,
                "The client count per worker is %s; expected 1 to %s",
                clientsPerWorker,
                MAX_CLIENTS_PER_WORKER);
        checkArgument(
                workerCount >= 1 && workerCount <= MAX_WORKER_COUNT,
                "The worker count is %s; expected 1 to %s",
                workerCount,
                MAX_WORKER_COUNT);
        checkArgument(
                window.startMicros() >= 0 && window.getSeconds() >= 1,
                "The warm-up is %s s and the duration %s s; expected at least 0 s and 1 s",
                window.startMicros() / 1e6,
                window.getSeconds());
        long operationCount = (long) (traffic.getOperationsPerSecond() * window.endMicros() / 1e6 / workerCount);
        checkArgument(
                operationCount <= OperationLog.MAX_EXPECTED_COUNT,
                "Each worker would log %s operations, above the limit of %s; use more workers or a shorter duration",
                operationCount,
                OperationLog.MAX_EXPECTED_COUNT);
    }

    public LoadSpec withOneWorker(Traffic newTraffic) {
        return new LoadSpec(newTraffic, window, 1, 1, namePrefix, seed);
    }

    public LoadSpec withWindow(Window newWindow) {
        return new LoadSpec(traffic, newWindow, workerCount, clientsPerWorker, namePrefix, seed);
    }

    /** Database 0 is the busiest. */
    public String getDatabaseName(int databaseIndex) {
        return namePrefix + "-" + databaseIndex;
    }
}
