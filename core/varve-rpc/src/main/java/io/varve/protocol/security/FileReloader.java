package io.varve.protocol.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value parsed from files, and again whenever their content changes. A failed reload keeps the last value. */
public final class FileReloader<T> implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileReloader.class);
    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final int MAX_FILE_BYTES = 16 << 20;
    private static final ScheduledThreadPoolExecutor POLLER = createPoller();

    private final List<Path> files;
    private final Function<List<ByteString>, T> parser;
    private final @Nullable Future<?> polling;
    private volatile T value;
    // Confined to the polling thread after construction.
    private List<ByteString> contents;
    private @Nullable String lastError;

    /**
     * Loads the first value, or throws {@link IllegalArgumentException}.
     *
     * @param parser gets the content of each file. Its error messages must contain no secret
     */
    public FileReloader(List<Path> files, Function<List<ByteString>, T> parser) {
        this.files = List.copyOf(files);
        this.parser = parser;
        contents = readFiles();
        value = parseContents(contents);
        // A pipe, as from a shell's process substitution, can be read only once.
        polling = files.isEmpty() || !files.stream().allMatch(Files::isRegularFile)
                ? null
                : POLLER.scheduleWithFixedDelay(
                        this::reloadFiles, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    public T getValue() {
        return value;
    }

    @Override
    public void close() {
        if (polling != null) {
            polling.cancel(false);
        }
    }

    private void reloadFiles() {
        try {
            List<ByteString> newContents = readFiles();
            if (!newContents.equals(contents)) {
                value = parseContents(newContents);
                contents = newContents;
                LOGGER.info("Reloaded {}", files);
            }
            lastError = null;
        } catch (RuntimeException e) {
            if (!Objects.equals(e.getMessage(), lastError)) {
                lastError = e.getMessage();
                LOGGER.error("The previous content stays in effect. {}", lastError);
            }
        }
    }

    private T parseContents(List<ByteString> newContents) {
        try {
            return parser.apply(newContents);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("Cannot load " + files + ": " + e.getMessage(), e);
        }
    }

    private List<ByteString> readFiles() {
        return files.stream().map(FileReloader::readFile).toList();
    }

    /** Reads a file of bounded size, or throws {@link IllegalArgumentException}. */
    public static ByteString readFile(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
            checkArgument(
                    content.length <= MAX_FILE_BYTES, "File %s exceeds the limit of %s bytes", file, MAX_FILE_BYTES);
            return ByteString.copyFrom(content);
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "Cannot read " + file + ": " + e.getClass().getSimpleName(), e);
        }
    }

    private static ScheduledThreadPoolExecutor createPoller() {
        ScheduledThreadPoolExecutor poller = new ScheduledThreadPoolExecutor(
                1,
                new ThreadFactoryBuilder()
                        .setNameFormat("varve-file-reloader")
                        .setDaemon(true)
                        .build());
        poller.setKeepAliveTime(1, TimeUnit.SECONDS);
        poller.allowCoreThreadTimeOut(true);
        return poller;
    }
}
