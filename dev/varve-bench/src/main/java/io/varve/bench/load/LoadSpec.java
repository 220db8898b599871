package io.varve.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * One run of a group of workers.
 *
 * @param window the measured interval; the warm-up lasts from time 0 to its start
 * @param clientsPerWorker the number of clients in each worker process, each with its own connections
 * @param rateFactors multiplies the rate in each of as many equal parts of the window
 */
public record LoadSpec(
        Traffic traffic,
        Window window,
        int workerCount,
        int clientsPerWorker,
        String namePrefix,
        long seed,
        List<Double> rateFactors) {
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

    /** Creates a run at a constant rate. */
    public LoadSpec(
            Traffic traffic, Window window, int workerCount, int clientsPerWorker, String namePrefix, long seed) {
        this(traffic, window, workerCount, clientsPerWorker, namePrefix, seed, List.of(1.0));
    }

    /** Returns a run with the same warm-up, and one measured second for each of {@code factors}. */
    public LoadSpec withRateFactors(List<Double> factors) {
        Window newWindow = new Window(window.startMicros(), window.startMicros() + factors.size() * 1_000_000L);
        return new LoadSpec(traffic, newWindow, workerCount, clientsPerWorker, namePrefix, seed, factors);
    }

    public LoadSpec withOneWorker(Traffic newTraffic) {
        return new LoadSpec(newTraffic, window, 1, 1, namePrefix, seed);
    }

    public LoadSpec withWindow(Window newWindow) {
        return new LoadSpec(traffic, newWindow, workerCount, clientsPerWorker, namePrefix, seed, rateFactors);
    }

    public LoadSpec withNamePrefix(String newPrefix) {
        return new LoadSpec(traffic, window, workerCount, clientsPerWorker, newPrefix, seed, rateFactors);
    }

    double getRateFactor(long micros) {
        return window.contains(micros)
                ? rateFactors.get((int) ((micros - window.startMicros())
                        * rateFactors.size()
                        / (window.endMicros() - window.startMicros())))
                : 1;
    }

    /** Database 0 is the busiest. */
    public String getDatabaseName(int databaseIndex) {
        return namePrefix + "-" + databaseIndex;
    }
}
