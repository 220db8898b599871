package io.varve.engine.transaction;

import com.google.common.collect.Lists;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.catalog.Databases;
import io.varve.engine.catalog.SteppedCommitter;
import io.varve.engine.catalog.UndoneCommits;
import io.varve.engine.format.JournalEntry;
import io.varve.engine.format.TransactionEntry;
import io.varve.engine.index.IndexView;
import io.varve.engine.ledger.CommittedTables;
import io.varve.engine.ledger.RequestDigests;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.JournalRecords;
import io.varve.engine.state.ResultRecords;
import io.varve.protocol.Failures;
import io.varve.protocol.Limits;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.StageBatch;
import io.varve.protocol.v1.TransactionDescriptor;
import io.varve.protocol.v1.TransactionHandle;
import java.util.OptionalLong;
import java.util.Set;

/** Decides the mutations of transactions. Each is a record in the one log, so exactly one order exists (R13). */
public final class Transactions {
    private Transactions() {}

    /** Opens a transaction named by the request id. The ledger executes an id once, so no name is reused (R13). */
    public static Response beginTransaction(Decision decision, Request request) {
        int requestedMillis = request.getBeginTransaction().getLeaseMs();
        String id = RequestId.parse(request.getRequestId()).toString();
        TransactionDescriptor.Builder descriptor = TransactionDescriptor.newBuilder()
                .setId(id)
                .setOwner(id)
                .setCommitKey(request.getBeginTransaction().getCommitKey())
                .setCommitRequestId(request.getBeginTransaction().getCommitRequestId())
                .setState(TransactionDescriptor.State.OPEN)
                .setBaseVersion(Databases.getDatabase(decision.getView(), request.getDatabase())
                        .getVersion())
                .setLeaseMs(requestedMillis == 0 ? Limits.DEFAULT_LEASE_MILLIS : requestedMillis);
        long deadlineMillis = decision.getLeaseTimeMillis() + descriptor.getLeaseMs();
        TransactionState transaction = new TransactionState(
                request.getDatabase(),
                TransactionEntry.newBuilder()
                        .setTransaction(ResultRecords.toRecord(descriptor.build()))
                        .setDeadlineMs(deadlineMillis)
                        .build());
        transaction.moveTimer(decision, deadlineMillis);
        return transaction.toResponse(decision.getLeaseTimeMillis());
    }

    public static Response stageBatch(Decision decision, Request request) {
        StageBatch stage = request.getStageBatch();
        TransactionState transaction = loadTransaction(decision, request, stage.getTransaction());
        transaction.requireUnfenced(stage.getTransaction());
        BlockRegistry.registerBlocks(decision, request);
        JournalEntry entry = JournalEntry.newBuilder()
                .setBatch(JournalRecords.toRecord(stage.getBatch()))
                .addAllUploads(Lists.transform(request.getInternal().getUploadsList(), JournalRecords::toRecord))
                .build();
        Journals.addEntry(decision, transaction, entry);
        return renewLease(decision, transaction);
    }

    public static Response renewTransaction(Decision decision, Request request) {
        TransactionHandle handle = request.getRenewTransaction().getTransaction();
        TransactionState transaction = loadTransaction(decision, request, handle);
        transaction.requireOwner(handle.getOwner());
        return renewLease(decision, transaction);
    }

    public static Response rollBackTransaction(Decision decision, Request request) {
        TransactionHandle handle = request.getRollbackTransaction().getTransaction();
        TransactionState transaction = loadTransaction(decision, request, handle);
        transaction.requireUnfenced(handle);
        Journals.truncateJournal(
                decision,
                transaction,
                request.getRollbackTransaction().getBatchCount(),
                Set.copyOf(request.getRollbackTransaction().getKeptWriterIdsList()));
        transaction.descriptor.setMinSequence(handle.getSequence() + 1L);
        return renewLease(decision, transaction);
    }

    public static Response resumeTransaction(Decision decision, Request request) {
        TransactionHandle handle = request.getResumeTransaction().getTransaction();
        TransactionState transaction = loadTransaction(decision, request, handle);
        transaction.requireOwner(handle.getOwner());
        transaction.descriptor.setOwner(request.getRequestId());
        return renewLease(decision, transaction);
    }

    public static Response abortTransaction(Decision decision, Request request) {
        TransactionHandle handle = request.getAbortTransaction().getTransaction();
        TransactionState transaction = loadTransaction(decision, request, handle);
        transaction.requireUncommitted();
        if (transaction.isOpen()) {
            if (!handle.getOwner().isEmpty()) {
                transaction.requireOwner(handle.getOwner());
            }
            transaction.closeAs(decision, TransactionDescriptor.State.ABORTED);
        }
        return transaction.toResponse(decision.getLeaseTimeMillis());
    }

