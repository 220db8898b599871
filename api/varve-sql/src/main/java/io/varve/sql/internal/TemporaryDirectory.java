package io.varve.sql.internal;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A private directory that is deleted when it is closed or the process exits. If the process is killed, the operating system
 * releases its lock file, and the next directory with the same parent and prefix deletes it.
 */
public final class TemporaryDirectory implements AutoCloseable {
    private static final String LOCK_FILE_NAME = "varve.lock";

    /** These are never probed: closing any channel of a file releases this process's lock on it. */
    private static final Map<Path, TemporaryDirectory> OPEN_DIRECTORIES = new ConcurrentHashMap<>();

    static {
        Runtime.getRuntime()
                .addShutdownHook(new Thread(() -> OPEN_DIRECTORIES.values().forEach(TemporaryDirectory::close)));
    }

    private final Path path;
    private final FileChannel lockFile;

    private TemporaryDirectory(Path path) throws IOException {
        this.path = path;
        Path unlockedFile = path.resolve(LOCK_FILE_NAME + ".new");
        lockFile = FileChannel.open(unlockedFile, CREATE_NEW, WRITE);
        try {
            lockFile.lock();
            Files.move(unlockedFile, path.resolve(LOCK_FILE_NAME));
        } catch (IOException e) {
            // The filesystem has no locks. Without a lock file, no other process deletes the directory.
        }
    }

    public static synchronized TemporaryDirectory create(Path parent, String prefix) throws IOException {
        Path realParent = parent.toRealPath();
        TemporaryDirectory directory = new TemporaryDirectory(Files.createTempDirectory(realParent, prefix));
        OPEN_DIRECTORIES.put(directory.path, directory);
        try (DirectoryStream<Path> siblings = Files.newDirectoryStream(realParent, prefix + "*")) {
            siblings.forEach(directory::deleteIfAbandoned);
        } catch (IOException e) {
            // A parent can be writable without being readable.
        }
        return directory;
    }

    public Path resolvePath(String name) {
        return path.resolve(name);
    }

    @Override
    public synchronized void close() {
        try (lockFile) {
            if (Files.exists(path)) {
                MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            OPEN_DIRECTORIES.remove(path);
        }
    }

    private void deleteIfAbandoned(Path sibling) {
        try {
            if (OPEN_DIRECTORIES.containsKey(sibling)
                    || !Files.getOwner(sibling, NOFOLLOW_LINKS).equals(Files.getOwner(path))) {
                return;
            }
            try (FileChannel siblingLockFile = FileChannel.open(sibling.resolve(LOCK_FILE_NAME), WRITE)) {
                if (siblingLockFile.tryLock() != null) {
                    MoreFiles.deleteRecursively(sibling, RecursiveDeleteOption.ALLOW_INSECURE);
                }
            }
        } catch (IOException e) {
            // Another process is creating or deleting the sibling.
        }
    }
}
