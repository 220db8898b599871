package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.client.internal.call.RunOrigin;
import io.varve.client.internal.outcome.RunOutcome;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.BeginTransaction;
import io.varve.protocol.v1.JobContext;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RunStart;
import io.varve.protocol.v1.TransactionDescriptor;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The identity and log position (R10) of one run of a job that takes several requests, and its {@link RunOutcome}.
 * Transactions and {@link Job} send every commit attempt and report every other failure through it. Thread-safe.
 */
final class JobState {
    /** Each read dates the run too early by the delay of its reply, so the fastest counts. */
    private static final int CLOCK_READ_COUNT = 3;

    private final String idempotencyKey;
    private final Supplier<String> requestId;
    private final boolean isIdSaved;
    private final RunOrigin origin;
    private final RunOutcome outcome;
    private final CompletableFuture<String> abortReason = new CompletableFuture<>();

    // Guarded by this.
    private @Nullable OutcomeReport initialOutcome;
    private @Nullable RunStart runStart;
    private JobContext context = JobContext.getDefaultInstance();

    /**
     * Empty strings are absent. Without a {@code requestId}, each attempt gets its own.
     *
     * @param isIdSaved whether another run may have the same {@code requestId}
     */
    JobState(String idempotencyKey, Supplier<String> requestId, boolean isIdSaved, RunOrigin origin) {
        this.origin = origin;
        this.idempotencyKey = idempotencyKey;
        this.requestId = requestId;
        this.isIdSaved = isIdSaved;
        outcome = new RunOutcome(!idempotencyKey.isEmpty(), isIdSaved);
    }

    /** {@code transactionId} may be empty if the job has a key or a request id. */
    RequestIdentity getIdentity(String transactionId) {
        return RequestIdentity.fromFields(requestId.get(), idempotencyKey, transactionId);
    }

    /** Returns whether the job has {@code key} and {@code id}. Null matches any. */
    boolean matchesIdentity(@Nullable String key, @Nullable RequestId id) {
        return (key == null || key.equals(idempotencyKey))
                && (id == null || RequestId.isSameId(id.toString(), requestId.get()));
    }

    /** Returns a begin request with the identity that other runs of the job share. */
    BeginTransaction.Builder newBeginRequest() {
        return BeginTransaction.newBuilder()
                .setCommitKey(idempotencyKey)
                .setCommitRequestId(isIdSaved ? requestId.get() : "");
    }

    /** Returns a run with the same origin that also has the identity with which {@code transaction} began. */
    JobState adoptIdentity(TransactionDescriptor transaction) {
        String key = idempotencyKey.isEmpty() ? transaction.getCommitKey() : idempotencyKey;
        String id = isIdSaved ? requestId.get() : transaction.getCommitRequestId();
        return key.equals(idempotencyKey) && id.equals(requestId.get())
                ? this
                : new JobState(key, () -> id, !id.isEmpty(), origin);
    }

    RunOutcome getOutcome() {
        return outcome;
    }

    synchronized boolean isDatabaseDropped() {
        return initialOutcome != null && initialOutcome.getDatabaseDropped();
    }

    synchronized JobContext getContext() {
        return context;
    }

    synchronized void updateContext(Consumer<JobContext.Builder> update) {
        JobContext.Builder builder = context.toBuilder();
        update.accept(builder);
        context = builder.build();
    }

    /**
     * Begins the run, unless it has begun: looks for an earlier commit, and reads the key's fence position, which every
     * commit attempt then carries (R10). Returns the failure of that lookup, or a response without one.
     */
    CompletableFuture<Response> beginRun(CompositeOperation operation) {
        synchronized (this) {
            if (!outcome.isRepeatable() || initialOutcome != null) {
                return CompletableFuture.completedFuture(Response.getDefaultInstance());
            }
        }
        return operation
                .sendFirstLookup(RequestIdentity.fromFields(isIdSaved ? requestId.get() : "", idempotencyKey, "")
                        .newLookupRequest())
                .thenCompose(lookup -> fetchRunStart(operation, lookup))
                .thenApply(this::recordLookup);
    }

    /** The fence in {@code lookup} may be later than the start of this run. Returns {@code lookup}, or a failure. */
    private CompletableFuture<Response> fetchRunStart(CompositeOperation operation, Response lookup) {
        long fencePosition = lookup.getOutcome().getLogPosition();
        return fencePosition == 0 || fencePosition == origin.knownFencePosition()
                ? CompletableFuture.completedFuture(lookup)
                : operation
                        .fetchRunStart(origin, CLOCK_READ_COUNT, this::raiseRunStart)
                        .thenApply(status -> status.hasFailure() ? status : lookup);
    }

    private synchronized void raiseRunStart(RunStart start) {
        if (runStart == null || start.getShardTimeUs() > runStart.getShardTimeUs()) {
            runStart = start;
        }
    }

