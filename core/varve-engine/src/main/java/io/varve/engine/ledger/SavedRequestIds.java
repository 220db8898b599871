package io.varve.engine.ledger;

import io.varve.engine.format.LedgerEntry;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.ResultRecords;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TransactionDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a transaction tied to the request id with which it began (R9). A refused commit uses that <b>saved id</b> up, so the owner commits
 * under another. Such a commit is recorded under both ids, and is refused once the saved one has been resolved.
 */
final class SavedRequestIds {
    private SavedRequestIds() {}

    /** Returns the saved id of the open transaction that {@code request} commits, unless that is the request's own id. */
    static @Nullable RequestId findOtherId(IndexView view, Request request, TransactionOutcomes transactions) {
        TransactionDescriptor transaction = request.getCommit().hasTransaction()
                ? transactions.findTransaction(
                        view,
                        request.getDatabase(),
                        request.getCommit().getTransaction().getId())
                : null;
        return transaction == null
                        || transaction.getState() != TransactionDescriptor.State.OPEN
                        || transaction.getCommitRequestId().isEmpty()
                        || RequestId.isSameId(transaction.getCommitRequestId(), request.getRequestId())
                ? null
                : RequestId.parse(transaction.getCommitRequestId());
    }

    /** Fails unless the outcome of {@code savedId} may still become the commit {@code request}. */
    static void checkCommit(IndexView view, Request request, RequestId savedId) {
        LedgerEntry entry = RequestLedger.findEntry(view, request.getDatabase(), savedId);
        if (entry != null && entry.getResponse().hasReceipt()) {
            throw new FailureException(Failures.newFailure(
                            FailureCode.REQUEST_ID_REUSED,
                            "Request id " + savedId
                                    + ", with which the transaction began, was committed by another run")
                    .setExistingCommit(
                            ResultRecords.toMessage(entry.getResponse().getReceipt())));
        }
        if (!RequestLedger.isCovered(view, savedId)
                || (entry != null
                        && !admitsTransaction(
                                entry, request.getCommit().getTransaction().getId()))) {
            throw new FailureException(
                    FailureCode.REQUEST_CANCELLED,
                    "Request id " + savedId
                            + ", with which the transaction began, was resolved or is below the ledger horizon; run the job again with a new request id");
        }
    }

    /** Stops the transactions that began with the refused {@code id}, except {@code exemptTransactionId}, which may be empty. */
    static void recordResolve(
            Decision decision, String database, RequestId id, LedgerEntry refusal, String exemptTransactionId) {
        String unfencedId = admitsTransaction(refusal, exemptTransactionId) ? exemptTransactionId : "";
        RequestLedger.putEntry(
                decision.getBatch(),
                database,
                id,
                refusal.toBuilder().setUnfencedTransactionId(unfencedId).build());
    }

    private static boolean admitsTransaction(LedgerEntry failure, String transactionId) {
        // Only a cancelled id has no digest.
        if (failure.getRequestDigest().isEmpty()) {
            return RequestId.isSameId(failure.getExemptTransactionId(), transactionId);
        }
        return !failure.hasUnfencedTransactionId()
                || RequestId.isSameId(failure.getUnfencedTransactionId(), transactionId);
    }
}
