package io.varve.client.internal.outcome;

import io.varve.protocol.Failures;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;

/** Rule R11: decides what the responses to a mutation and to the resolve of its identity prove. */
public final class OutcomeClassifier {
    /** What a call does after a response. */
    public enum Verdict {
        SUCCEEDED,
        /** A plain error: no attempt had an effect or ever will. */
        REJECTED,
        /** This call had no effect, but another with its key or saved id may have. Only a resolve can tell. */
        UNRESOLVED,
        /** Like {@link #UNRESOLVED}, after every attempt was shed, or the client had no memory for the call. */
        SHED,
        /** The job of the request commits again, or resolves its identity before it fails. */
        RETRYABLE_CONFLICT,
        /** No attempt of this call had or will have an effect, but a later run of its job may. */
        SUPERSEDED,
        IDENTITY_REUSED,
        UNCERTAIN
    }

    /** What the attempts of one call prove, apart from a recorded response. */
    public enum Attempts {
        /** The call ended before it began to send. */
        NONE,
        NOT_ADMITTED,
        /** Some attempt is unanswered, or ended without proof of non-admission. */
        UNCERTAIN
    }

    private OutcomeClassifier() {}

    /**
     * Classifies the {@code response} to {@code request}, which a node sent or the client made on a timeout, an interrupt, a
     * cancellation, a close or a failed validation.
     *
     * @param hasCallerId whether the caller supplied the request id
     */
    public static Verdict classifyResponse(Request request, boolean hasCallerId, Attempts attempts, Response response) {
        if (!response.hasFailure()) {
            return Verdict.SUCCEEDED;
        }
        Failure failure = response.getFailure();
        if (Failures.isUnrecordedConflict(failure)) {
            return Verdict.RETRYABLE_CONFLICT;
        }
        // R10: the key had no commit at this answer, and its fence only advances, so it stops every other copy of the
        // request too.
        if (failure.getCode() == FailureCode.SUPERSEDED) {
            return Verdict.SUPERSEDED;
        }
        boolean hasKey = !request.getIdempotencyKey().isEmpty();
        // An earlier process may have sent the caller's id or key.
        boolean isRepeatable = hasKey || hasCallerId;
        if (failure.getCode() == FailureCode.OVERLOADED
                && attempts != Attempts.UNCERTAIN
                && isRepeatable
                && isSingleCommit(request)) {
            return Verdict.SHED;
        }
        // An earlier process may have sent it to a node with a larger heap.
        if (failure.getCode() == FailureCode.TOO_LARGE && attempts == Attempts.NOT_ADMITTED && isRepeatable) {
            return Verdict.UNRESOLVED;
        }
        // The refusal of a caller's id may be older than this call, and so may its fence.
        boolean isKeyFenced = failure.getLogPosition() != 0 && !(hasCallerId && response.getReplayed());
        return switch (failure.getOutcomeClass()) {
            // R11(a): the ledger returns a recorded refusal to every other attempt.
            case REFUSED -> hasKey && !isKeyFenced ? Verdict.UNRESOLVED : Verdict.REJECTED;
            // R11(b): this node cannot accept it, but one of another release may have accepted it from any run.
            case INVALID -> {
                if (hasKey || (hasCallerId && attempts == Attempts.NOT_ADMITTED)) {
                    yield Verdict.UNRESOLVED;
                }
                yield attempts == Attempts.UNCERTAIN ? Verdict.UNCERTAIN : Verdict.REJECTED;
            }
            // R11(c): non-admission covers only one attempt.
            case NOT_ADMITTED -> isRepeatable || attempts == Attempts.UNCERTAIN ? Verdict.UNCERTAIN : Verdict.REJECTED;
            case IDENTITY_REUSED -> Verdict.IDENTITY_REUSED;
            case UNCERTAIN, UNRECOGNIZED -> Verdict.UNCERTAIN;
        };
    }

    /** Only such a request is resolved after it was shed. */
    public static boolean isSingleCommit(Request request) {
        return request.hasCommit() && !request.getCommit().hasTransaction();
    }

    /** Returns whether the failure of one attempt proves that this attempt has no effect. */
    public static boolean isNotAdmitted(Response response) {
        OutcomeClass outcomeClass = response.getFailure().getOutcomeClass();
        return response.hasFailure()
                && (outcomeClass == OutcomeClass.NOT_ADMITTED || outcomeClass == OutcomeClass.INVALID);
    }

    /** Returns whether a leader can compare the request that got {@code rejection} with a commit that a resolve found. */
    public static boolean isComparable(Failure rejection) {
        return rejection.getOutcomeClass() != OutcomeClass.INVALID && rejection.getCode() != FailureCode.TOO_LARGE;
    }

