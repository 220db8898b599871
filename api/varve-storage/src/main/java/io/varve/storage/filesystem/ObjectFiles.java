package io.varve.storage.filesystem;

import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ObjectBody;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.storage.internal.BodySlicer;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Blocking operations on objects. An object is an immutable file at its key's path: the bytes, then a {@link VersionToken}. */
final class ObjectFiles {
    static final int TOKEN_BYTES = VersionToken.BYTES;
    private static final int MAX_ATTEMPTS = 100;
    private static final long BACKOFF_STEP_NANOS = 1_000_000;

    private final Path root;
    private final RootIdentity identity;
    private final StagingDirectory staging;
    private final SecureRandom random = new SecureRandom();

    ObjectFiles(Path root, RootIdentity identity) {
        this.root = root;
        this.identity = identity;
        this.staging = new StagingDirectory(root.resolve(".staging"));
    }

    Optional<StoredObject> readObject(String key, ByteRange range) throws IOException {
        Path path = root.resolve(key);
        Optional<StoredObject> object = Files.isDirectory(path)
                ? Optional.empty()
                : identity.getRollbackCheck().readFile(key, range);
        if (object.isPresent()) {
            // The writer may not have synced yet, and callers treat what they read back as durable (R1).
            Directories.syncAncestors(path, root);
        }
        return object;
    }

