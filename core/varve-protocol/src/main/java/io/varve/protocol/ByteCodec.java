package io.varve.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Compresses the byte sequences within a {@link SectionedFrame}, whose sizes the decoder knows. */
final class ByteCodec {
    private static final byte RAW = 0;
    private static final byte ZSTD = 1;

    private ByteCodec() {}

    static ByteString encodeBytes(ByteBuffer bytes) {
        byte[] compressed = BlockCodec.compressBytes(bytes.array(), bytes.arrayOffset(), bytes.limit());
        return compressed.length + Integer.BYTES < bytes.limit()
                ? encodeHeader(ZSTD, compressed.length).concat(UnsafeByteOperations.unsafeWrap(compressed))
                : encodeHeader(RAW)
                        .concat(UnsafeByteOperations.unsafeWrap(bytes.array(), bytes.arrayOffset(), bytes.limit()));
    }

    /** Fills {@code output}. */
    static void decodeBytes(ByteBuffer input, ByteBuffer output) {
        if (input.get() == RAW) {
            output.put(takeBytes(input, output.limit()));
        } else {
            checkArgument(BlockCodec.decompressBytes(takeBytes(input, input.getInt()), output) == output.limit());
        }
    }

    /** Returns the {@code size} decoded bytes, which are a view of {@code input} if they are not compressed. */
    static ByteBuffer readBytes(ByteBuffer input, int size) {
        if (input.get(input.position()) == RAW) {
            return takeBytes(input.position(input.position() + 1), size);
        }
        ByteBuffer output = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
        decodeBytes(input, output);
        return output;
    }

    /** Returns the byte {@code tag}, and then {@code fields} with 32 bits each. */
    static ByteString encodeHeader(int tag, int... fields) {
        ByteBuffer header =
                ByteBuffer.allocate(1 + Integer.BYTES * fields.length).order(ByteOrder.LITTLE_ENDIAN);
        header.put((byte) tag).asIntBuffer().put(fields);
        return UnsafeByteOperations.unsafeWrap(header.array());
    }

    /** Returns the next {@code size} bytes of {@code buffer}, and advances it. */
    static ByteBuffer takeBytes(ByteBuffer buffer, int size) {
        ByteBuffer bytes = buffer.slice(buffer.position(), size).order(ByteOrder.LITTLE_ENDIAN);
        buffer.position(buffer.position() + size);
        return bytes;
    }

    static ByteString selectSmaller(ByteString first, @Nullable ByteString second) {
        return second != null && second.size() < first.size() ? second : first;
    }
}