    /** Classifies the response to a request whose identity is known to be committed (R10, step 1). */
    public static Response classifyComparison(Response comparison) {
        return !comparison.hasFailure() || Failures.hasCode(comparison, FailureCode.ALREADY_COMMITTED)
                ? comparison
                : reportUncertain(comparison.getFailure());
    }

    /** A batch without an answer is a plain error too, because the transaction's handle never commits it. */
    public static Response classifyStagingStatus(Response status) {
        Failure failure = status.getFailure();
        return !status.hasFailure() || failure.hasExistingCommit() || failure.getCode() == FailureCode.LEDGER_EXPIRED
                ? status
                : reportRefused(failure);
    }

    /** Reports the failed batch that explains a refused commit of a transaction. */
    public static Response classifyTransactionCommit(Response response, Response stagingStatus) {
        return Failures.hasCode(response, FailureCode.JOURNAL_MISMATCH) && stagingStatus.hasFailure()
                ? reportRefused(stagingStatus.getFailure())
                : response;
    }

    /** The owner was replaced, so only the loss of the transaction is a definite failure of a resume's later steps. */
    public static Response classifyPartialResume(Response response) {
        return response.getFailure().getOutcomeClass() == OutcomeClass.NOT_ADMITTED
                ? reportUncertain(response.getFailure())
                : response;
    }

    /**
     * Returns what {@code failure} means for all runs of a job, given the response to a resolve of its identity: a plain
     * error, {@code ALREADY_COMMITTED}, or an uncertain outcome.
     */
    public static Failure applyResolution(Failure failure, Response resolution) {
        OutcomeReport report = resolution.getOutcome();
        if (report.getResponse().hasReceipt()) {
            CommitReceipt receipt = report.getResponse().getReceipt();
            String message = "The job was committed as version %d, but this run of it failed: %s"
                    .formatted(receipt.getVersion(), failure.getMessage());
            return Failures.newFailure(FailureCode.ALREADY_COMMITTED, message)
                    .setExistingCommit(receipt)
                    .build();
        }
        // No commit exists under a database name that is invalid or has never been used.
        boolean isFinal = report.getState() == OutcomeReport.State.REFUSED
                || report.getState() == OutcomeReport.State.CANCELLED
                || Failures.hasCode(resolution, FailureCode.DATABASE_NOT_FOUND)
                || Failures.hasCode(resolution, FailureCode.INVALID_ARGUMENT);
        return isFinal
                ? reclassifyFailure(failure, OutcomeClass.REFUSED)
                : failure.toBuilder()
                        .setOutcomeClass(OutcomeClass.UNCERTAIN)
                        .setCodeValue(resolution.getFailure().getCodeValue())
                        .setMessage(failure.getMessage() + "; resolving the job then failed: "
                                + resolution.getFailure().getMessage())
                        .build();
    }

    /** Reports the {@code failure} of one step, when another step of its call may have had an effect. */
    public static Response reportUncertain(Failure failure) {
        return Failures.newResponse(reclassifyFailure(failure, OutcomeClass.UNCERTAIN));
    }

    /** Reports the {@code failure} of a read that precedes the first attempt of a mutation. */
    public static Response reportUnsent(Failure failure) {
        return Failures.newResponse(reclassifyFailure(failure, OutcomeClass.NOT_ADMITTED));
    }

    /** Reports a {@code SUPERSEDED} that holds for every attempt so far. {@link #reportUncertain} withdraws that claim. */
    public static Response reportSuperseded(Failure failure) {
        return Failures.newResponse(reclassifyFailure(failure, OutcomeClass.NOT_ADMITTED));
    }

    /** Returns whether {@link #reportSuperseded} made {@code failure}. */
    public static boolean isSuperseded(Failure failure) {
        return failure.getCode() == FailureCode.SUPERSEDED && failure.getOutcomeClass() == OutcomeClass.NOT_ADMITTED;
    }

    static Response reportRefused(Failure failure) {
        return Failures.newResponse(reclassifyFailure(failure, OutcomeClass.REFUSED));
    }

    private static Failure reclassifyFailure(Failure failure, OutcomeClass outcomeClass) {
        return failure.toBuilder().setOutcomeClass(outcomeClass).build();
    }

    /** Returns whether {@code code} describes the state of the cluster and not the request. */
    public static boolean isTransient(FailureCode code) {
        return switch (code) {
            case LEADERSHIP_LOST,
                    CONNECTION_LOST,
                    TIMEOUT,
                    NOT_LEADER,
                    OVERLOADED,
                    UNREACHABLE,
                    STORE_UNAVAILABLE,
                    UPLOAD_REQUIRED -> true;
            default -> false;
        };
    }
}
