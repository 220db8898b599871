package io.varve.engine.ledger;

import io.varve.engine.format.ChangedTables;
import io.varve.engine.format.KeyEntry;
import io.varve.engine.format.LedgerEntry;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.RestoredDatabases;
import io.varve.engine.state.ResultRecords;
import io.varve.protocol.BranchNames;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Executes each mutation at most once. It has no state of its own, and reads that of the request's key and id from the
 * index.
 *
 * <p>The first state that matches decides the answer (R10). A committed key returns its commit. An id below the ledger
 * horizon is uncertain. A recorded id returns its recorded outcome. A key with a fence after the beginning of the run
 * supersedes it. Otherwise the mutation runs. A key or id that was used for other content gives an error instead of a
 * replay.
 *
 * <p>Invariant: a mutation's effect, its ledger entry and its key's entry are in one {@link Decision}, so they become
 * durable together or not at all (R9). A refusal discards the effect, and is recorded in the same way. A request that
 * is not admitted leaves no record.
 *
 * <p>For example, a commit with id X and key K makes version 8, and its reply is lost. Its re-send, and another
 * worker's equal commit with id Y and key K, both get version 8 as a replay. Had X been refused, that would have fenced
 * K, and Y could commit only if its run began after the fence.
 */
public final class Deduplicator {
    private Deduplicator() {}

    /**
     * Returns the recorded outcome of {@code request}, or runs {@code mutation} if it provably never ran.
     *
     * @param tableFinder returns the tables that {@code mutation} has changed with a receipt, or empty if it made no version
     */
    public static Response executeOnce(
            Decision decision,
            Request request,
            TransactionOutcomes transactions,
            BiFunction<Decision, Request, Response> mutation,
            Function<CommitReceipt, Optional<ChangedTables>> tableFinder) {
        KeyEntry keyEntry =
                IdempotencyKeys.getEntry(decision.getView(), request.getDatabase(), request.getIdempotencyKey());
        if (keyEntry.hasReceipt()) {
            recordReplay(decision, request, keyEntry);
            return replayKey(decision.getView(), request, keyEntry);
        }
        RequestId id = RequestLedger.parseId(request);
        LedgerEntry recorded = id == null ? null : RequestLedger.getEntry(decision.getView(), request, id);
        if (id != null
                && recorded == null
                && id.isKeyed()
                && request.getIdempotencyKey().isEmpty()) {
            throw new FailureException(FailureCode.LEDGER_EXPIRED, OutcomeText.MISSING_KEY);
        }
        String exemptId = recorded == null ? "" : recorded.getExemptTransactionId();
        if (recorded != null && !transactions.isOpen(decision.getView(), request.getDatabase(), exemptId)) {
            return replayRequest(decision.getView(), request, recorded);
        }
        if (recorded != null
                && !RequestId.isSameId(
                        exemptId, request.getCommit().getTransaction().getId())) {
            // A refusal would be untrue if that transaction commits.
            return Failures.newResponse(
                    FailureCode.REQUEST_ID_IN_USE,
                    "Request " + id + " was cancelled, except for transaction " + exemptId + "; resolve it");
        }
        RequestId savedId = SavedRequestIds.findOtherId(decision.getView(), request, transactions);
        Response response = IdempotencyKeys.isSuperseded(keyEntry, request, getOwner(request))
                        || isFencedInAnotherLog(decision, keyEntry, request)
                ? newSupersededResponse(decision, request, keyEntry)
                : executeMutation(decision, request, savedId, mutation);
        if (Failures.hasCode(response, FailureCode.SUPERSEDED) && isSupersededOnlyByTime(decision, keyEntry, request)) {
            // The run may in fact be later than the fence, so its id stays usable.
            return response;
        }
        List<RequestId> recordedIds = Stream.of(id, response.hasReceipt() ? savedId : null)
                .filter(Objects::nonNull)
                .toList();
        if (!recordedIds.isEmpty()) {
            LedgerEntry.Builder entry = LedgerEntry.newBuilder()
                    .setRequestDigest(RequestDigests.digestRequest(request))
                    .setIsPrefixPolicy(request.getSetPolicy().hasDatabasePrefix())
                    .setCommitDigest(RequestDigests.digestCommit(request))
                    .setResponse(ResultRecords.toRecord(redactOffsets(response)))
                    .setIdempotencyKey(
                            response.hasFailure() || BranchNames.isBranch(request.getDatabase())
                                    ? request.getIdempotencyKey()
                                    : "");
            if (response.hasReceipt()) {
                tableFinder.apply(response.getReceipt()).ifPresent(entry::setChangedTables);
            }
            recordedIds.forEach(recordedId ->
                    RequestLedger.putEntry(decision.getBatch(), request.getDatabase(), recordedId, entry.build()));
        }
        return response;
    }

