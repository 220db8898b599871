package io.varve.engine.ledger;

import io.varve.engine.catalog.Databases;
import io.varve.engine.format.KeyEntry;
import io.varve.engine.format.LedgerEntry;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.function.BiFunction;

/** Executes each mutation at most once, and records its outcome in the same segment as its effect (R9, R10). */
public final class Deduplicator {
    private Deduplicator() {}

    /** Returns the recorded outcome of {@code request}, or runs {@code mutation} if it provably never ran. */
    public static Response executeOnce(
            Decision decision, Request request, BiFunction<Decision, Request, Response> mutation) {
        KeyEntry keyEntry =
                IdempotencyKeys.getEntry(decision.getView(), request.getDatabase(), request.getIdempotencyKey());
        if (keyEntry.hasReceipt()) {
            return replayKey(decision.getView(), request, keyEntry);
        }
        RequestId id = RequestLedger.parseId(request);
        LedgerEntry recorded =
                id == null ? null : RequestLedger.getEntry(decision.getView(), request.getDatabase(), id);
        if (recorded != null) {
            return replayRequest(request, recorded);
        }
        Response response = request.getLogPosition() < keyEntry.getFencePosition()
                ? newSupersededResponse(request, keyEntry)
                : executeMutation(decision, request, mutation);
        if (id != null) {
            LedgerEntry entry = LedgerEntry.newBuilder()
                    .setRequestDigest(RequestDigests.digestRequest(request))
                    .setResponse(response)
                    .setIdempotencyKey(response.hasFailure() ? request.getIdempotencyKey() : "")
                    .build();
            RequestLedger.putEntry(decision.getBatch(), request.getDatabase(), id, entry);
        }
        return response;
    }

    private static Response executeMutation(
            Decision decision, Request request, BiFunction<Decision, Request, Response> mutation) {
        String key = request.getIdempotencyKey();
        try {
            Response response = mutation.apply(decision, request);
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
            if (!key.isEmpty()) {
                refusal.setLogPosition(IdempotencyKeys.recordFence(decision, request.getDatabase(), key));
            }
            return Failures.newResponse(refusal);
        }
    }

    private static Response replayKey(IndexView view, Request request, KeyEntry entry) {
        CommitReceipt receipt = entry.getReceipt();
        boolean isDropped = Databases.isDroppedSince(view, request.getDatabase(), receipt.getVersion());
        if (!isDropped && entry.getContentDigest().equals(RequestDigests.digestContent(request))) {
            return Response.newBuilder().setReplayed(true).setReceipt(receipt).build();
        }
        String message = "Idempotency key '" + request.getIdempotencyKey() + "' was committed as version "
                + receipt.getVersion() + (isDropped ? " before the database was dropped" : " with other content");
        return Failures.newResponse(
                Failures.newFailure(FailureCode.ALREADY_COMMITTED, message).setExistingCommit(receipt));
    }

    private static Response replayRequest(Request request, LedgerEntry entry) {
        if (entry.getRequestDigest().isEmpty()
                || entry.getRequestDigest().equals(RequestDigests.digestRequest(request))) {
            return entry.getResponse().toBuilder().setReplayed(true).build();
        }
        Failure.Builder failure = Failures.newFailure(
                FailureCode.REQUEST_ID_REUSED,
                "Request id " + request.getRequestId() + " was already used with other arguments");
        if (entry.getResponse().hasReceipt()) {
            failure.setExistingCommit(entry.getResponse().getReceipt());
        }
        return Failures.newResponse(failure);
    }

    private static Response newSupersededResponse(Request request, KeyEntry entry) {
        String message = "Idempotency key '" + request.getIdempotencyKey() + "' was fenced at log position "
                + entry.getFencePosition() + ", after this call's log position " + request.getLogPosition();
        return Failures.newResponse(
                Failures.newFailure(FailureCode.SUPERSEDED, message).setLogPosition(entry.getFencePosition()));
    }
}
