package io.varve.bench.load;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;

/** Every request of one worker, off the heap so that millions of records cost no garbage collection. */
public final class OperationLog extends AbstractList<LoggedOperation> implements RandomAccess {
    /** Keeps a log, with the variance of its arrival count, inside one buffer. */
    static final int MAX_EXPECTED_COUNT = 25_000_000;

    private ByteBuffer buffer;
    private int size;

    public OperationLog() {
        this(ByteBuffer.allocateDirect(1024 * LoggedOperation.BYTES), 0);
    }

    private OperationLog(ByteBuffer buffer, int size) {
        this.buffer = buffer;
        this.size = size;
    }

    static OperationLog mapFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return wrapRecords(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size()));
        }
    }

    /** Returns a view of the bytes that {@link #getRecords} returned. */
    public static OperationLog wrapRecords(ByteBuffer records) {
        return new OperationLog(records.slice(), records.remaining() / LoggedOperation.BYTES);
    }

    public ByteBuffer getRecords() {
        return buffer.slice(0, size * LoggedOperation.BYTES);
    }

    /** Appends an empty record. Views of earlier records become invalid. */
    public LoggedOperation appendOperation() {
        if ((size + 1L) * LoggedOperation.BYTES > buffer.capacity()) {
            int capacity = (int) Math.min(Integer.MAX_VALUE, 2L * buffer.capacity());
            buffer = ByteBuffer.allocateDirect(capacity).put(0, buffer, 0, buffer.capacity());
        }
        return new LoggedOperation(buffer, size++);
    }

    void writeFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            ByteBuffer records = getRecords();
            while (records.hasRemaining()) {
                channel.write(records);
            }
        }
    }

    @Override
    public LoggedOperation get(int index) {
        return new LoggedOperation(buffer, Objects.checkIndex(index, size));
    }

    @Override
    public int size() {
        return size;
    }
}