    static Optional<StoredObject> readFile(Path path, ByteRange range) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            return Optional.of(readChannel(channel, path, range));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }

    static StoredObject readChannel(FileChannel channel, Path path, ByteRange range) throws IOException {
        long size = channel.size() - TOKEN_BYTES;
        if (size < 0) {
            throw new EOFException(path + " is shorter than its " + TOKEN_BYTES + "-byte version token");
        }
        long start = range.getStart(size);
        ByteBuffer bytes = ByteBuffer.wrap(readBytes(channel, start, Math.toIntExact(range.getEnd(size) - start)));
        return new StoredObject(bytes, HexFormat.of().formatHex(readBytes(channel, size, TOKEN_BYTES)), size);
    }

    private static byte[] readBytes(FileChannel channel, long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        while (buffer.position() < length) {
            // The JDK reads through a direct buffer of the same size, which each thread then keeps.
            buffer.limit(buffer.position() + Math.min(length - buffer.position(), BodySlicer.MAX_SLICE_BYTES));
            if (channel.read(buffer, offset + buffer.position()) < 0) {
                throw new EOFException("The file ends before offset " + (offset + length));
            }
        }
        return bytes;
    }

    /** Writes the object if its token is {@code expectedToken}, or if it is absent and {@code expectedToken} is null. */
    WriteResult writeObject(String key, @Nullable String expectedToken, ObjectBody body) throws IOException {
        prepareRoot();
        WriteResult result = storeFile(key, expectedToken, body);
        identity.getWriteCounter().recordWrite();
        return result;
    }

    void deleteAbandonedFiles() throws IOException {
        staging.deleteAbandonedEntries();
    }

    private void prepareRoot() throws IOException {
        staging.prepareDirectory();
        if (!identity.hasId()) {
            storeFile(RootIdentity.ID_FILE_NAME, null, ObjectBody.of(ByteBuffer.allocate(0)));
            identity.verifyRoot();
        }
    }

    private WriteResult storeFile(String key, @Nullable String expectedToken, ObjectBody body) throws IOException {
        VersionToken token = expectedToken != null && VersionToken.isValid(expectedToken)
                ? VersionToken.parseToken(expectedToken).generateSuccessor(random)
                : VersionToken.generateToken(random);
        for (int attempt = 1; ; attempt++) {
            Path temporary = staging.generateTemporaryPath();
            boolean applied;
            try {
                writeFile(temporary, body, ByteBuffer.wrap(HexFormat.of().parseHex(token.toString())));
                applied = expectedToken == null
                        ? linkFile(temporary, key)
                        : swapFile(temporary, key, expectedToken, token);
            } catch (NoSuchFileException e) {
                delayRetry(attempt, e);
                continue;
            } finally {
                Files.deleteIfExists(temporary);
            }
            Directories.syncAncestors(root.resolve(key), root);
            return applied ? new WriteResult.Applied(token.toString()) : new WriteResult.ConditionFailed();
        }
    }

    private static void writeFile(Path path, ObjectBody body, ByteBuffer token) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            // The JDK writes through a direct buffer of the same size, which each thread then keeps.
            for (BodySlicer slicer = new BodySlicer(body); slicer.hasRemaining(); ) {
                writeBytes(channel, slicer.copyNextSlice());
            }
            writeBytes(channel, token);
            channel.force(true);
        }
    }

    private static void writeBytes(FileChannel channel, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes);
        }
    }

    private boolean linkFile(Path temporary, String key) throws IOException {
        Path path = root.resolve(key);
        createDirectory(Directories.getParent(path));
        try {
            Files.createLink(path, temporary);
            return true;
        } catch (FileAlreadyExistsException e) {
            return false;
        }
    }

    // Files.createDirectories fails with FileAlreadyExistsException if a delete removes the directory concurrently.
    private void createDirectory(Path directory) throws IOException {
        if (!directory.equals(root) && !Files.isDirectory(directory)) {
            createDirectory(Directories.getParent(directory));
            try {
                Files.createDirectory(directory);
            } catch (FileAlreadyExistsException e) {
                // Another writer created it.
            }
        }
    }

    private boolean swapFile(Path temporary, String key, String expectedToken, VersionToken token) throws IOException {
        Path path = root.resolve(key);
        try (StagingDirectory.Claim claim = staging.acquireClaim(key)) {
            Optional<StoredObject> current = identity.getRollbackCheck().readFile(key, new ByteRange.Suffix(1));
            if (current.isEmpty() || !current.get().token().equals(expectedToken)) {
                return false;
            }
            FileTime swapTime = Files.getLastModifiedTime(temporary);
            FileChannel channel = FileChannel.open(temporary);
            try {
                Files.move(temporary, claim.getFile(), StandardCopyOption.ATOMIC_MOVE);
                Files.move(claim.getFile(), path, StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException e) {
                channel.close();
                throw e;
            }
            identity.getRollbackCheck().recordSwap(key, token, swapTime, channel);
            return true;
        }
    }

    DeleteResult deleteObjects(List<String> keys) throws IOException {
        prepareRoot();
        Map<String, String> failures = new TreeMap<>();
        Map<Path, Path> deletedPathByDirectory = new TreeMap<>();
        for (String key : keys) {
            Path path = root.resolve(key);
            try {
                deleteFile(key, path);
                deletedPathByDirectory.put(Directories.getParent(path), path);
            } catch (IOException e) {
                failures.put(key, e.toString());
            }
        }
        for (Path path : deletedPathByDirectory.values()) {
            Directories.deleteEmptyAncestors(path, root);
            Directories.syncAncestors(path, root);
        }
        return new DeleteResult(
                failures, failures.isEmpty() ? WriteResult.Reason.OTHER : WriteResult.Reason.REFUSED, 0);
    }

    // A plain unlink could fall between a swap's comparison and its rename, which would revive the object.
    private void deleteFile(String key, Path path) throws IOException {
        for (int attempt = 1; !Files.notExists(path) && !Files.isDirectory(path); attempt++) {
            try (StagingDirectory.Claim claim = staging.acquireClaim(key)) {
                Files.move(path, claim.getFile(), StandardCopyOption.ATOMIC_MOVE);
                return;
            } catch (NoSuchFileException e) {
                delayRetry(attempt, e);
            }
        }
    }

    // The attempt had no effect: another operation removed its claim, its temporary file or an empty directory.
    private void delayRetry(int attempt, NoSuchFileException cause) throws IOException {
        if (attempt == MAX_ATTEMPTS) {
            throw new IOException(MAX_ATTEMPTS + " attempts failed, the last with " + cause, cause);
        }
        LockSupport.parkNanos(random.nextLong(attempt * BACKOFF_STEP_NANOS));
    }
}
