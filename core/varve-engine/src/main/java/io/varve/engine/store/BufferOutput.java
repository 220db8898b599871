package io.varve.engine.store;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Exposes the memory of a {@link ByteString}. Its own views are read-only, and CRC32C and Netty copy those before they use them. */
final class BufferOutput extends ByteOutput {
    private final List<ByteBuffer> buffers = new ArrayList<>();

    /** Returns the buffers that hold {@code strings}, whose content nobody may modify. */
    static List<ByteBuffer> listBuffers(List<ByteString> strings) {
        BufferOutput output = new BufferOutput();
        try {
            for (ByteString string : strings) {
                UnsafeByteOperations.unsafeWriteTo(string, output);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.buffers;
    }

    @Override
    public void write(byte value) {
        buffers.add(ByteBuffer.wrap(new byte[] {value}));
    }

    @Override
    public void write(byte[] value, int offset, int length) {
        write(ByteBuffer.wrap(value, offset, length));
    }

    /** The caller may change {@code value} afterwards. */
    @Override
    public void write(ByteBuffer value) {
        buffers.add(
                ByteBuffer.allocate(value.remaining()).put(value.duplicate()).flip());
    }

    @Override
    public void writeLazy(byte[] value, int offset, int length) {
        buffers.add(ByteBuffer.wrap(value, offset, length));
    }

    @Override
    public void writeLazy(ByteBuffer value) {
        buffers.add(value.duplicate());
    }
}
