package io.varve.protocol.runtime;

import static com.google.common.base.Preconditions.checkArgument;

/** Sizes the caches and buffers that are outside the memory pool (journal/bugs/bug-fixed-buffers-exceed-small-heap.md). */
public final class HeapLimits {
    /** The full limits are meant for the quarter of such a heap that the pool and the two main caches leave. */
    private static final long FULL_HEAP_BYTES = 1 << 30;

    /** In a smaller heap, that quarter does not hold what the shards need without any load. */
    public static final long MIN_HEAP_BYTES = FULL_HEAP_BYTES / 16;

    private HeapLimits() {}

    /** Throws {@link IllegalArgumentException} unless the heap can grow to {@code minBytes}. */
    public static void checkHeap(long minBytes) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        checkArgument(
                heapBytes >= minBytes,
                "The maximum heap is %s MiB; expected at least %s MiB. Raise the JVM option -Xmx",
                heapBytes >> 20,
                minBytes >> 20);
    }

    /** Returns {@code fullBytes}, reduced in proportion to a heap of less than 1 GiB, but at most to a sixteenth. */
    public static int scaleToHeap(int fullBytes) {
        long heapBytes = Math.max(
                MIN_HEAP_BYTES, Math.min(FULL_HEAP_BYTES, Runtime.getRuntime().maxMemory()));
        return (int) (fullBytes * heapBytes / FULL_HEAP_BYTES);
    }
}
