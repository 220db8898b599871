package io.varve.protocol;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/** The start of a typed block's metadata: a marker and the row count, as big-endian 32-bit integers. */
public final class BlockHeader {
    /** The text {@code VTB1}. */
    public static final int MARKER = 0x56544231;

    public static final int BYTES = 8;

    private BlockHeader() {}

    /** Returns the number of stored rows, marked or not, or zero if {@code metadata} is that of a raw block. */
    public static int readRowCount(ByteString metadata) {
        ByteBuffer header = metadata.asReadOnlyByteBuffer();
        return header.remaining() >= BYTES && header.getInt() == MARKER ? header.getInt() : 0;
    }
}
