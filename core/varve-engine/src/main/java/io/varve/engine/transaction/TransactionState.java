package io.varve.engine.transaction;

import com.google.common.collect.Streams;
import io.varve.engine.format.TransactionEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.ledger.Outcomes;
import io.varve.engine.ledger.RequestLedger;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.state.ResultRecords;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TransactionDescriptor;
import io.varve.protocol.v1.TransactionHandle;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A mutable copy of one transaction's entry, for use within one decision or query. */
final class TransactionState {
    static final StateFamily<TransactionEntry> OPEN =
            new StateFamily<>(Family.OPEN_TRANSACTIONS, TransactionEntry.parser());
    private static final StateFamily<TransactionEntry> CLOSED =
            new StateFamily<>(Family.CLOSED_TRANSACTIONS, TransactionEntry.parser());

    final TransactionKey key;
    final TransactionEntry.Builder entry;
    final TransactionDescriptor.Builder descriptor;

    TransactionState(String database, TransactionEntry stored) {
        this.key = new TransactionKey(database, stored.getTransaction().getId());
        this.entry = stored.toBuilder();
        this.descriptor = ResultRecords.toMessage(stored.getTransaction()).toBuilder();
    }

    /** Accepts any spelling of the id. The result's {@link #key} has the stored one. */
    static @Nullable TransactionState find(IndexView view, TransactionKey key) {
        String canonicalId = RequestId.parse(key.id()).toString();
        TransactionState transaction = findExact(view, key.database(), key.id());
        if (transaction == null && !canonicalId.equals(key.id())) {
            transaction = findExact(view, key.database(), canonicalId);
        }
        if (transaction != null) {
            return transaction;
        }
        // The stored id may have or lack a cluster id, and release 0.3.0 stored the spelling of the begin request.
        String storedId = Outcomes.findTransactionId(view, key.database(), canonicalId);
        return RequestId.isSameId(storedId, canonicalId) ? findExact(view, key.database(), storedId) : null;
    }

    private static @Nullable TransactionState findExact(IndexView view, String database, String id) {
        byte[] key = new TransactionKey(database, id).encodeKey();
        TransactionEntry open = OPEN.get(view, key);
        TransactionEntry stored = open == null ? CLOSED.get(view, key) : open;
        return stored == null ? null : new TransactionState(database, stored);
    }

    /** Returns an open or closed transaction. Only one below the ledger horizon can have been forgotten (R13). */
    static TransactionState load(IndexView view, TransactionKey key) {
        TransactionState transaction = find(view, key);
        if (transaction == null) {
            throw newAbsenceException(view, key);
        }
        return transaction;
    }

    /** Like {@link #load(IndexView, TransactionKey)}, for an {@code id} that {@code request} names, which may be another cluster's. */
    static TransactionState load(IndexView view, Request request, String id) {
        TransactionKey key = new TransactionKey(request.getDatabase(), id);
        TransactionState transaction = find(view, key);
        if (transaction == null) {
            RequestLedger.requireKnownTransaction(view, request, RequestId.parse(id));
            throw newAbsenceException(view, key);
        }
        return transaction;
    }

    private static FailureException newAbsenceException(IndexView view, TransactionKey key) {
        return RequestLedger.isCovered(view, RequestId.parse(key.id()))
                ? new FailureException(
                        FailureCode.TRANSACTION_NOT_FOUND,
                        "Database '" + key.database() + "' has no transaction " + key.id())
                : new FailureException(
                        FailureCode.LEDGER_EXPIRED,
                        "Transaction " + key.id()
                                + " is not open, and its outcome is older than the ledger's retention");
    }

    /** Returns the open transactions of {@code database} whose ids follow {@code afterId}. */
    static Stream<TransactionState> scanOpen(IndexView view, String database, String afterId) {
        byte[] fromKey = Keys.getPrefixEnd(new TransactionKey(database, afterId).encodeKey());
        return Streams.stream(OPEN.scanValues(view, fromKey, Keys.getPrefixEnd(Keys.encode(database))))
                .map(stored -> new TransactionState(database, stored));
    }