    private static Response executeMutation(
            Decision decision,
            Request request,
            @Nullable RequestId savedId,
            BiFunction<Decision, Request, Response> mutation) {
        String key = request.getIdempotencyKey();
        try {
            if (savedId != null) {
                SavedRequestIds.checkCommit(decision.getView(), request, savedId);
            }
            Response response = mutation.apply(decision, request);
            if (request.getJob().hasSummary() && response.hasReceipt() && !response.getReplayed()) {
                response = response.toBuilder()
                        .setReceipt(response.getReceipt().toBuilder()
                                .setJob(request.getJob().getSummary()))
                        .build();
            }
            if (!key.isEmpty()) {
                IdempotencyKeys.recordCommit(decision, request, response.getReceipt());
            }
            return response;
        } catch (FailureException e) {
            if (e.getFailure().getOutcomeClass() != OutcomeClass.REFUSED) {
                throw e;
            }
            decision.discardEffects();
            Failure.Builder refusal = e.getFailure().toBuilder();
            if (request.getJob().getRetriesConflicts() && Failures.isConflict(refusal.getCode())) {
                throw new FailureException(refusal.setOutcomeClass(OutcomeClass.NOT_ADMITTED));
            }
            if (!key.isEmpty()) {
                refusal.setLogPosition(
                        IdempotencyKeys.recordFence(decision, request.getDatabase(), key, getOwner(request)));
            }
            return Failures.newResponse(refusal);
        }
    }

    /** An erasure removes the values of offsets, and leaves the ledger. */
    private static Response redactOffsets(Response response) {
        return Failures.hasCode(response, FailureCode.OFFSET_CONFLICT)
                ? Failures.newResponse(response.getFailure().toBuilder()
                        .setMessage("An offset did not have the expected value at version "
                                + response.getFailure().getCurrentVersion()))
                : response;
    }

    /** Links the id of a repeated run to its key, so that a lookup of the id alone finds the job's commit (R9). */
    private static void recordReplay(Decision decision, Request request, KeyEntry keyEntry) {
        RequestId id = RequestLedger.parseId(request);
        if (id == null
                || RequestId.isSameId(
                        request.getRequestId(), keyEntry.getReceipt().getRequestId())
                || !RequestLedger.isCovered(decision.getView(), id)
                || RequestLedger.findEntry(decision.getView(), request.getDatabase(), id) != null) {
            return;
        }
        LedgerEntry.Builder entry = LedgerEntry.newBuilder()
                .setRequestDigest(RequestDigests.digestRequest(request))
                .setIdempotencyKey(request.getIdempotencyKey());
        entry.getResponseBuilder().setReceipt(keyEntry.getReceipt());
        RequestLedger.putEntry(decision.getBatch(), request.getDatabase(), id, entry.build());
    }

