package io.varve.storage.filesystem;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;

/** Operations on the chain of directories above a file. */
final class Directories {
    private Directories() {}

    static Path getParent(Path path) {
        return Objects.requireNonNull(path.getParent());
    }

    /** Makes the presence or absence of {@code path} durable, by syncing each directory from its parent to {@code root}. */
    static void syncAncestors(Path path, Path root) throws IOException {
        for (Path child = path; !child.equals(root); child = getParent(child)) {
            try (FileChannel channel = FileChannel.open(getParent(child))) {
                channel.force(true);
            } catch (NoSuchFileException e) {
                // A delete removed the empty directory. Syncing the next ancestor makes that durable.
            }
        }
    }

    /** Deletes the empty directories between {@code path} and {@code root}. */
    static void deleteEmptyAncestors(Path path, Path root) throws IOException {
        try {
            for (Path parent = getParent(path); !parent.equals(root); parent = getParent(parent)) {
                if (Files.isDirectory(parent, LinkOption.NOFOLLOW_LINKS)) {
                    Files.deleteIfExists(parent);
                }
            }
        } catch (DirectoryNotEmptyException e) {
            // This directory and its ancestors hold other objects.
        }
    }
}
