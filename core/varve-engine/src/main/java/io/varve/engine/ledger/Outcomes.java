package io.varve.engine.ledger;

import static java.util.Objects.requireNonNull;

import io.varve.engine.catalog.Databases;
import io.varve.engine.format.ChangedTables;
import io.varve.engine.format.KeyEntry;
import io.varve.engine.format.LedgerEntry;
import io.varve.engine.index.IndexView;
import io.varve.engine.ledger.RequestLedger.RelatedEntry;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Query;
import io.varve.engine.state.ResultRecords;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.OutcomeReport.State;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TransactionDescriptor;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Looks up and settles the outcome of a request id, an idempotency key or a transaction. */
public final class Outcomes {
    private final TransactionOutcomes transactions;

    public Outcomes(TransactionOutcomes transactions) {
        this.transactions = transactions;
    }

    public Response getOutcome(Query query, Request request) {
        query.requireWholeLog();
        Records records =
                findRecords(query.getView(), request, request.getGetOutcome().getTransactionId());
        OutcomeReport.Builder report = records.toReport();
        if (report.getState() == State.CANCELLED && hasOpenExemption(query.getView(), request.getDatabase(), records)) {
            report.setState(State.NOT_FOUND);
        }
        return describeOutcome(query.getView(), request, records, report);
    }

    /** Returns whether a transaction can still commit in spite of the key's fence or the id's cancellation. */
    private boolean hasOpenExemption(IndexView view, String database, Records records) {
        return transactions.isOpen(view, database, records.getExemptTransactionId())
                || !transactions
                        .findOwnedTransaction(view, database, records.keyEntry().getExemptOwner())
                        .isEmpty();
    }

    /** Returns the id of the transaction in the recorded result of {@code requestId}, or an empty string. */
    public static String findTransactionId(IndexView view, String database, String requestId) {
        LedgerEntry entry = RequestLedger.findEntry(view, database, RequestId.parse(requestId));
        return entry == null ? "" : entry.getResponse().getTransaction().getId();
    }

    /** Reports the commit if there is one. Otherwise ensures that no run that has begun so far can take effect. */
    public Response resolveOutcome(Decision decision, Request request) {
        IndexView view = decision.getView();
        Records records = findRecords(view, request, request.getResolve().getTransactionId());
        OutcomeReport.Builder report = records.toReport();
        if (report.getState() == State.COMMITTED) {
            return describeOutcome(view, request, records, report);
        }
        if (!records.executingDatabase().isEmpty()) {
            // A publication or a fork may have given this database the request's effect.
            throw new FailureException(
                    FailureCode.LEDGER_EXPIRED, OutcomeText.explainRelatedSuccess(records.executingDatabase()));
        }
        // A request with a log position only settles the failure of its own run, which has addressed this database.
        Optional<String> branch = request.hasLogPosition()
                ? Optional.empty()
                : IdempotencyKeys.findCommittingBranch(view, request.getDatabase(), records.key());
        if (branch.isPresent()) {
            throw new FailureException(FailureCode.LEDGER_EXPIRED, OutcomeText.explainUnpublishedKey(branch.get()));
        }
        if (records.lacksKeyOfId()) {
            throw new FailureException(FailureCode.LEDGER_EXPIRED, OutcomeText.MISSING_KEY);
        }

        if (!records.key().isEmpty()) {
            String owner = request.getResolve().getExemptOwner();
            String exemptOwner = IdempotencyKeys.isSuperseded(records.keyEntry(), request, owner) ? "" : owner;
            report.setLogPosition(
                    IdempotencyKeys.recordFence(decision, request.getDatabase(), records.key(), exemptOwner));
        }
        if (records.transaction().getState() == TransactionDescriptor.State.OPEN) {
            transactions.abortTransaction(
                    decision, request.getDatabase(), records.transaction().getId());
        }
        RequestId unusedId = records.unusedId();
        if (unusedId != null && RequestLedger.mayHaveRunInSource(view, request.getDatabase(), unusedId)) {
            // The id can no longer run, but "cancelled" could deny a commit that the restore has lost (R8).
            RequestLedger.recordUnknownOutcome(decision.getBatch(), request.getDatabase(), unusedId);
            return Failures.newResponse(RequestLedger.newRestoredException(request.getDatabase(), unusedId)
                    .getFailure());
        }
        RequestId id = records.getExemptTransactionId().isEmpty() ? records.unusedId() : RequestLedger.parseId(request);
        if (id != null) {
            String ownedId = transactions.findOwnedTransaction(
                    view, request.getDatabase(), request.getResolve().getExemptOwner());
            boolean isExempt = records.unusedId() != null || ownedId.equals(records.getExemptTransactionId());
            Response refusal = Failures.newResponse(
                    FailureCode.REQUEST_CANCELLED,
                    "Request " + id + " was cancelled by a resolve call or a failed run; use a new request id");
            RequestLedger.putEntry(
                    decision.getBatch(),
                    request.getDatabase(),
                    id,
                    LedgerEntry.newBuilder()
                            .setResponse(ResultRecords.toRecord(refusal))
                            .setExemptTransactionId(isExempt ? ownedId : "")
                            .build());
        }
        LedgerEntry refusal = records.ledgerEntry();
        if (refusal != null && !refusal.getRequestDigest().isEmpty()) {
            SavedRequestIds.recordResolve(
                    decision,
                    request.getDatabase(),
                    RequestId.parse(request.getRequestId()),
                    refusal,
                    transactions.findOwnedTransaction(
                            view, request.getDatabase(), request.getResolve().getExemptOwner()));
        }
        if (report.getState() == State.NOT_FOUND) {
            report.setState(State.CANCELLED);
        }
        return describeOutcome(view, request, records, report);
    }

