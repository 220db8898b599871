package io.varve.storage.filesystem;

import static io.varve.storage.FingerprintedStore.FINGERPRINT_KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.storage.ByteRange;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.Listings;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import io.varve.storage.WriteResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The store's directory disappears under an open store, as in an unmount. */
class AbsentVolumeTest {
    private final Path root;
    private final Path volume;

    @AutoClose
    private final ObjectStore store;

    private final String token;

    AbsentVolumeTest(@TempDir Path directory) {
        root = directory.resolve("store");
        volume = directory.resolve("volume");
        store = new FilesystemObjectStore(root);
        token = ((WriteResult.Applied) createObject(store, "log/0")).token();
    }

    private static WriteResult createObject(ObjectStore target, String key) {
        return target.putIfAbsent(key, ByteBuffer.allocate(1)).join();
    }

    private void assertEveryOperationFails() {
        for (CompletableFuture<?> result : List.of(
                store.get("log/0", ByteRange.all()), store.list("log/", null), store.delete(List.of("log/0")))) {
            assertThatThrownBy(result::join)
                    .hasCauseInstanceOf(StorageException.class)
                    .hasMessageContaining(root.toString());
        }
        assertThat(createObject(store, "log/1")).isInstanceOf(WriteResult.Unknown.class);
        assertThat(store.compareAndSwap("log/0", token, ByteBuffer.allocate(2)).join())
                .isInstanceOf(WriteResult.Unknown.class);
    }

    @Test
    void failsWhileTheDirectoryIsAbsentAndContinuesAfterwards() throws IOException {
        Files.move(root, volume);
        assertEveryOperationFails();

        Files.move(volume, root);
        assertThat(createObject(store, "log/1")).isInstanceOf(WriteResult.Applied.class);
        assertThat(Listings.listKeys(store)).containsExactly("log/0", "log/1");
    }

