package io.varve.simulator;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The part of an {@link ObjectLog} that is known to be durable, in which an invalid record is damage and not a torn write.
 *
 * @param lastFileSize the synced bytes of the last file
 */
record SyncedRange(long firstFileNumber, long lastFileNumber, long lastFileSize) {
    private static final int FIELD_BYTES = 3 * Long.BYTES;

    /** Returns null if {@code channel} has no valid range, as in a directory of release 0.3.0. */
    static @Nullable SyncedRange readFrom(FileChannel channel) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(FIELD_BYTES + Integer.BYTES);
        channel.read(bytes, 0);
        SyncedRange range = new SyncedRange(bytes.getLong(0), bytes.getLong(Long.BYTES), bytes.getLong(2 * Long.BYTES));
        return range.encodeFields().equals(bytes.flip()) ? range : null;
    }

    void writeTo(FileChannel channel) throws IOException {
        channel.write(encodeFields(), 0);
    }

    private ByteBuffer encodeFields() {
        ByteBuffer bytes = ByteBuffer.allocate(FIELD_BYTES + Integer.BYTES)
                .putLong(firstFileNumber)
                .putLong(lastFileNumber)
                .putLong(lastFileSize);
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.array(), 0, FIELD_BYTES);
        return bytes.putInt((int) checksum.getValue()).flip();
    }
}
