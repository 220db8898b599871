package io.varve.simulator;

import static io.varve.simulator.SlabAllocator.PAGE_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/** A reference-counted body in off-heap memory: one chunk smaller than a page, or a sequence of whole pages. */
final class SlabBody implements Body {
    private final SlabAllocator allocator;
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private long[] chunkAddresses = new long[1];
    private int chunkCount;
    private int chunkBytes;
    private int size;

    SlabBody(SlabAllocator allocator) {
        this.allocator = allocator;
    }

    @Override
    public int getSize() {
        return size;
    }

    /** May be called only before the body is shared. */
    void appendBytes(byte[] source, int length) {
        ensureCapacity(size + length);
        int sourceOffset = 0;
        while (sourceOffset < length) {
            ByteBuffer target = sliceChunk(size, length - sourceOffset);
            int copyLength = target.remaining();
            target.put(source, sourceOffset, copyLength);
            sourceOffset += copyLength;
            size += copyLength;
        }
    }

    /** Returns a view of the slabs, which the socket reads without a copy. */
    @Override
    public ByteBuf readRange(int offset, int length) {
        retain();
        CompositeByteBuf view = new CompositeByteBuf(UnpooledByteBufAllocator.DEFAULT, true, Integer.MAX_VALUE) {
            @Override
            protected void deallocate() {
                super.deallocate();
                SlabBody.this.release();
            }
        };
        while (view.writerIndex() < length) {
            view.addComponent(
                    true, Unpooled.wrappedBuffer(sliceChunk(offset + view.writerIndex(), length - view.writerIndex())));
        }
        return view;
    }

    void retain() {
        referenceCount.incrementAndGet();
    }

    @Override
    public void release() {
        if (referenceCount.decrementAndGet() == 0) {
            for (int index = 0; index < chunkCount; index++) {
                allocator.freeChunk(chunkAddresses[index], chunkBytes);
            }
        }
    }

    private ByteBuffer sliceChunk(int offset, int maxLength) {
        int chunkOffset = offset % chunkBytes;
        return allocator.sliceMemory(
                chunkAddresses[offset / chunkBytes] + chunkOffset, Math.min(maxLength, chunkBytes - chunkOffset));
    }

    private void ensureCapacity(int capacity) {
        if (capacity > chunkBytes && chunkBytes < PAGE_BYTES) {
            int newChunkBytes = SlabAllocator.getChunkBytes(capacity);
            long address = allocator.allocateChunk(newChunkBytes);
            if (chunkCount > 0) {
                allocator.sliceMemory(address, size).put(sliceChunk(0, size));
                allocator.freeChunk(chunkAddresses[0], chunkBytes);
            }
            chunkAddresses[0] = address;
            chunkBytes = newChunkBytes;
            chunkCount = 1;
        }
        while (chunkCount * chunkBytes < capacity) {
            if (chunkCount == chunkAddresses.length) {
                chunkAddresses = Arrays.copyOf(chunkAddresses, chunkCount * 2);
            }
            chunkAddresses[chunkCount] = allocator.allocateChunk(PAGE_BYTES);
            chunkCount++;
        }
    }
}
