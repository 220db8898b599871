package io.varve.protocol;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Reads a {@link ByteString} in place. Its own views are read-only buffers, which {@link CRC32C} and zstd would copy. */
public final class ByteStrings {
    private ByteStrings() {}

    /** Returns the CRC-32C of {@code bytes}. */
    public static int computeChecksum(ByteString bytes) {
        CRC32C checksum = new CRC32C();
        visitParts(bytes, checksum::update);
        return (int) checksum.getValue();
    }

    /** Returns buffers that share the memory of {@code parts}, in order. The caller must not change their bytes. */
    public static List<ByteBuffer> listBuffers(List<ByteString> parts) {
        List<ByteBuffer> buffers = new ArrayList<>(parts.size() + 2);
        parts.forEach(part -> visitParts(part, buffers::add));
        return buffers;
    }

    /** Returns {@code bytes} as a buffer with an accessible array, which the caller must not change. It starts at position zero. */
    public static ByteBuffer viewAsArray(ByteString bytes) {
        List<ByteBuffer> parts = new ArrayList<>(1);
        visitParts(bytes, parts::add);
        return parts.size() == 1 && parts.get(0).hasArray()
                ? parts.get(0).slice()
                : ByteBuffer.wrap(bytes.toByteArray());
    }

    private static void visitParts(ByteString bytes, Consumer<ByteBuffer> visitor) {
        try {
            UnsafeByteOperations.unsafeWriteTo(bytes, new PartOutput(visitor));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class PartOutput extends ByteOutput {
        private final Consumer<ByteBuffer> visitor;

        PartOutput(Consumer<ByteBuffer> visitor) {
            this.visitor = visitor;
        }

        @Override
        public void write(byte value) {
            writeLazy(new byte[] {value}, 0, 1);
        }

        @Override
        public void write(byte[] value, int offset, int length) {
            writeLazy(value, offset, length);
        }

        @Override
        public void write(ByteBuffer value) {
            writeLazy(value);
        }

        @Override
        public void writeLazy(byte[] value, int offset, int length) {
            visitor.accept(ByteBuffer.wrap(value, offset, length));
        }

        @Override
        public void writeLazy(ByteBuffer value) {
            visitor.accept(value.duplicate());
        }
    }
}
