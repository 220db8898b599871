package io.varve.simulator;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sequence of log files in a directory. A file is synced before its successor is created, so only the last one
 * can have a torn tail. Not thread-safe.
 */
final class ObjectLog implements Closeable {
    private static final String FILE_SUFFIX = ".objects";

    private final Path directory;
    private final long targetFileBytes;
    private final FileChannel lockChannel;
    private final FileChannel rangeChannel;
    private final Deque<LogFile> files = new ArrayDeque<>();
    private long nextFileNumber;

    ObjectLog(Path directory, long targetFileBytes) throws IOException {
        this.directory = directory;
        this.targetFileBytes = targetFileBytes;
        createDirectory(directory.toAbsolutePath());
        lockChannel = FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        rangeChannel = FileChannel.open(
                directory.resolve("synced"),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE);
    }

    /** Locks the directory and replays every record in order. A null object is a delete. */
    void recoverRecords(BiConsumer<String, @Nullable StoredObject> consumer) throws IOException {
        if (!tryLockDirectory()) {
            throw new IOException("Directory " + directory + " is in use by another store simulator");
        }
        List<String> names;
        try (Stream<Path> paths = Files.list(directory)) {
            names = paths.map(path -> path.getFileName().toString())
                    .filter(name -> name.matches("[0-9a-f]{16}\\" + FILE_SUFFIX))
                    .sorted()
                    .toList();
        }
        SyncedRange range = SyncedRange.readFrom(rangeChannel);
        if (range != null) {
            for (long number = range.firstFileNumber(); number <= range.lastFileNumber(); number++) {
                if (!Files.exists(getFilePath(number))) {
                    throw new IOException("The file " + getFilePath(number) + " is missing");
                }
            }
        }
        for (String name : names) {
            LogFile file = new LogFile(directory.resolve(name));
            files.add(file);
            nextFileNumber = HexFormat.fromHexDigitsToLong(name, 0, 16) + 1;
            boolean isLast = files.size() == names.size();
            long validSize = replayFile(file, isLast, consumer);
            if (isLast ? !mayBeTorn(file, validSize, range) : validSize < file.getSize()) {
                throw createCorruptionException(file, validSize);
            }
            file.truncateTo(validSize);
        }
        if (files.isEmpty()) {
            addFile();
        }
        syncDirectory(directory);
        syncData();
    }

    /** Returns whether the last file's bytes from {@code offset} on can be unconfirmed writes. */
    private boolean mayBeTorn(LogFile file, long offset, @Nullable SyncedRange range) throws IOException {
        if (range != null) {
            return range.lastFileNumber() < nextFileNumber - 1 || offset >= range.lastFileSize();
        }
        for (long laterOffset = offset + 1; laterOffset < file.getSize(); laterOffset++) {
            if (file.readRecord(laterOffset, true) != null) {
                return false;
            }
        }
        return true;
    }

    LogFile getWritableFile() throws IOException {
        if (files.getLast().getSize() >= targetFileBytes) {
            syncData();
            addFile();
        }
        return files.getLast();
    }

    void syncData() throws IOException {
        files.getLast().syncData();
        // This needs no sync of its own: an older range only claims less.
        new SyncedRange(
                        nextFileNumber - files.size(),
                        nextFileNumber - 1,
                        files.getLast().getSize())
                .writeTo(rangeChannel);
    }

    /** Whether garbage exceeds both one file and a third of the log. */
    boolean needsCompaction() {
        long garbageBytes = files.stream().mapToLong(LogFile::getGarbageBytes).sum();
        return garbageBytes > targetFileBytes
                && garbageBytes * 3 > files.stream().mapToLong(LogFile::getSize).sum();
    }

    LogFile getOldestFile() {
        return files.getFirst();
    }

    /** Deletes the oldest file, after making the copies of its live records durable. */
    void deleteOldestFile() throws IOException {
        getWritableFile();
        LogFile file = files.removeFirst();
        syncData();
        rangeChannel.force(false);
        file.close();
        Files.delete(file.getFilePath());
        // If a later deletion became durable first, this file's puts could outlive their delete records.
        syncDirectory(directory);
    }

    @Override
    public void close() throws IOException {
        try (lockChannel;
                rangeChannel) {
            for (LogFile file : files) {
                file.close();
            }
        }
    }

    private boolean tryLockDirectory() throws IOException {
        try {
            return lockChannel.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            return false;
        }
    }

    /** Returns the offset at which the valid records end. */
    private static long replayFile(LogFile file, boolean isLast, BiConsumer<String, @Nullable StoredObject> consumer)
            throws IOException {
        long offset = 0;
        while (offset < file.getSize()) {
            LogFile.LogRecord record = file.readRecord(offset, isLast);
            if (record == null) {
                break;
            }
            if (record.object() == null) {
                file.addGarbageBytes(record.endOffset() - offset);
            }
            consumer.accept(record.path(), record.object());
            offset = record.endOffset();
        }
        return offset;
    }

    static IOException createCorruptionException(LogFile file, long offset) {
        return new IOException("Corrupt record in " + file.getFilePath() + " at offset " + offset);
    }

    private void addFile() throws IOException {
        files.add(new LogFile(getFilePath(nextFileNumber++)));
        syncDirectory(directory);
    }

    private Path getFilePath(long fileNumber) {
        return directory.resolve(HexFormat.of().toHexDigits(fileNumber) + FILE_SUFFIX);
    }

    private static void createDirectory(Path path) throws IOException {
        Path parent = path.getParent();
        if (parent != null && !Files.isDirectory(path)) {
            createDirectory(parent);
            Files.createDirectories(path);
            syncDirectory(parent);
        }
    }

    private static void syncDirectory(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
