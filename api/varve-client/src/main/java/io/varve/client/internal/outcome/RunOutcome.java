package io.varve.client.internal.outcome;

import io.varve.protocol.Failures;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one run of several requests knows about the effect of its own attempts and of the job's other runs. Thread-safe.
 *
 * <p>It tracks three facts. The job's commit is unknown, this run's own, or another run's. An own attempt may still
 * apply while it is pending, uncertain, or has ended in a conflict that the leader did not record. Other runs with the
 * same key or saved id may apply until a response rules that out, such as a refusal or a resolve that fences them. Each
 * new attempt discards that proof.
 *
 * <p>Invariant: {@link #mayHaveEffect} is false only with proof about all three (R11). After an uncertain attempt,
 * {@link #recordAttempt} returns no plain error, except for a refusal that also stops that attempt.
 *
 * <p>For example, a commit times out, and its next attempt is shed. That proves nothing about the first, so it is
 * reported as uncertain. If a third attempt with the same request id gets a recorded refusal, the ledger returns that
 * refusal to the first too, and the run ends with a plain error.
 */
public final class RunOutcome {
    /**
     * Which refusals of an attempt also hold for the earlier attempts of its run.
     *
     * @param sharesId whether all of them have its request id
     * @param fencesSequence whether it commits a transaction, under an id without a refusal to replay
     */
    public record Attempt(boolean hasTransaction, boolean sharesId, boolean fencesSequence) {
        boolean coversEarlierAttempts(Failure refusal) {
            // No leader decides an invalid or oversized commit, and the resolve of its key exempts the transaction's
            // owner.
            boolean isUndecided =
                    refusal.getCode() == FailureCode.INVALID_ARGUMENT || refusal.getCode() == FailureCode.TOO_LARGE;
            return !(hasTransaction && isUndecided) && (sharesId || fencesSequence);
        }
    }

    private final boolean hasKey;
    private final boolean isIdSaved;

    // Guarded by this.
    private @Nullable Response commit;
    private boolean hasLookup;
    private boolean isCommitOwn;
    private boolean hasSuccessfulAttempt;
    private boolean isFenced;
    private boolean hasRefusal;
    private final Set<String> requestIds = new HashSet<>();
    private int pendingAttemptCount;
    private boolean hasUncertainAttempt;
    private boolean hasUnrecordedAttempt;

    /** {@code isIdSaved} is whether another run may have the same request id. */
    public RunOutcome(boolean hasKey, boolean isIdSaved) {
        this.hasKey = hasKey;
        this.isIdSaved = isIdSaved;
    }

    /** Returns whether other runs can have the same identity. */
    public boolean isRepeatable() {
        return hasKey || isIdSaved;
    }

    /** Returns the response with the job's receipt, once this run knows it. */
    public synchronized Optional<Response> getCommit() {
        return Optional.ofNullable(commit);
    }

    /** Returns the commit if another run made it. */
    public synchronized Optional<Response> getExistingCommit() {
        return isCommitOwn ? Optional.empty() : getCommit();
    }

    public synchronized boolean hasSuccessfulAttempt() {
        return hasSuccessfulAttempt;
    }

    /** Returns whether an attempt or a step of this run has ended in a final refusal. */
    public synchronized boolean hasRefusal() {
        return hasRefusal;
    }

    /** Returns whether the run has made no attempt and found no commit. */
    public synchronized boolean isUnused() {
        return requestIds.isEmpty() && commit == null;
    }

    /** Returns whether the job's request id may have reached a leader before the next attempt. */
    public synchronized boolean mayHaveSentId() {
        return isIdSaved || hasUncertainAttempt;
    }

    /** Returns false only with proof that no run that has begun so far had an effect or will have one. */
    public synchronized boolean mayHaveEffect() {
        return commit != null || mayHaveOwnEffect() || (isRepeatable() && !isFenced);
    }

    /** Returns false only with proof that no attempt of this run had an effect or will have one. */
    public synchronized boolean mayHaveOwnEffect() {
        return hasSuccessfulAttempt || pendingAttemptCount > 0 || hasUncertainAttempt || hasUnrecordedAttempt;
    }

    public synchronized void recordLookup(Response lookup) {
        hasLookup = true;
        recordExistingCommit(lookup);
    }

    /** An empty {@code requestId} stands for a new one. */
    public synchronized Attempt beginAttempt(String requestId, boolean hasTransaction) {
        isFenced = false;
        pendingAttemptCount++;
        boolean isNewId = requestIds.add(requestId) || requestId.isEmpty();
        return new Attempt(hasTransaction, !requestId.isEmpty() && requestIds.size() == 1, hasTransaction && isNewId);
    }

    /** Returns {@code response} with an outcome class that also covers the earlier attempts. */
    public synchronized Response recordAttempt(Attempt attempt, Response response) {
        pendingAttemptCount--;
        Failure failure = response.getFailure();
        if (!response.hasFailure()) {
            isCommitOwn = isCommitOwn || commit == null;
            commit = response;
            hasSuccessfulAttempt = true;
        } else if (Failures.isUnrecordedConflict(failure)) {
            hasUnrecordedAttempt = true;
            hasLookup |= isRepeatable();
        } else if (OutcomeClassifier.isSuperseded(failure)) {
            // With the job's key, the earlier attempts have the same log position.
            hasUnrecordedAttempt &= !(hasKey && attempt.coversEarlierAttempts(failure));
            return coverSupersededStep(response);
        } else {
            switch (failure.getOutcomeClass()) {
                case UNCERTAIN, UNRECOGNIZED -> hasUncertainAttempt = true;
                case REFUSED -> {
                    if (attempt.coversEarlierAttempts(failure) || !(hasUncertainAttempt || hasUnrecordedAttempt)) {
                        hasUncertainAttempt = false;
                        recordFence();
                    }
                }
                // Another run of a job that has read the database may have computed a valid request.
                case INVALID -> isFenced = !hasLookup || hasKey;
                case NOT_ADMITTED, IDENTITY_REUSED -> {}
            }
        }
        return coverUncertainAttempt(response);
    }

    /**
     * Returns the resolve that must precede a plain error for {@code response}, which a step other than the mutation got.
     * Without one, {@link #classifyStep} gives the outcome.
     *
     * @param exemptOwner the transaction owner that may still commit the job after the error, or empty
     */
    public synchronized Optional<Resolve> planResolve(Response response, String exemptOwner) {
        if (statesOutcome(response)
                || isReplacedOwner(response, exemptOwner)
                || hasUncertainAttempt
                || !(isRepeatable() || hasUnrecordedAttempt)) {
            return Optional.empty();
        }
        // An exemption would also cover a delayed copy of an unrecorded attempt.
        return Optional.of(Resolve.newBuilder()
                .setExemptOwner(hasUnrecordedAttempt ? "" : exemptOwner)
                .build());
    }

    public synchronized Response classifyStep(Response response, String owner) {
        if (isReplacedOwner(response, owner)) {
            return OutcomeClassifier.reportUncertain(response.getFailure());
        }
        return statesOutcome(response) ? coverSupersededStep(response) : coverUncertainAttempt(response);
    }

    /** Returns what {@code failure} means for all runs, given the response to the planned resolve. */
    public synchronized Response recordResolution(Failure failure, Response resolution) {
        recordExistingCommit(resolution);
        Failure result = OutcomeClassifier.applyResolution(
                failure,
                commit == null
                        ? resolution
                        : Response.newBuilder()
                                .setOutcome(OutcomeReport.newBuilder().setResponse(commit))
                                .build());
        if (result.getOutcomeClass() == OutcomeClass.REFUSED) {
            if (failure.getCode() == FailureCode.LEDGER_EXPIRED) {
                // A forgotten transaction may have committed without this run's key.
                return OutcomeClassifier.reportUncertain(failure);
            }
            recordFence();
        }
        return Failures.newResponse(result);
    }

    /** Like {@link #recordResolution}, for a lookup. An absent id may still commit, so it is uncertain. */
    public synchronized Response recordFailureLookup(Failure failure, Response lookup) {
        boolean isAbsent = lookup.getOutcome().getState() == OutcomeReport.State.NOT_FOUND
                || Failures.hasCode(lookup, FailureCode.DATABASE_NOT_FOUND);
        return isAbsent
                ? OutcomeClassifier.reportUncertain(failure.toBuilder()
                        .setCode(FailureCode.INVALID_ARGUMENT)
                        .build())
                : recordResolution(failure, lookup);
    }

    /** Returns what {@code failure} means for the job if the run ends now, without a resolve. */
    public synchronized Failure classifyEnd(Failure failure) {
        return (mayHaveEffect() ? OutcomeClassifier.reportUncertain(failure) : OutcomeClassifier.reportRefused(failure))
                .getFailure();
    }

    /** A resolve would cancel the saved id for good, although the owner that resumed the transaction needs it. */
    private boolean isReplacedOwner(Response response, String owner) {
        return isIdSaved && !hasKey && !owner.isEmpty() && Failures.hasCode(response, FailureCode.TRANSACTION_FENCED);
    }

    /** Another fence for a superseded run could stop the run that replaces it. */
    private static boolean statesOutcome(Response response) {
        return !response.hasFailure()
                || response.getFailure().getOutcomeClass() == OutcomeClass.IDENTITY_REUSED
                || response.getFailure().getCode() == FailureCode.SUPERSEDED
                || response.getFailure().getCode() == FailureCode.REQUEST_ID_IN_USE;
    }

    /** A fence that stops one request says nothing about an earlier attempt with another key or position. */
    private Response coverSupersededStep(Response response) {
        return OutcomeClassifier.isSuperseded(response.getFailure()) && mayHaveOwnEffect()
                ? OutcomeClassifier.reportUncertain(response.getFailure())
                : response;
    }

    /** A plain error would hide that an earlier attempt may have succeeded. */
    private Response coverUncertainAttempt(Response response) {
        return hasUncertainAttempt
                        && response.hasFailure()
                        && response.getFailure().getOutcomeClass() != OutcomeClass.IDENTITY_REUSED
                ? OutcomeClassifier.reportUncertain(response.getFailure())
                : response;
    }

    private void recordFence() {
        isFenced = true;
        hasRefusal = true;
        hasUnrecordedAttempt = false;
    }

    private void recordExistingCommit(Response lookup) {
        Response recorded = lookup.getOutcome().getResponse();
        if (commit == null && recorded.hasReceipt()) {
            commit = recorded.toBuilder().setReplayed(true).build();
        }
    }
}
