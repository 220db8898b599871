package io.varve.storage.filesystem;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;

/**
 * Holds temporary files and claims. Anyone may delete any entry at any time: its owner's next step then fails with
 * {@link java.nio.file.NoSuchFileException}, and the owner starts again.
 *
 * <p>A claim is a revocable lock on a key, in the form of a directory. Its owner replaces or deletes the object with
 * one rename out of or into that directory, which is impossible once the directory is gone. Each owner creates its
 * claim before it revokes the others, so at most one of two overlapping claims survives, and nobody ever waits for a
 * dead or stopped process. See journal/filesystem-adapter.md.
 */
final class StagingDirectory {
    private static final String CLAIM_FILE_NAME = "object";

    /** An older entry of another process was left by a kill. If its owner is only slow, that repeats its write. */
    private static final Duration MAX_ENTRY_AGE = Duration.ofSeconds(10);

    private final Path directory;

    /** Ends the names of this instance's entries. */
    private final String ownerSuffix = "." + UUID.randomUUID();

    private volatile boolean prepared;

    StagingDirectory(Path directory) {
        this.directory = directory;
    }

    /** Creates the directory. The first call also creates its ancestors, and deletes what killed processes left in it. */
    synchronized void prepareDirectory() throws IOException {
        if (!prepared) {
            Path existingAncestor = directory;
            while (!Files.exists(existingAncestor)) {
                existingAncestor = Directories.getParent(existingAncestor);
            }
            Files.createDirectories(directory);
            Directories.syncAncestors(directory, existingAncestor);
            deleteEntries(entry -> true);
            prepared = true;
        } else if (!Files.isDirectory(directory)) {
            try {
                Files.createDirectory(directory);
            } catch (FileAlreadyExistsException e) {
                // Another process created it.
            }
        }
    }

    /** Deletes what processes have left that were killed after {@link #prepareDirectory}. A process that has never written deletes nothing. */
    void deleteAbandonedEntries() throws IOException {
        if (!prepared || !Files.isDirectory(directory)) {
            return;
        }
        long maxTimeMillis = System.currentTimeMillis() - MAX_ENTRY_AGE.toMillis();
        deleteEntries(entry -> !entry.getFileName().toString().endsWith(ownerSuffix)
                && entry.toFile().lastModified() <= maxTimeMillis);
    }

    Path generateTemporaryPath() {
        return directory.resolve("write." + UUID.randomUUID() + ownerSuffix);
    }

    Claim acquireClaim(String key) throws IOException {
        // A hash collision only causes a needless retry.
        String namePrefix = "claim." + Integer.toHexString(key.hashCode()) + ".";
        Path claim = Files.createDirectory(directory.resolve(namePrefix + UUID.randomUUID() + ownerSuffix));
        deleteEntries(entry -> entry.getFileName().toString().startsWith(namePrefix) && !entry.equals(claim));
        return new Claim(claim);
    }

    private void deleteEntries(DirectoryStream.Filter<Path> filter) throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, filter)) {
            for (Path entry : entries) {
                deleteEntry(entry);
            }
        }
    }

    // An owner moves a file into its claim at most once, so the second attempt finds the claim empty.
    private static void deleteEntry(Path entry) throws IOException {
        try {
            Files.deleteIfExists(entry);
        } catch (DirectoryNotEmptyException e) {
            Files.deleteIfExists(entry.resolve(CLAIM_FILE_NAME));
            Files.deleteIfExists(entry);
        }
    }

    record Claim(Path directory) implements AutoCloseable {
        /** Returns the path that the owner renames from or to. */
        Path getFile() {
            return directory.resolve(CLAIM_FILE_NAME);
        }

        @Override
        public void close() throws IOException {
            deleteEntry(directory);
        }
    }
}