    private Response describeOutcome(IndexView view, Request request, Records records, OutcomeReport.Builder report) {
        String database = request.getDatabase();
        if (report.getResponse().hasReceipt()) {
            CommitReceipt receipt = report.getResponse().getReceipt();
            if (!request.getIdempotencyKey().isEmpty()
                    && !records.keyEntry().hasReceipt()
                    && !records.transaction().hasReceipt()) {
                // A run that took this commit for its own would leave the key free to apply again.
                String message = "Request id %s was committed as version %d without idempotency key '%s'"
                        .formatted(request.getRequestId(), receipt.getVersion(), request.getIdempotencyKey());
                return Failures.newResponse(Failures.newFailure(FailureCode.REQUEST_ID_REUSED, message)
                        .setExistingCommit(receipt));
            }
            report.getResponseBuilder()
                    .setUndone(CommittedTables.isUndone(
                            view,
                            request.toBuilder().setIdempotencyKey(records.key()).build(),
                            receipt,
                            getChangedTables(view, database, records)));
            report.setDatabaseDropped(
                    records.keyEntry().hasReceipt() && IdempotencyKeys.isDropped(view, database, records.keyEntry()));
        } else if (!report.hasResponse() && !Databases.hasEverExisted(view, database)) {
            // Under a misspelled name, any state would suggest that the job never ran.
            Response failure = Failures.newResponse(
                    Failures.newFailure(FailureCode.DATABASE_NOT_FOUND, "Database '" + database + "' does not exist")
                            .setLogPosition(report.getLogPosition()));
            if (!records.key().isEmpty() || report.getState() == State.NOT_FOUND) {
                return failure;
            }
            // The id may be that of the database's creation, which is then cancelled.
            report.setResponse(failure);
        }
        if (!records.executingDatabase().isEmpty()) {
            report.setExplanation(OutcomeText.explainRelatedSuccess(records.executingDatabase()));
        } else if (records.lacksKeyOfId()) {
            report.setExplanation(OutcomeText.MISSING_KEY);
        } else {
            report.setExplanation(OutcomeText.explainReport(report, request.getRequestId()));
        }
        return Response.newBuilder()
                .setOutcome(report.setExecutingDatabase(records.executingDatabase()))
                .build();
    }

    private ChangedTables getChangedTables(IndexView view, String database, Records records) {
        if (records.keyEntry().hasReceipt()) {
            return records.keyEntry().getChangedTables();
        }
        return records.transaction().hasReceipt()
                ? transactions.getChangedTables(
                        view, database, records.transaction().getId())
                : requireNonNull(records.ledgerEntry()).getChangedTables();
    }

    private Records findRecords(IndexView view, Request request, String transactionId) {
        String database = request.getDatabase();
        String key = request.getIdempotencyKey();
        RequestId id = RequestLedger.parseId(request);
        TransactionDescriptor transaction = findTransaction(view, request, transactionId);
        // The ledger entry under a transaction's id is that of its begin request, which says nothing about its commit.
        // A key is kept forever, so it settles a request whose id is below the horizon.
        if (id == null
                || RequestId.isSameId(request.getRequestId(), transaction.getId())
                || isSettledByKey(view, request, id)) {
            return new Records(key, IdempotencyKeys.getEntry(view, database, key), null, null, transaction, "");
        }
        LedgerEntry entry = RequestLedger.getEntry(view, request, id);
        if (entry != null
                && RequestId.isSameId(entry.getResponse().getTransaction().getOwner(), request.getRequestId())) {
            // The id is that of a begin or resume request, and so names an owner of the transaction.
            Request unnamed = request.toBuilder().clearRequestId().build();
            return findRecords(
                    view, unnamed, entry.getResponse().getTransaction().getId());
        }
        RequestLedger.requireRestoredJob(view, request, entry);
        if (entry != null && entry.getIsPrefixPolicy() && entry.getResponse().hasReceipt()) {
            throw new FailureException(
                    FailureCode.LEDGER_EXPIRED,
                    "Request " + id
                            + " changed a prefix policy on one shard, which has no record of the others; repeat the change");
        }
        if (key.isEmpty() && entry == null && transaction.getId().isEmpty()) {
            return findRecordsOfUnknownId(view, request, id);
        }
        if (key.isEmpty() && entry != null) {
            key = entry.getIdempotencyKey();
        }
        return new Records(
                key, IdempotencyKeys.getEntry(view, database, key), entry, entry == null ? id : null, transaction, "");
    }

