package io.varve.simulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One append-only file of put and delete records. Not thread-safe. A record is:
 *
 * <pre>
 * int32  CRC32C of the following fields and the path
 * uint16 path length
 * int32  body length, or -1 for a delete
 * int64  content hash of the body
 * int64  modification time in milliseconds
 * path in UTF-8, then the body
 * </pre>
 */
final class LogFile implements Closeable {
    private static final int HEADER_BYTES = 26;
    private static final int DELETE_LENGTH = -1;

    /** A put of {@code object}, or a delete if it is null. */
    record LogRecord(String path, @Nullable StoredObject object, long endOffset) {}

    /** Bodies at the same location are equal. */
    private record FileBody(LogFile file, long bodyOffset, int size, int headerBytes) implements Body {
        @Override
        public int getSize() {
            return size;
        }

        @Override
        public ByteBuf readRange(int offset, int length) {
            try {
                return Unpooled.wrappedBuffer(file.readBytes(bodyOffset + offset, length));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void release() {
            file.garbageBytes += headerBytes + size;
        }
    }

    private final Path filePath;
    private final FileChannel channel;
    private long size;
    private long garbageBytes;
    /** Starts true, because a killed process may have left records in the page cache only. */
    private boolean needsSync = true;

    LogFile(Path filePath) throws IOException {
        this.filePath = filePath;
        channel = FileChannel.open(
                filePath, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        size = channel.size();
    }

    Path getFilePath() {
        return filePath;
    }

    long getSize() {
        return size;
    }

    /** Returns the size of the delete records and of the put records that were overwritten or deleted. */
    long getGarbageBytes() {
        return garbageBytes;
    }

    void addGarbageBytes(long byteCount) {
        garbageBytes += byteCount;
    }

    /** Returns the object with its body in this file. */
    StoredObject appendPut(String path, StoredObject object) throws IOException {
        int bodyLength = object.body().getSize();
        int headerBytes = appendHeader(path, bodyLength, object.contentHash(), object.modifiedMillis());
        FileBody fileBody = new FileBody(this, size, bodyLength, headerBytes);
        appendBytes(object.body().readRange(0, bodyLength));
        return new StoredObject(fileBody, object.contentHash(), object.modifiedMillis(), null);
    }

    void appendDelete(String path) throws IOException {
        garbageBytes += appendHeader(path, DELETE_LENGTH, 0, 0);
    }

    /** Returns the record at {@code offset}, or null if it is incomplete or fails a checksum. */
    @Nullable
    LogRecord readRecord(long offset, boolean verifyBody) throws IOException {
        if (offset + HEADER_BYTES > size) {
            return null;
        }
        int pathLength = ByteBuffer.wrap(readBytes(offset + Integer.BYTES, Character.BYTES))
                .getChar();
        long bodyOffset = offset + HEADER_BYTES + pathLength;
        if (bodyOffset > size) {
            return null;
        }
        byte[] header = readBytes(offset, HEADER_BYTES + pathLength);
        ByteBuffer fields = ByteBuffer.wrap(header).position(Integer.BYTES + Character.BYTES);
        int bodyLength = fields.getInt();
        long contentHash = fields.getLong();
        long modifiedMillis = fields.getLong();
        if (fields.getInt(0) != computeChecksum(header) || bodyOffset + bodyLength > size) {
            return null;
        }
        String path = new String(header, HEADER_BYTES, pathLength, StandardCharsets.UTF_8);
        if (bodyLength == DELETE_LENGTH) {
            return new LogRecord(path, null, bodyOffset);
        }
        if (verifyBody
                && StoredObject.CONTENT_HASHER.hashBytesToLong(readBytes(bodyOffset, bodyLength)) != contentHash) {
            return null;
        }
        FileBody body = new FileBody(this, bodyOffset, bodyLength, header.length);
        return new LogRecord(path, new StoredObject(body, contentHash, modifiedMillis, null), bodyOffset + bodyLength);
    }

    void truncateTo(long newSize) throws IOException {
        channel.truncate(newSize);
        size = newSize;
        needsSync = true;
    }

    void syncData() throws IOException {
        if (needsSync) {
            channel.force(false);
            needsSync = false;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private int appendHeader(String path, int bodyLength, long contentHash, long modifiedMillis) throws IOException {
        byte[] pathBytes = path.getBytes(StandardCharsets.UTF_8);
        byte[] header = new byte[HEADER_BYTES + pathBytes.length];
        ByteBuffer fields = ByteBuffer.wrap(header).position(Integer.BYTES);
        fields.putChar((char) pathBytes.length)
                .putInt(bodyLength)
                .putLong(contentHash)
                .putLong(modifiedMillis)
                .put(pathBytes);
        fields.putInt(0, computeChecksum(header));
        appendBytes(Unpooled.wrappedBuffer(header));
        return header.length;
    }

    private static int computeChecksum(byte[] header) {
        CRC32C checksum = new CRC32C();
        checksum.update(header, Integer.BYTES, header.length - Integer.BYTES);
        return (int) checksum.getValue();
    }

    private void appendBytes(ByteBuf bytes) throws IOException {
        needsSync = true;
        try {
            channel.position(size);
            while (bytes.isReadable()) {
                size += bytes.readBytes(channel, bytes.readableBytes());
            }
        } finally {
            bytes.release();
        }
    }

    private byte[] readBytes(long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        ByteBuffer target = ByteBuffer.wrap(bytes);
        while (target.hasRemaining()) {
            if (channel.read(target, offset + target.position()) < 0) {
                throw new EOFException(filePath + " ends before offset " + (offset + length));
            }
        }
        return bytes;
    }
}
