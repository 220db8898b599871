package io.varve.bench.load;

import io.varve.bench.load.LoggedOperation.Kind;
import java.util.random.RandomGenerator;

/** Draws all of a worker's requests before the run, so that no reply can influence an arrival time. */
final class Schedule {
    private static final double RECENT_READ_SHARE = 0.9;

    private Schedule() {}

    static OperationLog createLog(LoadSpec spec, int workerIndex, RandomGenerator random) {
        return createLog(spec, workerIndex, spec.workerCount(), random);
    }

    /** {@code workerIndex} and {@code totalWorkerCount} count the workers of all hosts that share the databases. */
    static OperationLog createLog(LoadSpec spec, int workerIndex, int totalWorkerCount, RandomGenerator random) {
        Traffic traffic = spec.traffic();
        DatabaseDistribution databases = new DatabaseDistribution(traffic.databaseCount());
        int firstQuietIndex = databases.getFirstQuietIndex();
        double meanGapMicros = 1e6 * spec.workerCount() / traffic.getOperationsPerSecond();
        OperationLog log = new OperationLog();
        double steadyMicros = 0;
        long micros = 0;
        while (true) {
            steadyMicros += random.nextExponential() * meanGapMicros / spec.getRateFactor(micros);
            micros = applyRamp(steadyMicros, spec.window().startMicros() / 2.0);
            if (micros >= spec.window().endMicros()) {
                return log;
            }
            int databaseIndex = databases.sampleIndex(random);
            if (traffic.expectsVersions() && databaseIndex >= firstQuietIndex) {
                databaseIndex =
                        findOwnedNeighbor(traffic, workerIndex, totalWorkerCount, databaseIndex, firstQuietIndex);
            }
            LoggedOperation operation = log.appendOperation();
            double draw = random.nextDouble(traffic.getOperationsPerSecond() / traffic.commitsPerSecond());
            if (draw < 1) {
                operation.setSchedule(Kind.COMMIT, micros, databaseIndex);
                operation.setCommitPlan(
                        traffic.blockSizes().sampleBytes(random),
                        random.nextDouble() < traffic.keyedShare(),
                        random.nextDouble() < traffic.replacingShare());
            } else if (draw > 1 + traffic.readsPerCommit() + traffic.lifecycle().blockReadsPerCommit()) {
                operation.setSchedule(Kind.UNCACHED_READ, micros, databaseIndex);
            } else if (draw > 1 + traffic.readsPerCommit()) {
                Kind kind = random.nextDouble() < RECENT_READ_SHARE ? Kind.RECENT_BLOCK_READ : Kind.LIVE_BLOCK_READ;
                operation.setSchedule(kind, micros, databaseIndex);
            } else {
                Kind kind = random.nextBoolean() ? Kind.LATEST_VERSION_READ : Kind.BLOCK_READ;
                operation.setSchedule(kind, micros, databaseIndex);
            }
        }
    }

    /** Maps arrivals at a constant rate to arrivals whose rate rises linearly until {@code rampMicros}. */
    private static long applyRamp(double steadyMicros, double rampMicros) {
        return (long)
                (steadyMicros < rampMicros / 2
                        ? Math.sqrt(2 * steadyMicros * rampMicros)
                        : steadyMicros + rampMicros / 2);
    }

    /** A quiet database has one writer, which therefore knows the version to expect. */
    private static int findOwnedNeighbor(
            Traffic traffic, int workerIndex, int workerCount, int databaseIndex, int firstQuietIndex) {
        int ownedIndex = databaseIndex - (databaseIndex - firstQuietIndex) % workerCount + workerIndex;
        return ownedIndex < traffic.databaseCount() ? ownedIndex : Math.max(0, ownedIndex - workerCount);
    }
}
