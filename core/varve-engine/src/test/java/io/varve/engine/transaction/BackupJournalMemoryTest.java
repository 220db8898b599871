package io.varve.engine.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.format.IndexManifest;
import io.varve.engine.format.JournalEntry;
import io.varve.engine.format.ShardSnapshot;
import io.varve.engine.format.TransactionEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexCache;
import io.varve.engine.index.IndexOptions;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.Keys;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.testkit.StoreConnection;
import io.varve.testkit.Testbed;
import io.varve.testkit.VirtualEnvironment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupJournalMemoryTest {
    private static final int JOURNAL_BYTES = 1 << 20;
    private static final int TRANSACTION_COUNT = 40;

    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final StoreConnection store =
            Testbed.create(environment, request -> 1_000_000).connectStore("backup");
    private final StoreClient client = new StoreClient(store, new ObjectFormat(1), environment);
    private long maxPinnedBytes;
    private long maxTableBytes;

    @Test
    void backupKeepsOnlyAFewJournalsInMemory() {
        MemoryPool pool = new MemoryPool(1L << 40);
        Index index = new Index(client, new IndexCache(1 << 20, environment), pool, "shards/0/", writeJournals(1));
        store.observeReads((key, object) ->
                maxPinnedBytes = Math.max(maxPinnedBytes, pool.getUsedBytes(MemoryPool.Stage.INDEX_READS)));

        environment.await(OpenTransactions.forgetAll(index, ShardSnapshot.newBuilder(), client));

        assertThat(maxPinnedBytes).isBetween((long) JOURNAL_BYTES, 24L * JOURNAL_BYTES);
        boolean hasJournal = environment.await(index.read(view ->
                view.scan(Family.JOURNALS, new byte[0], Keys.getNamesEnd()).next()));
        assertThat(hasJournal).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 10_000})
    void recordsOfABackupDoNotGrowWithTheStagedBatches(int batchCount) {
        ShardSnapshot.Builder snapshot = ShardSnapshot.newBuilder().setManifest(writeJournals(batchCount));
        Index index = new Index(client, new IndexCache(1 << 20, environment), "shards/0/", snapshot.getManifest());
        store.observeReads((key, object) -> maxTableBytes = Math.max(maxTableBytes, index.getMemoryTableBytes()));

        environment.await(OpenTransactions.forgetAll(index, snapshot, client));

        assertThat(snapshot.getRecords().size()).isLessThan(TRANSACTION_COUNT << 10);
        assertThat(maxTableBytes).isLessThan(24L * JOURNAL_BYTES);
        Index restored = new Index(client, new IndexCache(1 << 20, environment), "shards/0/", snapshot.getManifest());
        restored.applyRecords(snapshot.getRecords());
        for (Family family : List.of(Family.OPEN_TRANSACTIONS, Family.JOURNALS)) {
            boolean hasEntry = environment.await(restored.read(
                    view -> view.scan(family, new byte[0], Keys.getNamesEnd()).next()));
            assertThat(hasEntry).as("%s", family).isFalse();
        }
    }

    private IndexManifest writeJournals(int batchCount) {
        Index index = new Index(
                client, new IndexCache(1 << 20, environment), "shards/0/", IndexManifest.getDefaultInstance());
        JournalEntry.Builder journal = JournalEntry.newBuilder();
        journal.getBatchBuilder()
                .addChangesBuilder()
                .addAddedBlocksBuilder()
                .setMetadata(ByteString.copyFrom(new byte[JOURNAL_BYTES / batchCount]));
        for (int number = 0; number < TRANSACTION_COUNT; number++) {
            TransactionKey key = new TransactionKey("acme", "transaction" + number);
            TransactionEntry.Builder entry = TransactionEntry.newBuilder();
            entry.getTransactionBuilder().setId(key.id());
            WriteBatch batch = new WriteBatch();
            TransactionState.OPEN.put(batch, key.encodeKey(), entry.build());
            for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
                journal.getBatchBuilder().setIndex(batchIndex);
                Journals.ENTRIES.put(batch, key.encodeBatchKey(0, batchIndex), journal.build());
            }
            index.applyBatch(batch);
        }
        IndexWriter writer = new IndexWriter(index, "index/0/", IndexOptions.DEFAULT);
        writer.freezeMemoryTable();
        environment.await(writer.flushFrozenTable());
        writer.close();
        return index.getManifest();
    }
}