    /** A publication and a fork carry keys without their ids, so a receipt can name an id that only a related database has recorded. */
    private static Records findRecordsOfUnknownId(IndexView view, Request request, RequestId id) {
        TransactionDescriptor noTransaction = TransactionDescriptor.getDefaultInstance();
        RelatedEntry related = RequestLedger.findRelatedSuccess(view, request.getDatabase(), id);
        if (related == null) {
            return new Records("", KeyEntry.getDefaultInstance(), null, id, noTransaction, "");
        }
        String key = related.entry().getIdempotencyKey();
        KeyEntry keyEntry = IdempotencyKeys.getEntry(view, request.getDatabase(), key);
        return keyEntry.hasReceipt()
                ? new Records(key, keyEntry, null, null, noTransaction, "")
                : new Records("", KeyEntry.getDefaultInstance(), null, id, noTransaction, related.database());
    }

    /** A restored backup lacks the keys that were committed after it, so only a receipt settles an earlier request (R8). */
    private static boolean isSettledByKey(IndexView view, Request request, RequestId id) {
        String database = request.getDatabase();
        String key = request.getIdempotencyKey();
        if (key.isEmpty()) {
            return false;
        }
        boolean mayBeLost =
                !RequestLedger.isRunnable(view, request, id) || RequestLedger.mayHaveRunInSource(view, database, id);
        return mayBeLost
                ? IdempotencyKeys.getEntry(view, database, key).hasReceipt()
                : !RequestLedger.isCovered(view, id);
    }

    /** Returns the transaction that {@code transactionId} or else the request id names, or the default instance. */
    private TransactionDescriptor findTransaction(IndexView view, Request request, String transactionId) {
        String id = transactionId.isEmpty() ? request.getRequestId() : transactionId;
        TransactionDescriptor transaction =
                id.isEmpty() ? null : transactions.findTransaction(view, request.getDatabase(), id);
        if (transaction == null
                && !transactionId.isEmpty()
                && !isSettledByKey(view, request, RequestId.parse(transactionId))) {
            RequestLedger.requireCovered(view, RequestId.parse(transactionId));
            RequestLedger.requireKnownTransaction(view, request, RequestId.parse(transactionId));
        }
        return transaction == null ? TransactionDescriptor.getDefaultInstance() : transaction;
    }

    /**
     * What is recorded about the identity in a lookup.
     *
     * @param unusedId the request id if it has no ledger entry and could still execute
     * @param executingDatabase the parent or the branch in which {@code unusedId} took effect, or empty
     */
    private record Records(
            String key,
            KeyEntry keyEntry,
            @Nullable LedgerEntry ledgerEntry,
            @Nullable RequestId unusedId,
            TransactionDescriptor transaction,
            String executingDatabase) {
        /** Returns whether nothing is recorded about the id of a keyed call, whose job another run may have committed (R8). */
        boolean lacksKeyOfId() {
            return unusedId != null
                    && unusedId.isKeyed()
                    && key.isEmpty()
                    && transaction.getId().isEmpty();
        }

        String getExemptTransactionId() {
            return ledgerEntry == null ? "" : ledgerEntry.getExemptTransactionId();
        }

        OutcomeReport.Builder toReport() {
            OutcomeReport.Builder report = OutcomeReport.newBuilder().setLogPosition(keyEntry.getFencePosition());
            if (keyEntry.hasReceipt() || transaction.hasReceipt()) {
                CommitReceipt receipt = keyEntry.hasReceipt()
                        ? ResultRecords.toMessage(keyEntry.getReceipt())
                        : transaction.getReceipt();
                return report.setState(State.COMMITTED)
                        .setResponse(Response.newBuilder().setReceipt(receipt));
            }
            if (ledgerEntry != null && !ledgerEntry.getResponse().hasFailure()) {
                return report.setState(State.COMMITTED).setResponse(ResultRecords.toMessage(ledgerEntry.getResponse()));
            }
            if (unusedId != null || transaction.getState() == TransactionDescriptor.State.OPEN) {
                return report.setState(State.NOT_FOUND);
            }
            if (ledgerEntry == null) {
                boolean isCancelled = key.isEmpty() ? !transaction.getId().isEmpty() : keyEntry.getFencePosition() > 0;
                return report.setState(isCancelled ? State.CANCELLED : State.NOT_FOUND);
            }
            Response response = ResultRecords.toMessage(ledgerEntry.getResponse());
            return Failures.hasCode(response, FailureCode.REQUEST_CANCELLED)
                            || Failures.hasCode(response, FailureCode.SUPERSEDED)
                    ? report.setState(State.CANCELLED)
                    : report.setState(State.REFUSED).setResponse(response);
        }
    }
}
