package io.varve.spark;

import org.apache.spark.SparkContext;

/** The stored bytes that one task reads. */
final class SplitSizes {
    /** A smaller split would not outweigh the start of its task. */
    static final long MIN_BYTES = 1 << 20;

    static final long MAX_BYTES = 64 << 20;

    private SplitSizes() {}

    /** Only the driver may call this. */
    static int getWorkerCount() {
        return SparkContext.getOrCreate().defaultParallelism();
    }
}
