package io.varve.protocol.runtime;

/** Sizes the caches and buffers that are outside the memory pool (journal/bugs/bug-fixed-buffers-exceed-small-heap.md). */
public final class HeapLimits {
    /** The full limits are meant for the quarter of such a heap that the pool and the two main caches leave. */
    private static final long FULL_HEAP_BYTES = 1 << 30;

    private static final long MIN_HEAP_BYTES = FULL_HEAP_BYTES / 16;

    private HeapLimits() {}

    /** Returns {@code fullBytes}, reduced in proportion to a heap of less than 1 GiB, but at most to a sixteenth. */
    public static int scaleToHeap(int fullBytes) {
        long heapBytes = Math.max(
                MIN_HEAP_BYTES, Math.min(FULL_HEAP_BYTES, Runtime.getRuntime().maxMemory()));
        return (int) (fullBytes * heapBytes / FULL_HEAP_BYTES);
    }
}
