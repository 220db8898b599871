package io.varve.bench.imports;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.BlockGenerator;
import io.varve.protocol.Limits;
import java.util.SplittableRandom;

/** The imports of one run. Each pair shares a database and its bytes, and each import has its own table. */
public record ImportSpec(
        int importCount,
        int batchCount,
        int batchBytes,
        int blocksPerBatch,
        long leaseMillis,
        boolean hasFaults,
        String namePrefix,
        long seed) {
    public static final int MAX_BATCH_BYTES = 4_000_000;
    private static final int MAX_IMPORT_COUNT = 20_000;
    private static final int MIN_BLOCK_BYTES = 64;

    /** The client would split a larger batch of several blocks. */
    private static final int MAX_SHARED_BATCH_BYTES = 1_000_000;

    private static final int MAX_WORKER_COUNT = 5;
    private static final int MAX_WARM_UP_BATCH_COUNT = 5000;

    public ImportSpec {
        checkRange("--imports", importCount, hasFaults ? MAX_WORKER_COUNT : 1, MAX_IMPORT_COUNT);
        checkRange("--batch-blocks", blocksPerBatch, 1, Limits.MAX_BLOCKS_PER_BATCH);
        checkRange("--batches", batchCount, ImportWorker.DECILE_COUNT, Limits.MAX_BLOCKS_PER_COMMIT / blocksPerBatch);
        checkRange(
                "--batch-size",
                batchBytes,
                (long) MIN_BLOCK_BYTES * blocksPerBatch,
                blocksPerBatch == 1 ? MAX_BATCH_BYTES : MAX_SHARED_BATCH_BYTES);
        checkRange("--lease in milliseconds", leaseMillis, Limits.MIN_LEASE_MILLIS, Limits.MAX_LEASE_MILLIS);
    }

    int getWorkerCount() {
        return Math.min(importCount, MAX_WORKER_COUNT);
    }

    /** Each worker first stages and aborts this many batches, so that the first tenth does not run on cold JVMs. */
    int getWarmUpBatchCount() {
        return Math.min(batchCount, MAX_WARM_UP_BATCH_COUNT);
    }

    boolean isKilledWorker(int workerIndex) {
        return hasFaults && workerIndex == 0;
    }

    String getDatabaseName(int importIndex) {
        return namePrefix + "-import-" + importIndex / 2;
    }

    static String getTableName(int importIndex) {
        return "import-" + importIndex;
    }

    /** Returns a generator that makes the same blocks in every process. */
    BlockGenerator newGenerator() {
        return new BlockGenerator(batchBytes / blocksPerBatch, new SplittableRandom(seed));
    }

    byte[] createBlock(BlockGenerator generator, int importIndex, int blockIndex) {
        return generator.createBlock(
                importIndex / 2 * Limits.MAX_BLOCKS_PER_COMMIT + blockIndex, batchBytes / blocksPerBatch);
    }

    private static void checkRange(String option, long value, long minimum, long maximum) {
        checkArgument(
                value >= minimum && value <= maximum, "%s is %s; expected %s to %s", option, value, minimum, maximum);
    }
}