    /** A new directory often gets the inode number of a deleted one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesAnotherStoreAtItsPathUnchanged(boolean hasSameInode) throws IOException {
        if (hasSameInode) {
            Files.createDirectory(volume);
            for (String name : root.toFile().list()) {
                Files.move(root.resolve(name), volume.resolve(name));
            }
        } else {
            Files.move(root, volume);
        }
        try (ObjectStore other = new FilesystemObjectStore(root)) {
            createObject(other, "log/0");
            assertEveryOperationFails();
            assertThat(Listings.listKeys(other)).containsExactly("log/0");
        }
    }

    @Test
    void refusesACopyAtItsPath() throws IOException {
        Files.move(root, volume);
        copyFiles(volume, root);
        assertEveryOperationFails();
    }

    /** The root keeps its inode number and its id, as with a mount point or {@code rsync}. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAnOldCopyThatIsRestoredInPlace(boolean isCopyOlderThanProcess) throws IOException {
        copyFiles(root, volume);
        try (ObjectStore laterProcess = new FilesystemObjectStore(root)) {
            ObjectStore writer = isCopyOlderThanProcess ? laterProcess : store;
            createObject(writer, "log/1");

            restoreInPlace();

            assertThat(createObject(writer, "log/2")).isInstanceOf(WriteResult.Unknown.class);
            assertThatThrownBy(writer.get("log/1", ByteRange.all())::join).hasMessageContaining("old copy");
        }
    }

    /** {@code rm -r store/*} skips the dot files, and {@code tar} deletes a file before it extracts it. */
    @Test
    void refusesARestoreThatLeavesTheDotFiles() throws IOException {
        createObject(store, FINGERPRINT_KEY);
        Path file = root.resolve(FINGERPRINT_KEY);
        byte[] savedBytes = Files.readAllBytes(file);

        Files.delete(file);
        Files.write(file, savedBytes);

        assertEveryOperationFails();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void refusesARestoreOverTheStore(boolean deletesFiles, boolean hasOtherLink) throws IOException {
        createObject(store, FINGERPRINT_KEY);
        copyFiles(root, volume);
        if (hasOtherLink) {
            Files.createLink(root.resolveSibling("link"), root.resolve(FINGERPRINT_KEY));
        }
        store.compareAndSwap("log/0", token, ByteBuffer.allocate(2)).join();

        for (String key : List.of(FINGERPRINT_KEY, "log/0")) {
            if (deletesFiles) {
                Files.delete(root.resolve(key));
            }
            Files.write(root.resolve(key), Files.readAllBytes(volume.resolve(key)));
        }

        assertEveryOperationFails();
    }

    @Test
    void refusesARestoreFromHardLinks() throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                Path link = volume.resolve(root.relativize(path));
                if (Files.isDirectory(path)) {
                    Files.createDirectory(link);
                } else {
                    Files.createLink(link, path);
                }
            }
        }
        createObject(store, "log/1");

        restoreInPlace();

        assertEveryOperationFails();
    }

    /** As with {@code rm -r store/*; cp -al snapshot/* store/}, the dot files stay and the others keep their inode numbers. */
    @Test
    void refusesARestoreFromHardLinksThatLeavesTheDotFiles() throws IOException {
        createObject(store, FINGERPRINT_KEY);
        Files.createLink(volume, root.resolve(FINGERPRINT_KEY));
        createObject(store, "log/1");

        for (String name : root.toFile().list((directory, entry) -> !entry.startsWith("."))) {
            Files.move(root.resolve(name), root.resolveSibling("removed-" + name));
        }
        Files.createDirectory(root.resolve(FINGERPRINT_KEY).getParent());
        Files.createLink(root.resolve(FINGERPRINT_KEY), volume);

        assertEveryOperationFails();
    }

    @ParameterizedTest
    @ValueSource(ints = {-3600, 3600})
    void continuesAfterAllModificationTimesChange(int offsetSeconds) throws IOException {
        createObject(store, FINGERPRINT_KEY);
        store.compareAndSwap("log/0", token, ByteBuffer.allocate(2)).join();

        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                Files.setLastModifiedTime(path, FileTime.from(Instant.now().plusSeconds(offsetSeconds)));
            }
        }

        assertThat(createObject(store, "log/1")).isInstanceOf(WriteResult.Applied.class);
    }

    @Test
    void continuesAfterAnotherProcessSwapsTheClusterObject() {
        WriteResult.Applied created = (WriteResult.Applied) createObject(store, "cluster");
        try (ObjectStore otherProcess = new FilesystemObjectStore(root)) {
            assertThat(otherProcess
                            .compareAndSwap("cluster", created.token(), ByteBuffer.allocate(2))
                            .join())
                    .isInstanceOf(WriteResult.Applied.class);
        }

        assertThat(createObject(store, "log/1")).isInstanceOf(WriteResult.Applied.class);
    }

    private void restoreInPlace() throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                Files.delete(path);
            }
        }
        copyFiles(volume, root);
    }

    @Test
    void continuesDuringAndAfterABackupByHardLinks() throws IOException, InterruptedException {
        createObject(store, FINGERPRINT_KEY);

        Files.createLink(volume, root.resolve(FINGERPRINT_KEY));
        assertThat(createObject(store, "log/1")).isInstanceOf(WriteResult.Applied.class);
        Thread.sleep(50);
        Files.delete(volume);
        Files.createLink(volume, root.resolve(FINGERPRINT_KEY));
        assertThat(createObject(store, "log/2")).isInstanceOf(WriteResult.Applied.class);
        Files.delete(volume);
        assertThat(createObject(store, "log/3")).isInstanceOf(WriteResult.Applied.class);
    }

    @Test
    void refusesARestoreOfOnlyTheChangedFiles() throws IOException {
        createObject(store, FINGERPRINT_KEY);
        byte[] savedBytes = Files.readAllBytes(root.resolve("log/0"));
        store.compareAndSwap("log/0", token, ByteBuffer.allocate(2)).join();

        Files.write(root.resolve("log/0"), savedBytes);

        assertThat(createObject(store, "log/1")).isInstanceOf(WriteResult.Unknown.class);
    }

    /** Such a rollback is outside the failure model. The fingerprint must survive it, as it survives any change of file times. */
    @Test
    void fingerprintSurvivesOverwritingTheFilesOfAStoppedStore() throws IOException {
        String fingerprint = FingerprintedStore.readFingerprint(store, "log/0").join();
        byte[] savedBytes = Files.readAllBytes(root.resolve("log/0"));
        store.close();

        Files.write(root.resolve("log/0"), savedBytes);

        try (ObjectStore laterProcess = new FilesystemObjectStore(root)) {
            assertThat(FingerprintedStore.readFingerprint(laterProcess, "log/0").join())
                    .isEqualTo(fingerprint);
        }
    }

    @Test
    void closeLeavesNoFileOfItsProcess() {
        store.close();

        assertThat(root.toFile().list()).containsExactlyInAnyOrder(".id", ".staging", "log");
    }

    private static void copyFiles(Path source, Path destination) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Path target = destination.resolve(source.relativize(path));
                if (!Files.isDirectory(target)) {
                    Files.copy(path, target);
                }
            }
        }
    }

    @Test
    void failsAReaderThatNeverWrote() throws IOException {
        try (ObjectStore reader = new FilesystemObjectStore(root)) {
            assertThat(Listings.listKeys(reader)).containsExactly("log/0");
            Files.move(root, volume);
            Files.createDirectory(root);
            assertThatThrownBy(reader.get("log/0", ByteRange.all())::join).hasCauseInstanceOf(StorageException.class);
        }
    }

    @Test
    void writesAfterTheStagingDirectoryWasDeleted() throws IOException {
        Files.delete(root.resolve(".staging"));
        assertThat(createObject(store, "log/1")).isInstanceOf(WriteResult.Applied.class);
    }
}
