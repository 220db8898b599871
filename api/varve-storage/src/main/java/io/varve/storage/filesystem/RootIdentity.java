package io.varve.storage.filesystem;

import io.varve.storage.FingerprintedStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

    /** Distinguishes an old copy with the same inode number. */
    private final WriteCounter writeCounter;

    /** Distinguishes a restore that leaves the dot files. Every copy of a cluster's store has this object, and no process rewrites it. */
    private final ImmutableFileCheck fingerprintCheck;

    /** Distinguishes a restore that deletes nothing. */
    private final RollbackCheck rollbackCheck;

    private volatile boolean allowsReplacement;

    /** The other devices above the first verified root, if a replacement is allowed. */
    private volatile @Nullable Set<Object> mountPointDevices;

    private final DeviceReader deviceReader;

    interface DeviceReader {
        Object readDevice(Path directory) throws IOException;
    }

    RootIdentity(Path root) {
        this(root, directory -> Files.getAttribute(directory, "unix:dev"));
    }

    RootIdentity(Path root, DeviceReader deviceReader) {
        this.deviceReader = deviceReader;
        this.root = root;
        this.writeCounter = new WriteCounter(root);
        this.fingerprintCheck = new ImmutableFileCheck(root.resolve(FingerprintedStore.FINGERPRINT_KEY));
        this.rollbackCheck = new RollbackCheck(root);
    }

    RollbackCheck getRollbackCheck() {
        return rollbackCheck;
    }

    WriteCounter getWriteCounter() {
        return writeCounter;
    }

    void closeFiles() throws IOException {
        fingerprintCheck.closeFile();
        rollbackCheck.closeFiles();
    }

    void allowReplacement() {
        allowsReplacement = true;
    }

    void verifyRoot() throws IOException {
        try {
            verifyProperty(inode, () -> Files.getAttribute(root, "unix:ino"));
            verifyProperty(id, () -> ByteBuffer.wrap(Files.readAllBytes(root.resolve(ID_FILE_NAME))));
            writeCounter.verifyCount();
            fingerprintCheck.verifyFile();
            rollbackCheck.verifyVersions();
        } catch (IOException e) {
            // An absent volume leaves its mount point, and may return with data that an erasure awaits.
            Set<Object> devices = mountPointDevices;
            if (devices != null && Files.isDirectory(root) && !devices.contains(deviceReader.readDevice(root))) {
                inode.set(null);
                id.set(null);
                writeCounter.resetCount();
                fingerprintCheck.forgetFile();
                rollbackCheck.forgetVersions();
            }
            throw e;
        }
        if (allowsReplacement && mountPointDevices == null && Files.isDirectory(root)) {
            mountPointDevices = readMountPointDevices();
        }
    }

    private Set<Object> readMountPointDevices() throws IOException {
        Set<Object> devices = new HashSet<>();
        for (Path path : List.of(root, root.toRealPath())) {
            for (Path parent = path.getParent(); parent != null; parent = parent.getParent()) {
                devices.add(deviceReader.readDevice(parent));
            }
        }
        devices.remove(deviceReader.readDevice(root));
        return devices;
    }

    /** The root directories of two volumes often have the same inode number, and an earlier release wrote no id file. */
    String readFingerprint(String key) throws IOException {
        return Files.getAttribute(root, "unix:ino") + " " + Files.getAttribute(root.resolve(key), "unix:ino");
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
