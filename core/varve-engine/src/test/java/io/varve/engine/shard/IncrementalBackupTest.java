package io.varve.engine.shard;

import static io.varve.engine.shard.ClusterBackupTest.invertBit;
import static io.varve.engine.shard.ClusterBackupTest.newProgress;
import static io.varve.engine.shard.ClusterBackupTest.readObjects;
import static io.varve.engine.shard.ShardFixture.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.varve.engine.backup.BackupCheck;
import io.varve.engine.backup.BackupReport;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.v1.Request;
import io.varve.storage.ByteRange;
import io.varve.storage.ForwardingObjectStore;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.testkit.StoreConnection;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A later run reads only what is new from its source, and from a destination that it trusts. {@link BackupCheck} reads everything. */
@ParameterizedClass(name = "trustsDestination={0}")
@ValueSource(booleans = {false, true})
class IncrementalBackupTest extends BackupTestBase {
    private static final int BLOCK_BYTES = 1 << 20;

    @Parameter
    boolean trustsDestination;

    @Override
    boolean trustsDestination() {
        return trustsDestination;
    }

    @ParameterizedTest
    @CsvSource({"'',true", "'',false", DATABASE + ",true", DATABASE + ",false"})
    void laterRunsReadNoUnchangedBlock(String scope, boolean listsTokens) {
        commitBlocks(64);
        long fullBytes = measureReads(scope, listsTokens);
        assertThat(fullBytes).isGreaterThan(64L * BLOCK_BYTES);

        // The third run relies on the fingerprints that the second one has carried over.
        for (int run = 0; run < 2; run++) {
            commitBlocks(1);
            assertThat(measureReads(scope, listsTokens)).isLessThan(fullBytes / 4);
        }

        assertThat(verifyBackup().copiedBytes()).isGreaterThan(66L * BLOCK_BYTES);
        restoreDatabase("copy", Integer.MAX_VALUE);
        assertThat(leader.readTable("copy", 66)).isEqualTo(leader.readTable(66));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", DATABASE})
    void verifyNamesEachDamagedOrMissingObject(String scope) {
        leader.execute(leader.uploadBlocks(fixture.newCommit("uploaded")));
        leader.execute(fixture.newCommit("inline"));
        fixture.environment.runFor(Duration.ofMinutes(1));
        fixture.environment.await(leader.shard.stepDown());
        createBackup(scope);
        Map<String, byte[]> objects = readObjects(backupTestbed);
        assertThat(objects).hasSizeGreaterThan(4);

        objects.forEach((key, bytes) -> {
            replaceObject(backupTestbed, key, invertBit(bytes, bytes.length - 24));
            assertThatThrownBy(this::verifyBackup).hasMessageContaining(key);
            backupTestbed.store().getObjects().delete(List.of(key)).join();
            assertThatThrownBy(this::verifyBackup).hasMessageContaining(key);
            replaceObject(backupTestbed, key, bytes);
        });

        verifyBackup();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", DATABASE})
    void verifyFindsBytesThatChangedUnderAnEqualToken(String scope) {
        commitBlocks(1);
        createBackup(scope);
        String key = Iterables.getOnlyElement(
                Maps.filterValues(readObjects(backupTestbed), bytes -> bytes.length > BLOCK_BYTES)
                        .keySet());
        ObjectStore corrupting = new ForwardingObjectStore(backupTestbed.connectStore("verify")) {
            @Override
            public CompletableFuture<Optional<StoredObject>> get(String readKey, ByteRange range) {
                return super.get(readKey, range)
                        .thenApply(read -> read.map(object -> readKey.equals(key)
                                ? new StoredObject(
                                        ByteBuffer.wrap(invertBit(
                                                ByteString.copyFrom(object.bytes())
                                                        .toByteArray(),
                                                1000)),
                                        object.token(),
                                        object.objectSize())
                                : object));
            }
        };

        assertThatThrownBy(() -> fixture.environment.await(
                        BackupCheck.verifyBackup(corrupting, fixture.environment, newProgress())))
                .hasMessageContainingAll(key, "varve backup create");
    }

    private BackupReport verifyBackup() {
        return fixture.environment.await(
                BackupCheck.verifyBackup(backupTestbed.connectStore("verify"), fixture.environment, newProgress()));
    }

    private void commitBlocks(int blockCount) {
        for (int index = 0; index < blockCount; index++) {
            byte[] content = new byte[BLOCK_BYTES];
            fixture.environment.getRandom().nextBytes(content);
            Request.Builder commit = fixture.newCommit();
            commit.getCommitBuilder().getChangesBuilder(0).addAddedBlocks(BlockCodec.compressBlock(content));
            assertThat(leader.execute(leader.uploadBlocks(commit)).hasReceipt()).isTrue();
        }
    }

    /** Runs a backup, and returns the bytes that it has read from the source, and from the destination if that is trusted. */
    private long measureReads(String scope, boolean listsTokens) {
        AtomicLong byteCount = new AtomicLong();
        StoreConnection source = fixture.connectStore();
        StoreConnection destination = backupTestbed.connectStore("backup");
        for (StoreConnection connection : trustsDestination ? List.of(source, destination) : List.of(source)) {
            connection.observeReads(
                    (key, object) -> byteCount.addAndGet(object.bytes().remaining()));
        }
        fixture.environment.await(
                startBackup(fixture, source, listsTokens ? destination : omitTokens(destination), scope));
        return byteCount.get();
    }

    private static ObjectStore omitTokens(ObjectStore store) {
        return new ForwardingObjectStore(store) {
            @Override
            public CompletableFuture<ListPage> list(String prefix, String continuation) {
                return super.list(prefix, continuation)
                        .thenApply(page -> new ListPage(
                                page.entries().stream()
                                        .map(entry -> new ListPage.Entry(entry.key(), entry.size()))
                                        .toList(),
                                page.continuation()));
            }
        };
    }
}