    /**
     * Sends {@code request} as an attempt of the job's mutation. The response's outcome class covers earlier attempts.
     *
     * @param callOrigin counts unless {@code request} has the job's key
     */
    CompletableFuture<Response> sendAttempt(
            CompositeOperation operation, Request.Builder request, RunOrigin callOrigin) {
        checkRequestId(request);
        boolean hasCallerId = !request.getRequestId().isEmpty() || outcome.mayHaveSentId();
        request.setRequestId(selectRequestId(request)).setIdempotencyKey(selectIdempotencyKey(request));
        // A new id gains its cluster id with the client's first reply.
        String uuid = request.getRequestId().isEmpty()
                ? ""
                : RequestId.parse(request.getRequestId()).uuid().toString();
        RunOutcome.Attempt attempt =
                outcome.beginAttempt(uuid, request.getCommit().hasTransaction());
        boolean hasLogPosition = addContext(request);
        RunOrigin keyOrigin =
                !idempotencyKey.isEmpty() && request.getIdempotencyKey().equals(idempotencyKey) ? origin : callOrigin;
        // After beginAttempt, so that an attempt that abortAttempts misses already counts for mayHaveEffect.
        abortReason.thenAccept(operation::abort);
        return operation
                .sendMutation(request, hasCallerId, hasLogPosition ? null : keyOrigin)
                .thenApply(response -> recordAttempt(attempt, response));
    }

    /** Ends the pending attempts, and fails later ones unsent. */
    void abortAttempts(String reason) {
        abortReason.complete(reason);
    }

    /** A commit under another id would escape a resolve of the saved one. Only a refusal can have made that unusable. */
    void checkRequestId(Request.Builder request) {
        checkArgument(
                !isIdSaved
                        || request.getRequestId().isEmpty()
                        || RequestId.isSameId(request.getRequestId(), requestId.get())
                        || outcome.hasRefusal(),
                "The commit has request id %s; expected none, or the one with which its job or transaction began",
                request.getRequestId());
    }

    /** Returns the request id of the attempt {@code request}: its own, the job's, or empty. */
    String selectRequestId(Request.Builder request) {
        return request.getRequestId().isEmpty() ? requestId.get() : request.getRequestId();
    }

    /** A commit under another key would escape a resolve of the job's key. */
    String selectIdempotencyKey(Request.Builder request) {
        checkArgument(
                idempotencyKey.isEmpty()
                        || request.getIdempotencyKey().isEmpty()
                        || request.getIdempotencyKey().equals(idempotencyKey),
                "The commit has idempotency key '%s'; expected none, or '%s', with which its job or transaction began",
                request.getIdempotencyKey(),
                idempotencyKey);
        return request.getIdempotencyKey().isEmpty() ? idempotencyKey : request.getIdempotencyKey();
    }

    /**
     * Returns what the failure of a step other than the mutation means for the job: a plain error once all other runs
     * are fenced, {@code ALREADY_COMMITTED}, or an uncertain outcome. Any other {@code response} is returned as it is.
     *
     * @param exemptOwner the transaction owner that may still commit the job after the error, or empty
     */
    CompletableFuture<Response> resolveFailure(CompositeOperation operation, Response response, String exemptOwner) {
        Optional<Resolve> resolve = outcome.planResolve(response, exemptOwner);
        if (resolve.isEmpty()) {
            return CompletableFuture.completedFuture(outcome.classifyStep(response, exemptOwner));
        }
        // A fenced key covers every request id, and leaves a saved one usable for a corrected run.
        Request.Builder request = RequestIdentity.fromFields(
                        idempotencyKey.isEmpty() ? requestId.get() : "", idempotencyKey, "")
                .newResolveRequest()
                .mergeResolve(resolve.get());
        addPosition(request);
        return operation
                .sendMutation(request)
                .thenApply(resolution -> outcome.recordResolution(response.getFailure(), resolution));
    }

    /** Returns whether a resolve would cancel a saved request id that this run has not used. */
    boolean hasUnusedSavedId() {
        return isIdSaved && idempotencyKey.isEmpty() && outcome.isUnused();
    }

    /** Like {@link #resolveFailure}, but only looks for the job's commit, so that the request id stays usable. */
    CompletableFuture<Response> lookUpFailure(CompositeOperation operation, Response response) {
        return operation
                .sendRead(getIdentity("").newLookupRequest())
                .thenApply(lookup -> outcome.recordFailureLookup(response.getFailure(), lookup));
    }

    private synchronized void addPosition(Request.Builder request) {
        request.setLogPosition(initialOutcome == null ? 0 : initialOutcome.getLogPosition());
        if (runStart != null) {
            request.setRunStart(runStart);
        }
    }

    /** Returns whether {@code request} got a log position. */
    private synchronized boolean addContext(Request.Builder request) {
        if (!context.equals(JobContext.getDefaultInstance())) {
            request.setJob(context);
        }
        if (initialOutcome == null || !request.getIdempotencyKey().equals(idempotencyKey) || idempotencyKey.isEmpty()) {
            return false;
        }
        addPosition(request);
        return true;
    }

    private synchronized Response recordLookup(Response response) {
        if (response.hasOutcome()) {
            initialOutcome = response.getOutcome();
            outcome.recordLookup(response);
        }
        return response;
    }

    private synchronized Response recordAttempt(RunOutcome.Attempt attempt, Response response) {
        if (Failures.isUnrecordedConflict(response.getFailure()) && initialOutcome == null && outcome.isRepeatable()) {
            // No fence up to this attempt's position has superseded the run.
            initialOutcome = OutcomeReport.newBuilder()
                    .setLogPosition(response.getFailure().getLogPosition())
                    .build();
        }
        return outcome.recordAttempt(attempt, response);
    }
}
