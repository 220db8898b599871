package io.varve.storage.filesystem;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.storage.ByteRange;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.Listings;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import io.varve.storage.StorageException;
import io.varve.storage.WriteResult;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FilesystemObjectStoreTest {
    @TempDir
    Path directory;

    private ObjectStore store;

    @BeforeEach
    void openStore() {
        store = new FilesystemObjectStore(directory);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    private String createObject(String key) {
        WriteResult result = store.putIfAbsent(key, ByteBuffer.allocate(1)).join();
        assertThat(result).isInstanceOf(WriteResult.Applied.class);
        return ((WriteResult.Applied) result).token();
    }

    @Test
    void writeTimeIgnoresAPreservedModificationTime() throws IOException {
        createObject("object");
        Path file = directory.resolve("object");
        Instant creationTime = Files.getLastModifiedTime(file).toInstant();

        Files.setLastModifiedTime(file, FileTime.from(Instant.EPOCH));

        assertThat(FingerprintedStore.readWriteTime(store, "object").join().orElseThrow())
                .isAfterOrEqualTo(creationTime);
    }

    @Test
    void directoryOfAnEarlierReleaseHasAFingerprint() throws IOException {
        createObject("cluster");
        String expected = FingerprintedStore.readFingerprint(store, "cluster").join();
        Files.delete(directory.resolve(RootIdentity.ID_FILE_NAME));

        try (ObjectStore reader = new FilesystemObjectStore(directory)) {
            assertThat(FingerprintedStore.readFingerprint(reader, "cluster"))
                    .succeedsWithin(Duration.ofSeconds(30))
                    .isEqualTo(expected);
        }
    }

    @Test
    void revokesTheClaimOfAWriterThatStoppedBeforeItsRename() throws IOException {
        String token = createObject("root");
        List<Runnable> competitors = List.of(
                () -> assertThat(store.compareAndSwap("root", token, ByteBuffer.allocate(2))
                                .join())
                        .isInstanceOf(WriteResult.Applied.class),
                () -> assertThat(store.delete(List.of("root")).join().failures())
                        .isEmpty());
        for (Runnable competitor : competitors) {
            try (StagingDirectory.Claim claim =
                    new StagingDirectory(directory.resolve(".staging")).acquireClaim("root")) {
                Files.write(claim.getFile(), new byte[32]);
                competitor.run();
                assertThatThrownBy(() ->
                                Files.move(claim.getFile(), directory.resolve("root"), StandardCopyOption.ATOMIC_MOVE))
                        .isInstanceOf(NoSuchFileException.class);
            }
        }
    }

    @Test
    void deletesTheFilesOfKilledWritersAtTheFirstWrite() throws IOException {
        StagingDirectory staging = new StagingDirectory(directory.resolve(".staging"));
        staging.prepareDirectory();
        Files.write(staging.generateTemporaryPath(), new byte[1]);
        Files.write(staging.acquireClaim("other").getFile(), new byte[1]);
        assertThat(Listings.listKeys(store)).isEmpty();
        createObject("object");
        assertThat(directory.resolve(".staging")).isEmptyDirectory();
    }

    @Test
    void listingDeletesTheFilesOfWritersThatWereKilledLater() throws IOException {
        createObject("object");
        StagingDirectory staging = new StagingDirectory(directory.resolve(".staging"));
        Path recent = Files.write(staging.generateTemporaryPath(), new byte[1]);
        Path claimed = Files.write(staging.acquireClaim("other").getFile(), new byte[1]);
        for (Path entry : List.of(Files.write(staging.generateTemporaryPath(), new byte[1]), claimed.getParent())) {
            Files.setLastModifiedTime(entry, FileTime.from(Instant.now().minusSeconds(60)));
        }
        Files.setLastModifiedTime(recent, FileTime.from(Instant.now().plusSeconds(60)));

        assertThat(Listings.listKeys(store)).containsExactly("object");

        assertThat(directory.resolve(".staging").toFile().list())
                .containsExactly(recent.getFileName().toString());
    }

    @Test
    void deletesEmptyDirectoriesWithoutFailingConcurrentWrites() {
        IntStream.range(0, 4).parallel().forEach(writer -> {
            for (int round = 0; round < 100; round++) {
                String key = "a/b/c/" + writer;
                createObject(key);
                assertThat(Listings.listKeys(store)).contains(key);
                assertThat(store.delete(List.of(key)).join().failures()).isEmpty();
            }
        });
        assertThat(directory.resolve("a")).doesNotExist();
        assertThat(directory.resolve(".staging")).isEmptyDirectory();
    }

    @Test
    void listsADirectoryOfSeveralPagesThatContainsEmptyDirectories() throws IOException {
        createObject("log/first");
        List<String> expected = new ArrayList<>(List.of("log/first"));
        for (int index = 0; index < 2100; index++) {
            String key = "log/" + index;
            if (index % 100 == 0) {
                Files.createDirectory(directory.resolve(key));
            } else {
                Files.createLink(directory.resolve(key), directory.resolve("log/first"));
                expected.add(key);
            }
        }
        assertThat(Listings.listKeys(store))
                .isEqualTo(expected.stream().sorted().toList());
    }

    @Test
    void reportsATruncatedFileAsAnError() throws IOException {
        createObject("log/0");
        Files.write(directory.resolve("log/0"), new byte[3]);
        assertThatThrownBy(store.get("log/0", ByteRange.all())::join)
                .hasCauseInstanceOf(StorageException.class)
                .hasMessageContaining("log/0");
    }

    @Test
    void createsNothingWhenOnlyReading() {
        assertThat(store.get("cluster", ByteRange.all()).join()).isEmpty();
        assertThat(Listings.listKeys(store)).isEmpty();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void completesOperationsAfterClose() {
        store.close();
        assertThat(store.putIfAbsent("key", ByteBuffer.allocate(1)).join()).isInstanceOf(WriteResult.Unknown.class);
        assertThatThrownBy(store.get("key", ByteRange.all())::join).hasMessageContaining("closed");
    }

    @Test
    void refusesARelativeUri() {
        assertThatThrownBy(() -> ObjectStores.open(URI.create("file://data/store")))
                .hasMessageContaining("file:///absolute/directory");
    }

    @Test
    void prefixOfAnotherKeyIsAbsent() {
        createObject("backup/backup");
        assertThat(store.get("backup", ByteRange.all()).join()).isEmpty();
    }

    @Test
    void largeObjectsLeaveNoLargeDirectBuffers(@TempDir Path storeDirectory) {
        BufferPoolMXBean directPool = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .findFirst()
                .orElseThrow();
        ByteBuffer bytes = ByteBuffer.allocate(4 << 20).putLong((4 << 20) - Long.BYTES, 1);
        try (FilesystemObjectStore largeStore = new FilesystemObjectStore(storeDirectory)) {
            long initialBytes = directPool.getMemoryUsed();
            // Each operation starts another thread.
            for (int index = 0; index < 8; index++) {
                largeStore.putIfAbsent("key" + index, bytes).join();
                assertThat(largeStore
                                .get("key" + index, ByteRange.all())
                                .join()
                                .orElseThrow()
                                .bytes())
                        .isEqualTo(bytes);
            }
            assertThat(directPool.getMemoryUsed() - initialBytes).isLessThan(16 << 20);
        }
    }
}