    public static void abortAllTransactions(Decision decision, String database) {
        TransactionState.scanOpen(decision.getView(), database, "")
                .forEach(transaction -> transaction.closeAs(decision, TransactionDescriptor.State.ABORTED));
    }

    public static Response commitTransaction(Decision decision, Request request) {
        Commit commit = request.getCommit();
        TransactionState transaction = loadTransaction(decision, request, commit.getTransaction());
        // A key that gets here is not the one that committed the transaction, and a success would consume it.
        if (RequestDigests.matchesContent(transaction.entry.getContentDigest(), request)
                && request.getIdempotencyKey().isEmpty()) {
            return Response.newBuilder()
                    .setReplayed(true)
                    .setUndone(CommittedTables.isUndone(
                            decision.getView(),
                            request,
                            transaction.descriptor.getReceipt(),
                            transaction.entry.getChangedTables()))
                    .setReceipt(transaction.descriptor.getReceipt())
                    .build();
        }
        if (request.getJob().getRetriesConflicts() && isOutdated(transaction, commit)) {
            // A recorded refusal would answer the job's next attempt, which has the same request id.
            throw new FailureException(Failures.newFailure(
                            FailureCode.TRANSACTION_FENCED,
                            "Transaction " + transaction.key.id() + " has changed since the commit with sequence "
                                    + commit.getTransaction().getSequence())
                    .setOutcomeClass(OutcomeClass.NOT_ADMITTED));
        }
        transaction.requireUnfenced(commit.getTransaction());
        if (!transaction.descriptor.getCommitKey().isEmpty()
                && !transaction.descriptor.getCommitKey().equals(request.getIdempotencyKey())) {
            throw transaction.newRefusal(
                    FailureCode.TRANSACTION_FENCED,
                    "began with idempotency key '" + transaction.descriptor.getCommitKey()
                            + "', which the commit lacks");
        }
        if (commit.getBatchCount() != transaction.descriptor.getBatchCount()) {
            throw transaction.newRefusal(
                    FailureCode.JOURNAL_MISMATCH,
                    "has " + transaction.descriptor.getBatchCount() + " batches; the commit names "
                            + commit.getBatchCount());
        }
        Response response = SteppedCommitter.decideCommit(
                decision,
                request,
                transaction.descriptor.getMinSequence(),
                (writerId, firstIndex) ->
                        Journals.scanEntries(decision.getView(), transaction.key, writerId, firstIndex));
        transaction.descriptor.setReceipt(response.getReceipt());
        transaction.entry.setContentDigest(RequestDigests.digestContent(request));
        UndoneCommits.findChangedTables(request, response.getReceipt()).ifPresent(transaction.entry::setChangedTables);
        transaction.closeAs(decision, TransactionDescriptor.State.COMMITTED);
        return response;
    }

    /** Returns whether the owner has rolled back or staged more batches since it sent {@code commit}. */
    private static boolean isOutdated(TransactionState transaction, Commit commit) {
        return transaction.isOpen()
                && transaction.hasOwner(commit.getTransaction().getOwner())
                && (commit.getTransaction().getSequence() < transaction.descriptor.getMinSequence()
                        || commit.getBatchCount() < transaction.descriptor.getBatchCount());
    }

    /** Ensures that no earlier attempt commits the transaction after its owner was told of the refusal of {@code request}. */
    public static void fenceCommitAttempts(Decision decision, Request request) {
        TransactionHandle handle = request.getCommit().getTransaction();
        TransactionState transaction =
                TransactionState.find(decision.getView(), new TransactionKey(request.getDatabase(), handle.getId()));
        if (transaction != null
                && transaction.isOpen()
                && transaction.hasOwner(handle.getOwner())
                && handle.getSequence() >= transaction.descriptor.getMinSequence()) {
            transaction.descriptor.setMinSequence(handle.getSequence() + 1L);
            transaction.writeEntry(decision);
        }
    }

    /** Returns the oldest version of {@code database} that an open transaction pins. */
    public static OptionalLong findMinBaseVersion(IndexView view, String database) {
        return TransactionState.scanOpen(view, database, "")
                .mapToLong(transaction -> transaction.descriptor.getBaseVersion())
                .min();
    }

    private static TransactionState loadTransaction(Decision decision, Request request, TransactionHandle handle) {
        return TransactionState.load(decision.getView(), request, handle.getId());
    }

    private static Response renewLease(Decision decision, TransactionState transaction) {
        transaction.renewLease(decision);
        return transaction.toResponse(decision.getLeaseTimeMillis());
    }
}
