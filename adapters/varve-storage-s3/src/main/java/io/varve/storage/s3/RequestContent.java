package io.varve.storage.s3;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.varve.storage.ObjectBody;
import io.varve.storage.StorageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * An {@link ObjectBody} as direct memory, which a socket can send with a gathering write. It holds a reference to the body until Netty
 * has sent or dropped its last byte, which can be later than the request's timeout or an early reply.
 */
final class RequestContent extends CompositeByteBuf {
    /** Netty's allocator does not pool buffers of several MiB. */
    private static final int MAX_COPY_BYTES = 256 << 10;

    private final ObjectBody body;

    private RequestContent(ObjectBody body, List<ByteBuf> components) {
        super(PooledByteBufAllocator.DEFAULT, true, Integer.MAX_VALUE, components);
        this.body = body;
    }

    /** Wraps the direct parts of {@code body}, and copies its heap parts. */
    static ByteBuf wrapBody(ObjectBody body) {
        if (body.getSize() == 0) {
            return Unpooled.EMPTY_BUFFER;
        }
        if (!body.tryRetain()) {
            throw new StorageException("the body was released before the request was sent", null);
        }
        List<ByteBuf> components = new ArrayList<>();
        List<ByteBuffer> parts = body.getParts();
        ByteBuf copy = Unpooled.EMPTY_BUFFER;
        for (int index = 0; index < parts.size(); index++) {
            ByteBuffer part = parts.get(index);
            if (part.isDirect()) {
                components.add(Unpooled.wrappedBuffer(part));
                continue;
            }
            while (part.hasRemaining()) {
                if (!copy.isWritable()) {
                    int capacity = countNextCopyBytes(parts.subList(index, parts.size()));
                    copy = PooledByteBufAllocator.DEFAULT.directBuffer(capacity, capacity);
                    components.add(copy);
                }
                int length = Math.min(part.remaining(), copy.writableBytes());
                copy.writeBytes(part.slice(part.position(), length));
                part.position(part.position() + length);
            }
        }
        return new RequestContent(body, components);
    }

    /** Returns the size of the heap parts that precede the first direct one, up to {@link #MAX_COPY_BYTES}. */
    private static int countNextCopyBytes(List<ByteBuffer> parts) {
        int byteCount = 0;
        for (ByteBuffer part : parts) {
            if (part.isDirect() || byteCount >= MAX_COPY_BYTES) {
                break;
            }
            byteCount += part.remaining();
        }
        return Math.min(byteCount, MAX_COPY_BYTES);
    }

    @Override
    protected void deallocate() {
        super.deallocate();
        body.release();
    }
}
