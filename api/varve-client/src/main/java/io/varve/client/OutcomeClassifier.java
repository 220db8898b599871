package io.varve.client;

import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.Response;

/** Rule R11: decides what the last response of a mutation proves. */
final class OutcomeClassifier {
    enum Verdict {
        SUCCEEDED,
        /** A plain error: no attempt had an effect or ever will. */
        REJECTED,
        /** This request had no effect, but another call with its key may have. Only resolving the key can tell. */
        KEY_UNRESOLVED,
        IDENTITY_REUSED,
        UNCERTAIN
    }

    private OutcomeClassifier() {}

    /**
     * Classifies {@code response}, which a node sent or the client made on a timeout, an interrupt, a cancellation, a
     * close or a failed validation.
     *
     * @param hasKey whether the call has an idempotency key
     * @param hasCallerId whether the caller supplied the request id
     * @param hasUncertainAttempt whether any attempt of this call is unanswered or ended without proof of non-admission
     */
    static Verdict classifyResponse(
            Response response, boolean hasKey, boolean hasCallerId, boolean hasUncertainAttempt) {
        if (!response.hasFailure()) {
            return Verdict.SUCCEEDED;
        }
        Failure failure = response.getFailure();
        // An earlier process may have sent the caller's id or key.
        boolean isUncertain = hasKey || hasCallerId || hasUncertainAttempt;
        // The refusal of a caller's id may be older than this call, and so may its fence.
        boolean isKeyFenced = failure.getLogPosition() != 0 && !(hasCallerId && response.getReplayed());
        return switch (failure.getOutcomeClass()) {
            // R11(a): the ledger returns a recorded refusal to every other attempt.
            case REFUSED -> hasKey && !isKeyFenced ? Verdict.KEY_UNRESOLVED : Verdict.REJECTED;
            // R11(b): no leader could accept any attempt.
            case INVALID -> hasKey ? Verdict.KEY_UNRESOLVED : Verdict.REJECTED;
            // R11(c): non-admission covers only one attempt.
            case NOT_ADMITTED -> isUncertain ? Verdict.UNCERTAIN : Verdict.REJECTED;
            case IDENTITY_REUSED -> Verdict.IDENTITY_REUSED;
            case UNCERTAIN, UNRECOGNIZED -> Verdict.UNCERTAIN;
        };
    }
}
