package io.varve.storage.filesystem;

import static io.varve.storage.FingerprintedStore.FINGERPRINT_KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.WriteResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore puts back the old versions of swapped files, and deletes nothing. */
class RollbackCheckTest {
    private static final String KEY = "shards/0/root";

    private final Path file;
    private final byte[] savedBytes;

    @AutoClose
    private final ObjectStore store;

    @AutoClose
    private final ObjectStore otherProcess;

    RollbackCheckTest(@TempDir Path root) throws IOException {
        store = new FilesystemObjectStore(root);
        otherProcess = new FilesystemObjectStore(root);
        file = root.resolve(KEY);
        createObject(otherProcess, KEY);
        swapObject(otherProcess, KEY);
        savedBytes = Files.readAllBytes(file);
    }

    @Test
    void refusesARestoreThatLacksTheLastSwappedKey() throws IOException {
        swapObject(store, KEY);
        for (int index = 0; index < 10; index++) {
            createObject(store, "streams/" + index);
            swapObject(store, "streams/" + index);
        }

        Files.write(file, savedBytes);

        assertThat(createObject(store, "log/0")).isInstanceOf(WriteResult.Unknown.class);
    }

    @Test
    void refusesARestoreOfAnEarlierSwapInTheSameDirectory() throws IOException {
        swapObject(store, KEY);
        for (int shard = 1; shard < 10; shard++) {
            createObject(store, "shards/" + shard + "/root");
            swapObject(store, "shards/" + shard + "/root");
        }

        Files.write(file, savedBytes);

        assertThat(IntStream.range(0, 10).mapToObj(slot -> createObject(store, "log/" + slot)))
                .last()
                .isInstanceOf(WriteResult.Unknown.class);
    }

    @Test
    void readerReturnsNoVersionBeforeOneThatItHasRead() throws IOException {
        for (int shard = 1; shard < 10; shard++) {
            createObject(otherProcess, "shards/" + shard + "/root");
            swapObject(otherProcess, "shards/" + shard + "/root");
            readToken(store, "shards/" + shard + "/root");
        }
        swapObject(otherProcess, KEY);
        readToken(store, KEY);

        Files.write(file, savedBytes);

        assertThatThrownBy(() -> readToken(store, KEY)).hasMessageContaining("old copy");
    }

    /** The state in the first process's memory belongs to the history that the restore has discarded. */
    @Test
    void keepsFailingAfterAnotherProcessContinuesOnTheCopy() throws IOException {
        swapObject(store, KEY);
        Files.write(file, savedBytes);
        assertThat(createObject(store, "log/0")).isInstanceOf(WriteResult.Unknown.class);

        swapObject(otherProcess, KEY);
        swapObject(otherProcess, KEY);

        assertThat(createObject(store, "log/0")).isInstanceOf(WriteResult.Unknown.class);
    }

    /** Release 0.3.0 draws each token at random, and a copy from before an earlier restore can have a higher count. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesACopyWhoseTokenIsNotAnEarlierOne(boolean isOfEarlierRelease) throws IOException {
        FileTime copyTime =
                FileTime.from(Files.getLastModifiedTime(file).toInstant().minusSeconds(10));
        swapObject(store, KEY);
        savedBytes[savedBytes.length - (isOfEarlierRelease ? VersionToken.BYTES : Long.BYTES)] ^= 1;

        Files.write(file, savedBytes);
        Files.setLastModifiedTime(file, copyTime);

        assertThat(createObject(store, "log/0")).isInstanceOf(WriteResult.Unknown.class);
    }

    /** Outside the failure model: the file looks like a swap by another process. A swap of the replaced version must still fail. */
    @Test
    void takesACopyWithAnUnrelatedTokenForASwap() throws IOException {
        WriteResult.Applied replaced = (WriteResult.Applied) swapObject(store, KEY);
        savedBytes[savedBytes.length - VersionToken.BYTES] ^= 1;

        Files.write(file, savedBytes);

        assertThat(store.compareAndSwap(KEY, replaced.token(), ByteBuffer.allocate(1))
                        .join())
                .isInstanceOf(WriteResult.ConditionFailed.class);
    }