    private static Response replayKey(IndexView view, Request request, KeyEntry entry) {
        CommitReceipt receipt = ResultRecords.toMessage(entry.getReceipt());
        boolean isDropped = IdempotencyKeys.isDropped(view, request.getDatabase(), entry);
        if (!isDropped
                && (RequestDigests.matchesContent(entry.getContentDigest(), request)
                        || RequestDigests.matchesInputs(entry.getReceipt(), request))) {
            return newReplay(view, request, Response.newBuilder().setReceipt(receipt), entry.getChangedTables());
        }
        String message = "Idempotency key '" + request.getIdempotencyKey() + "' was committed as version "
                + receipt.getVersion() + (isDropped ? " before the database was dropped" : " with other content");
        return Failures.newResponse(
                Failures.newFailure(FailureCode.ALREADY_COMMITTED, message).setExistingCommit(receipt));
    }

    private static Response replayRequest(IndexView view, Request request, LedgerEntry entry) {
        RequestLedger.requireRestoredJob(view, request, entry);
        // A replay would not record the request's key.
        boolean hasEqualInputs = request.getIdempotencyKey().isEmpty()
                && RequestDigests.matchesInputs(entry.getResponse().getReceipt(), request);
        if (entry.getRequestDigest().isEmpty() || RequestDigests.matchesRequest(entry, request) || hasEqualInputs) {
            return newReplay(
                    view, request, ResultRecords.toMessage(entry.getResponse()).toBuilder(), entry.getChangedTables());
        }
        Failure.Builder failure = Failures.newFailure(
                FailureCode.REQUEST_ID_REUSED,
                "Request id " + request.getRequestId() + " was already used with other arguments");
        if (entry.getResponse().hasReceipt()) {
            failure.setExistingCommit(
                    ResultRecords.toMessage(entry.getResponse().getReceipt()));
        }
        return Failures.newResponse(failure);
    }

    private static Response newReplay(
            IndexView view, Request request, Response.Builder recorded, ChangedTables tables) {
        return recorded.setReplayed(true)
                .setUndone(
                        recorded.hasReceipt() && CommittedTables.isUndone(view, request, recorded.getReceipt(), tables))
                .build();
    }

    /**
     * A position from the source of a restored database says nothing about a fence here. One that this log has not reached is
     * certainly the source's, and any other may be.
     */
    private static boolean isFencedInAnotherLog(Decision decision, KeyEntry entry, Request request) {
        return entry.getFencePosition() > 0
                && (request.getLogPosition() >= decision.getLogPosition()
                        || (RestoredDatabases.isRestored(decision.getView(), request.getDatabase())
                                && !hasLocalPosition(entry, request)));
    }

    /** Returns whether the run shows that it began in this cluster: by its id, or by a position that this log has returned. */
    private static boolean hasLocalPosition(KeyEntry entry, Request request) {
        RequestId id = RequestLedger.parseId(request);
        return id != null
                && (!id.clusterId().isEmpty()
                        || request.getWitnessedPositionsCount() > 0
                        || request.getLogPosition() == entry.getFencePosition());
    }

    private static boolean isSupersededOnlyByTime(Decision decision, KeyEntry entry, Request request) {
        return request.getLogPosition() >= entry.getFencePosition() && !isFencedInAnotherLog(decision, entry, request);
    }

    private static String getOwner(Request request) {
        return request.getCommit().getTransaction().getOwner();
    }

    private static Response newSupersededResponse(Decision decision, Request request, KeyEntry entry) {
        boolean usesUpId = !request.getRequestId().isEmpty() && !isSupersededOnlyByTime(decision, entry, request);
        boolean needsId = RestoredDatabases.isRestored(decision.getView(), request.getDatabase())
                && !hasLocalPosition(entry, request);
        String message = "Idempotency key '" + request.getIdempotencyKey()
                + "' was resolved, or another run of it was refused, after this run may have begun: the fence is at log position "
                + entry.getFencePosition()
                + ". This run has no effect. Run the job again, without a resolve, which would stop its other runs"
                + (needsId
                        ? ". After a restore from a backup, that run needs a new request_id that names this cluster"
                        : usesUpId ? ". That run cannot reuse this request id" : "");
        return Failures.newResponse(
                Failures.newFailure(FailureCode.SUPERSEDED, message).setLogPosition(entry.getFencePosition()));
    }
}
