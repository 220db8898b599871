package io.varve.engine.transaction;

import com.google.protobuf.ByteString;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.Keys;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Removes the open transactions from a backup. Each may commit in the source later, so its outcome must be uncertain (R8). */
public final class OpenTransactions {
    private static final int MAX_PAGE_BYTES_PER_STEP = 8 << 20;

    private OpenTransactions() {}

    /** Deletes every open transaction of {@code index} with its timer, its journal and its staged objects, and returns the records. */
    public static CompletableFuture<ByteString> forgetAll(Index index, EventLoop eventLoop) {
        List<ByteString> records = new ArrayList<>();
        return Futures.repeatWhile(
                        () -> index.read(OpenTransactions::forgetNext).thenApply(batch -> {
                            index.applyBatch(batch);
                            records.add(batch.toRecords());
                            return !batch.isEmpty();
                        }),
                        eventLoop)
                .thenApply(ignored -> ByteString.copyFrom(records));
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
            Journals.scanEntries(view, transaction.key, 0).forEachRemaining(entry -> {
                batch.delete(
                        Family.JOURNALS,
                        transaction.key.encodeBatchKey(entry.getBatch().getIndex()));
                entry.getUploadsList().forEach(upload -> batch.delete(Family.OBJECTS, Keys.encode(upload.getObject())));
            });
        }
        return batch;
    }
}