    /** A process has run on the copy since, so the file looks like a later swap. {@code cp -a} overwrites it in place. */
    @Test
    void refusesALaterVersionThatIsWrittenInPlace() throws IOException {
        swapObject(store, KEY);
        savedBytes[savedBytes.length - Long.BYTES] ^= 1;

        Files.write(file, savedBytes);

        assertThat(createObject(store, "log/0")).isInstanceOf(WriteResult.Unknown.class);
    }

    /** Outside the failure model: a swap by another process leaves the same file. A swap of the replaced version must still fail. */
    @Test
    void takesALaterVersionThatIsRenamedOverTheFileForASwap() throws IOException {
        WriteResult.Applied replaced = (WriteResult.Applied) swapObject(store, KEY);
        savedBytes[savedBytes.length - Long.BYTES] ^= 1;

        Files.move(Files.write(file.resolveSibling(".root"), savedBytes), file, StandardCopyOption.ATOMIC_MOVE);

        assertThat(store.compareAndSwap(KEY, replaced.token(), ByteBuffer.allocate(1))
                        .join())
                .isInstanceOf(WriteResult.ConditionFailed.class);
    }

    /** {@code tar} deletes a file and creates it again, and many filesystems would reuse its inode number. */
    @Test
    void refusesAnIdentityThatIsCreatedAgain() throws IOException {
        createObject(store, FINGERPRINT_KEY);
        Path identity = file.resolveSibling("../../" + FINGERPRINT_KEY).normalize();
        byte[] bytes = Files.readAllBytes(identity);
        FileTime time = Files.getLastModifiedTime(identity);

        Files.delete(identity);
        Files.setLastModifiedTime(Files.write(identity, bytes), time);

        assertThat(createObject(store, "log/0")).isInstanceOf(WriteResult.Unknown.class);
    }

    /** {@code cp -r} overwrites each file in place, and gives it a new modification time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesACopyWithUnorderedTokensByItsClusterObject(boolean isOfOtherCluster) throws IOException {
        createObject(otherProcess, "cluster");
        Path cluster = file.resolveSibling("../../cluster").normalize();
        byte[] savedCluster = Files.readAllBytes(cluster);
        swapObject(otherProcess, "cluster");
        swapObject(store, KEY);
        savedBytes[savedBytes.length - VersionToken.BYTES] ^= 1;
        if (isOfOtherCluster) {
            savedCluster[savedCluster.length - VersionToken.BYTES] ^= 1;
        }

        Files.write(file, savedBytes);
        Files.write(cluster, savedCluster);

        assertThat(createObject(store, "log/0")).isInstanceOf(WriteResult.Unknown.class);
    }

    @Test
    void acceptsAKeyThatAnotherProcessSwapsOrCreatesAgain() {
        swapObject(store, KEY);
        swapObject(otherProcess, KEY);
        swapObject(store, KEY);
        otherProcess.delete(List.of(KEY)).join();
        assertThat(createObject(store, "log/0")).isInstanceOf(WriteResult.Applied.class);
        createObject(otherProcess, KEY);
        swapObject(otherProcess, KEY);

        assertThat(swapObject(store, KEY)).isInstanceOf(WriteResult.Applied.class);
    }

    @Test
    void acceptsReadsThatOverlapSwaps() {
        for (int round = 0; round < 20; round++) {
            String token = readToken(store, KEY);
            CompletableFuture<WriteResult> swap = store.compareAndSwap(KEY, token, ByteBuffer.allocate(1));
            CompletableFuture.allOf(IntStream.range(0, 32)
                            .mapToObj(index -> store.get(KEY, ByteRange.all()))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();

            assertThat(swap.join()).isInstanceOf(WriteResult.Applied.class);
        }
    }

    @Test
    void damagedFileFailsNoOtherKey() throws IOException {
        swapObject(store, KEY);

        Files.write(file, new byte[1]);

        assertThat(createObject(store, "log/0")).isInstanceOf(WriteResult.Applied.class);
    }

    private static WriteResult createObject(ObjectStore target, String key) {
        return target.putIfAbsent(key, ByteBuffer.allocate(1)).join();
    }

    private static WriteResult swapObject(ObjectStore target, String key) {
        return target.compareAndSwap(key, readToken(target, key), ByteBuffer.allocate(1))
                .join();
    }

    private static String readToken(ObjectStore target, String key) {
        return target.get(key, ByteRange.all()).join().orElseThrow().token();
    }
}
