package io.varve.storage.filesystem;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the store's path no longer leads to the directory that this process first found there, as after an unmount.
 * Every key would then seem absent. Thread-safe.
 */
final class RootIdentity {
    /** An object without bytes, whose random version token is the id. */
    static final String ID_FILE_NAME = ".id";

    private final Path root;

    /** Distinguishes a copy, which has the same id. The device number is left out because a remount can change it. */
    private final AtomicReference<@Nullable Object> inode = new AtomicReference<>();

    /** Distinguishes a new store with the same inode number. */
    private final AtomicReference<@Nullable Object> id = new AtomicReference<>();

    RootIdentity(Path root) {
        this.root = root;
    }

    void verifyRoot() throws IOException {
        verifyProperty(inode, () -> Files.getAttribute(root, "unix:ino"));
        verifyProperty(id, () -> ByteBuffer.wrap(Files.readAllBytes(root.resolve(ID_FILE_NAME))));
    }

    /** The root directories of two volumes often have the same inode number. */
    String readFingerprint() throws IOException {
        return Files.getAttribute(root, "unix:ino") + " " + Files.getAttribute(root.resolve(ID_FILE_NAME), "unix:ino");
    }

    boolean hasId() {
        return id.get() != null;
    }

    private void verifyProperty(
            AtomicReference<@Nullable Object> firstValue, FilesystemObjectStore.Operation<Object> reader)
            throws IOException {
        boolean mustExist = firstValue.get() != null;
        Object value;
        try {
            value = reader.run();
        } catch (NoSuchFileException e) {
            if (mustExist) {
                throw new IOException(
                        "The store in '" + root + "' has disappeared; check that its volume is mounted", e);
            }
            return;
        }
        firstValue.compareAndSet(null, value);
        if (!value.equals(firstValue.get())) {
            throw new IOException(
                    "'" + root
                            + "' is not the directory that this process opened; mount the original volume again, or restart the process");
        }
    }
}
