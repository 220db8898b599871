package io.varve.engine.transaction;

import com.google.protobuf.ByteString;
import io.varve.engine.format.ShardSnapshot;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexOptions;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.log.EpochId;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.state.Keys;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import java.util.concurrent.CompletableFuture;

/** Removes the open transactions from a backup. Each may commit in the source later, so its outcome must be uncertain (R8). */
public final class OpenTransactions {
    private static final int MAX_PAGE_BYTES_PER_STEP = 8 << 20;

    /** Deletions wait in memory up to this size. */
    private static final int MAX_PENDING_RECORD_BYTES = 4 << 20;
    /** A snapshot holds deletions up to this size itself, which saves it an index file. */
    private static final int MAX_SNAPSHOT_RECORD_BYTES = 32 << 10;

    private final Index index;
    private final ShardSnapshot.Builder snapshot;
    private final StoreClient store;
    private ByteString pendingRecords = ByteString.EMPTY;

    private OpenTransactions(Index index, ShardSnapshot.Builder snapshot, StoreClient store) {
        this.index = index;
        this.snapshot = snapshot;
        this.store = store;
    }

    /**
     * Deletes every open transaction with its timer, its journal and its staged objects, from both {@code snapshot} and {@code index},
     * which holds that snapshot's state. Many deletions go to new index files in {@code store}, which is the store of {@code index}.
     */
    public static CompletableFuture<Void> forgetAll(Index index, ShardSnapshot.Builder snapshot, StoreClient store) {
        OpenTransactions transactions = new OpenTransactions(index, snapshot, store);
        return Futures.repeatWhile(transactions::runStep, store.getEventLoop())
                .thenRun(() -> snapshot.setRecords(snapshot.getRecords().concat(transactions.pendingRecords)));
    }

    private CompletableFuture<Boolean> runStep() {
        return index.read(OpenTransactions::forgetNext).thenCompose(batch -> {
            index.applyBatch(batch);
            pendingRecords = pendingRecords.concat(batch.toRecords());
            boolean isLast = batch.isEmpty();
            return pendingRecords.size() > (isLast ? MAX_SNAPSHOT_RECORD_BYTES : MAX_PENDING_RECORD_BYTES)
                    ? flushRecords().thenApply(ignored -> !isLast)
                    : CompletableFuture.completedFuture(!isLast);
        });
    }

    /** The writer is closed before it can merge the files that were copied from the source. */
    private CompletableFuture<Void> flushRecords() {
        EpochId epoch = new EpochId(1, store.getEnvironment().getRandom().nextLong());
        IndexWriter writer = new IndexWriter(index, ShardLayout.getIndexDirectory(epoch), IndexOptions.DEFAULT);
        writer.freezeMemoryTable();
        return writer.flushFrozenTable()
                .whenComplete((ignored, error) -> writer.close())
                .thenRun(() -> {
                    snapshot.setManifest(index.getManifest()).clearRecords();
                    pendingRecords = ByteString.EMPTY;
                });
    }

    /** A read keeps all its pages in memory, so it ends after a few journals. */
    private static WriteBatch forgetNext(IndexView view) {
        WriteBatch batch = new WriteBatch();
        Cursor cursor = view.scan(Family.OPEN_TRANSACTIONS, Keys.encode(""), Keys.getNamesEnd());
        while ((batch.isEmpty() || view.getAccessedBytes() < MAX_PAGE_BYTES_PER_STEP) && cursor.next()) {
            TransactionState transaction = new TransactionState(
                    Keys.decodeName(cursor.getKey(), 0), TransactionState.OPEN.parseValue(cursor.getValue()));
            batch.delete(Family.OPEN_TRANSACTIONS, cursor.getKey());
            batch.delete(Family.TRANSACTION_TIMERS, transaction.key.encodeTimerKey(transaction.entry.getTimerMs()));
            Journals.scanEntries(view, transaction.key).forEachRemaining(entry -> {
                batch.delete(Family.JOURNALS, transaction.key.encodeBatchKey(entry.getBatch()));
                entry.getUploadsList().forEach(upload -> batch.delete(Family.OBJECTS, Keys.encode(upload.getObject())));
            });
        }
        return batch;
    }
}
