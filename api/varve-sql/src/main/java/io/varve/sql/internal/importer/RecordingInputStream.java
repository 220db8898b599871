package io.varve.sql.internal.importer;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Keeps the bytes that it has returned, until the reader discards them. */
final class RecordingInputStream extends InputStream {
    private final InputStream input;
    private byte[] recorded = {};
    private int recordedSize;
    private long recordedOffset;
    private long firstNeededOffset;

    RecordingInputStream(InputStream input) {
        this.input = input;
    }

    void discardBefore(long offset) {
        firstNeededOffset = offset;
    }

    /** Returns a view of the stream from {@code start} to before {@code end}, which is valid until the next read. */
    ByteBuffer getRange(long start, long end) {
        return ByteBuffer.wrap(recorded, (int) (start - recordedOffset), (int) (end - start));
    }

    @Override
    public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        int count = input.read(target, offset, length);
        int discardedSize = (int) (firstNeededOffset - recordedOffset);
        if (discardedSize > 0) {
            recordedSize -= discardedSize;
            recordedOffset = firstNeededOffset;
            System.arraycopy(recorded, discardedSize, recorded, 0, recordedSize);
        }
        if (count > 0) {
            recorded = Bytes.ensureCapacity(recorded, recordedSize + count, recordedSize);
            System.arraycopy(target, offset, recorded, recordedSize, count);
            recordedSize += count;
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
