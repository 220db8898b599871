package io.varve.simulator;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Allocates power-of-two chunks of off-heap memory. Freed chunks are reused at the same size and never coalesced.
 * Background threads allocate and zero slabs ahead of demand, because a page fault on a VM costs more than the copy
 * into the page.
 */
final class SlabAllocator implements AutoCloseable {
    static final int PAGE_BYTES = 16 << 10;
    static final int SLAB_BYTES = 4 << 20;

    private static final int MIN_CHUNK_BYTES = 64;
    private static final int MAX_SPARE_SLABS = 256;
    private static final long NO_CHUNK = -1;

    private final ByteBuffer[] slabs;
    /** Indexed by the logarithm of the chunk size. Each free chunk holds the address of the next one. */
    private final long[] freeListHeads = new long[Integer.SIZE];

    private final ExecutorService executor;
    private int maxSlabCount;
    private int preallocatedSlabCount;
    private int requestedSlabCount;
    private int readySlabCount;
    private long nextPageAddress;

    SlabAllocator(long limitBytes, int threadCount) {
        maxSlabCount = (int) (limitBytes / SLAB_BYTES);
        slabs = new ByteBuffer[maxSlabCount];
        Arrays.fill(freeListHeads, NO_CHUNK);
        executor = Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory("simulator-slab", true));
    }

    /** Returns the smallest chunk size that holds {@code byteCount}, or the page size if none does. */
    static int getChunkBytes(int byteCount) {
        return Math.max(MIN_CHUNK_BYTES, Integer.highestOneBit(Math.min(byteCount, PAGE_BYTES) * 2 - 1));
    }

    /** Blocks until more than {@code byteCount} bytes, or all bytes up to the limit, have been touched. */
    synchronized void preallocateBytes(long byteCount) {
        preallocatedSlabCount = (int) Math.min(maxSlabCount - 1, byteCount / SLAB_BYTES);
        awaitSlab(preallocatedSlabCount);
    }

    synchronized long allocateChunk(int chunkBytes) {
        int sizeClass = Integer.numberOfTrailingZeros(chunkBytes);
        if (freeListHeads[sizeClass] == NO_CHUNK) {
            if (chunkBytes == PAGE_BYTES) {
                return allocateNewPage();
            }
            long pageAddress = allocateChunk(PAGE_BYTES);
            for (int offset = 0; offset < PAGE_BYTES; offset += chunkBytes) {
                freeChunk(pageAddress + offset, chunkBytes);
            }
        }
        long address = freeListHeads[sizeClass];
        freeListHeads[sizeClass] = sliceMemory(address, Long.BYTES).getLong();
        return address;
    }

    synchronized void freeChunk(long address, int chunkBytes) {
        int sizeClass = Integer.numberOfTrailingZeros(chunkBytes);
        sliceMemory(address, Long.BYTES).putLong(freeListHeads[sizeClass]);
        freeListHeads[sizeClass] = address;
    }

    ByteBuffer sliceMemory(long address, int length) {
        return slabs[(int) (address / SLAB_BYTES)].slice((int) (address % SLAB_BYTES), length);
    }

    private long allocateNewPage() {
        long address = nextPageAddress;
        // Reserved before awaitSlab, which releases the monitor while it waits.
        nextPageAddress += PAGE_BYTES;
        awaitSlab((int) (address / SLAB_BYTES));
        return address;
    }

    private void awaitSlab(int slabIndex) {
        // The spare capacity grows with use beyond the preallocation, so an idle simulator stays small.
        int spareCount = Math.min(MAX_SPARE_SLABS, 4 * Math.max(0, slabIndex - preallocatedSlabCount));
        int targetCount = Math.min(maxSlabCount, slabIndex + 2 + spareCount);
        for (; requestedSlabCount < targetCount; requestedSlabCount++) {
            executor.execute(this::addSlab);
        }
        while (slabIndex >= readySlabCount) {
            if (slabIndex >= maxSlabCount) {
                throw new S3Exception(
                        507,
                        "InsufficientStorage",
                        "The simulator's memory limit of " + maxSlabCount * (SLAB_BYTES >> 20)
                                + " MiB is reached; raise --memory-limit-mib and -XX:MaxDirectMemorySize, or use --dir");
            }
            try {
                wait();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IllegalStateException("Interrupted while waiting for slab " + slabIndex, e);
            }
        }
    }

    private void addSlab() {
        try {
            // allocateDirect zeroes the buffer, which touches every page.
            ByteBuffer slab = ByteBuffer.allocateDirect(SLAB_BYTES);
            synchronized (this) {
                slabs[readySlabCount++] = slab;
                notifyAll();
            }
        } catch (OutOfMemoryError e) {
            // Other code in this JVM holds direct memory, so the effective limit is lower than the configured one.
            synchronized (this) {
                maxSlabCount = readySlabCount;
                notifyAll();
            }
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
