package io.varve.storage.s3;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.varve.storage.ObjectBody;
import io.varve.storage.internal.BodySlicer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A slice of an {@link ObjectBody} as direct memory, which a socket can send with a gathering write. It holds a reference to the body until Netty
 * has sent or dropped its last byte, which can be later than the request's timeout or an early reply.
 */
final class RequestContent extends CompositeByteBuf {
    private final ObjectBody body;

    private RequestContent(ObjectBody body, List<ByteBuf> components) {
        super(PooledByteBufAllocator.DEFAULT, true, Integer.MAX_VALUE, components);
        this.body = body;
    }

    /** Wraps the direct parts of the next slice of {@code body}, and copies its heap parts. */
    static ByteBuf wrapNextSlice(ObjectBody body, BodySlicer slicer) {
        if (!slicer.hasRemaining()) {
            return Unpooled.EMPTY_BUFFER;
        }
        List<ByteBuffer> parts = slicer.retainNextSlice();
        List<ByteBuf> components = new ArrayList<>();
        try {
            ByteBuf copy = Unpooled.EMPTY_BUFFER;
            for (int index = 0; index < parts.size(); index++) {
                ByteBuffer part = parts.get(index);
                if (part.isDirect()) {
                    components.add(Unpooled.wrappedBuffer(part));
                } else if (part.hasRemaining()) {
                    if (!copy.isWritable()) {
                        int capacity = countNextCopyBytes(parts.subList(index, parts.size()));
                        copy = PooledByteBufAllocator.DEFAULT.directBuffer(capacity, capacity);
                        components.add(copy);
                    }
                    copy.writeBytes(part);
                }
            }
        } catch (RuntimeException | Error e) {
            components.forEach(ByteBuf::release);
            body.release();
            throw e;
        }
        return new RequestContent(body, components);
    }

    /** Returns the size of the heap parts that precede the first direct one. */
    private static int countNextCopyBytes(List<ByteBuffer> parts) {
        return parts.stream()
                .takeWhile(part -> !part.isDirect())
                .mapToInt(ByteBuffer::remaining)
                .sum();
    }

    @Override
    protected void deallocate() {
        super.deallocate();
        body.release();
    }
}
