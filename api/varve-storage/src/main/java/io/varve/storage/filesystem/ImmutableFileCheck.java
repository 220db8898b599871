package io.varve.storage.filesystem;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a file which no process of Varve writes twice was removed or replaced, as by a restore of its directory. Its
 * times are left out, because they also change while the store stays intact. Thread-safe.
 */
final class ImmutableFileCheck {
    private final Path file;

    /** Null until the file is found. */
    private @Nullable Object firstInode;

    /** While the file is open, no new one can get its inode number. */
    private @Nullable FileChannel channel;

    ImmutableFileCheck(Path file) {
        this.file = file;
    }

    synchronized void verifyFile() throws IOException {
        Object inode = readInode();
        if (firstInode != null && !firstInode.equals(inode)) {
            throw new IOException(
                    "'" + file + "' was removed or replaced, so its directory may be an old copy; restart the process");
        }
        if (inode != null && firstInode == null) {
            channel = FileChannel.open(file);
        }
        firstInode = inode;
    }

    synchronized void forgetFile() throws IOException {
        firstInode = null;
        closeFile();
    }

    synchronized void closeFile() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }

    private @Nullable Object readInode() throws IOException {
        try {
            return Files.getAttribute(file, "unix:ino");
        } catch (NoSuchFileException e) {
            return null;
        }
    }
}