    boolean isOpen() {
        return descriptor.getState() == TransactionDescriptor.State.OPEN;
    }

    void requireUncommitted() {
        if (descriptor.hasReceipt()) {
            String message = "Transaction " + key.id() + " was committed as version "
                    + descriptor.getReceipt().getVersion();
            throw new FailureException(Failures.newFailure(FailureCode.ALREADY_COMMITTED, message)
                    .setExistingCommit(descriptor.getReceipt()));
        }
    }

    void requireOpen() {
        requireUncommitted();
        if (!isOpen()) {
            boolean isExpired = descriptor.getState() == TransactionDescriptor.State.EXPIRED;
            throw newRefusal(
                    FailureCode.TRANSACTION_CLOSED,
                    isExpired
                            ? "expired: its lease of " + descriptor.getLeaseMs() + " ms was not renewed"
                            : "was aborted");
        }
    }

    boolean hasOwner(String owner) {
        return RequestId.isSameId(descriptor.getOwner(), owner);
    }

    void requireOwner(String owner) {
        requireOpen();
        if (!hasOwner(owner)) {
            throw newRefusal(
                    FailureCode.TRANSACTION_FENCED, "has the owner " + descriptor.getOwner() + ", not " + owner);
        }
    }

    void requireUnfenced(TransactionHandle handle) {
        requireOwner(handle.getOwner());
        if (handle.getSequence() < descriptor.getMinSequence()) {
            throw newRefusal(
                    FailureCode.TRANSACTION_FENCED,
                    "has fenced sequence " + handle.getSequence() + "; the minimum is " + descriptor.getMinSequence());
        }
    }

    FailureException newRefusal(FailureCode code, String detail) {
        return new FailureException(code, "Transaction " + key.id() + " " + detail);
    }

    /** Starts a new lease and writes the entry. The timer stays, and finds the new deadline when it is due. */
    void renewLease(Decision decision) {
        entry.setDeadlineMs(decision.getLeaseTimeMillis() + descriptor.getLeaseMs());
        writeEntry(decision);
    }

    /** Ends the transaction for good. Its timer then removes the journal. */
    void closeAs(Decision decision, TransactionDescriptor.State state) {
        decision.getBatch().delete(Family.OPEN_TRANSACTIONS, key.encodeKey());
        descriptor.setState(state);
        entry.setDeadlineMs(decision.getLeaseTimeMillis());
        moveTimer(decision, decision.getLeaseTimeMillis());
    }

    /** Makes the timer due at the shard time {@code dueMillis}, and writes the entry. */
    void moveTimer(Decision decision, long dueMillis) {
        deleteTimer(decision);
        decision.getBatch().put(Family.TRANSACTION_TIMERS, key.encodeTimerKey(dueMillis), new byte[0]);
        entry.setTimerMs(dueMillis);
        writeEntry(decision);
    }

    void writeEntry(Decision decision) {
        (isOpen() ? OPEN : CLOSED)
                .put(
                        decision.getBatch(),
                        key.encodeKey(),
                        entry.setTransaction(ResultRecords.toRecord(descriptor.build()))
                                .build());
    }

    void deleteEntry(Decision decision) {
        deleteTimer(decision);
        decision.getBatch().delete(Family.CLOSED_TRANSACTIONS, key.encodeKey());
    }

    TransactionDescriptor toDescriptor(long shardTimeMillis) {
        long remainingMillis = isOpen() ? Math.max(0, entry.getDeadlineMs() - shardTimeMillis) : 0;
        return descriptor.clone().setLeaseRemainingMs((int) remainingMillis).build();
    }

    Response toResponse(long shardTimeMillis) {
        return Response.newBuilder()
                .setTransaction(toDescriptor(shardTimeMillis))
                .build();
    }

    private void deleteTimer(Decision decision) {
        if (entry.hasTimerMs()) {
            decision.getBatch().delete(Family.TRANSACTION_TIMERS, key.encodeTimerKey(entry.getTimerMs()));
        }
    }
}
