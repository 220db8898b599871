package io.varve.client;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.varve.client.internal.call.RunOrigin;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.TagIds;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a mutation that needs other steps first, such as reads, parsing or staging. A failure of such a step proves
 * nothing about an earlier run with the same key or request id. So {@link #runSteps} throws a plain error only once it
 * holds for the whole job (R11), and a {@link Database#resolve} of the job's identity stops a run that has begun.
 *
 * <pre>{@code
 * Job job = database.newJob("clear-2027-01-08", null);
 * job.runOnce(List.of("clear", "events"), () -> {
 *     CommitBuilder commit = job.getDatabase().newCommit();
 *     database.getSnapshot().listBlocks("events").forEach(block -> commit.removeBlock("events", block.getId()));
 *     return commit.commit();
 * });
 * }</pre>
 *
 * <p>A job applies at most one mutation. One thread runs its steps, and any thread may call its getters.
 */
public final class Job {
    /** Steps of a job, which send its mutation through {@link Job#getDatabase}. */
    @FunctionalInterface
    public interface Steps<T, E extends Exception> {
        T run() throws E;
    }

    private final JobState state;
    private final Database database;

    Job(
            Dispatcher dispatcher,
            String databaseName,
            @Nullable String idempotencyKey,
            @Nullable RequestId savedId,
            RunOrigin origin) {
        if (idempotencyKey != null) {
            RequestValidator.validateName("Idempotency key", idempotencyKey);
        }
        // A new id is issued at its first use, so that a long run does not outlast the ledger retention.
        Supplier<RequestId> newId =
                Suppliers.memoize(() -> dispatcher.operations().generateRequestId(idempotencyKey != null));
        state = new JobState(
                Objects.toString(idempotencyKey, ""),
                savedId == null
                        ? () -> dispatcher
                                .operations()
                                .addClusterId(newId.get())
                                .toString()
                        : savedId::toString,
                savedId != null,
                origin);
        database = new Database(dispatcher, databaseName, this);
    }

    /** Returns a handle whose commit, restore, tag change, expiry or transaction is this job's mutation. */
    public Database getDatabase() {
        return database;
    }

    /** Returns the identity of every attempt of this run. It has a new request id if the caller saved none. */
    public RequestIdentity getIdentity() {
        return state.getIdentity("");
    }

    /** Returns whether the job has a key or a saved request id, so that running it again is safe. */
    public boolean isRepeatable() {
        return state.getOutcome().isRepeatable();
    }

    /** Returns false only with proof that the job has had no effect, and that nothing sent so far will have one. */
    public boolean mayHaveEffect() {
        return state.getOutcome().mayHaveEffect();
    }

    /** Returns the result of the job's mutation, once this run has applied or found it. */
    public Optional<CommitResult> getCommit() {
        return state.getOutcome().getCommit().map(CommitResult::fromResponse);
    }

    /** Returns the values that the run that committed gave to {@link #setResult}. */
    public List<Long> getResult() {
        return state.getOutcome()
                .getCommit()
                .map(commit -> commit.getReceipt().getJob().getResultList())
                .orElse(List.of());
    }

    /** Returns the {@link TagInfo#id} of the tag that the job created. Call it only for such a job, once it has its commit. */
    public long getTagId() {
        return TagIds.convertStoredId(
                state.getOutcome().getCommit().orElseThrow().getReceipt().getTagId());
    }

    /** Makes a later run with equal {@code arguments} return this run's result, even if it computes another mutation. */
    public void setArguments(List<String> arguments) {
        ByteString digest = computeDigest(arguments);
        state.updateContext(context -> context.getSummaryBuilder().setArgumentsDigest(digest));
    }

    /**
     * Begins the run, and returns the job's commit if that had equal {@code inputs}. Call it before the steps of a job whose
     * arguments also depend on the database, such as rows that are converted to a table's types. A run is then a replay if
     * either its inputs or its arguments are equal.
     */
    public Optional<CommitResult> findReplay(List<String> inputs) {
        ByteString digest = computeDigest(inputs);
        state.updateContext(context -> context.getSummaryBuilder().setInputsDigest(digest));
        return beginRun()
                .filter(commit -> !state.isDatabaseDropped()
                        && state.getOutcome()
                                .getCommit()
                                .orElseThrow()
                                .getReceipt()
                                .getJob()
                                .getInputsDigest()
                                .equals(digest));
    }

    /** Stores up to 8 {@code values}, such as a row count, with the next commit attempt of a job that has arguments. */
    public void setResult(List<Long> values) {
        state.updateContext(context -> context.getSummaryBuilder().clearResult().addAllResult(values));
    }

    /**
     * Lets the steps catch a {@link VersionConflictException} or a missing block, and commit again under the same
     * identity. The job needs arguments, because a delayed copy of the first attempt may still commit it.
     */
    public void enableConflictRetries() {
        checkState(hasArguments(state), "The job has no arguments; call setArguments or runOnce first");
        state.updateContext(context -> context.setRetriesConflicts(true));
    }

    /** Creates the job's database. See {@link VarveClient#createDatabase}. */
    public CommitResult createDatabase() {
        return VarveClient.startCreate(database, "").awaitResult();
    }

    /** Creates the branch to whose handle the job belongs. See {@link Database#createBranch}. */
    public CommitResult createBranch(BranchOptions options) {
        return options.startCreate(database).awaitResult();
    }

    /** Drops the job's database. See {@link VarveClient#dropDatabase} and {@link VarveClient#forceDropDatabase}. */
    public CommitResult dropDatabase(boolean isForced) {
        return VarveClient.startDrop(database, "", VarveClient.newDrop(isForced))
                .awaitResult();
    }

    /** Drops the job's database. See {@link VarveClient#dropDatabase(String, long)}. */
    public CommitResult dropDatabase(boolean isForced, long observedVersion) {
        return VarveClient.startDrop(database, "", VarveClient.newDrop(isForced, observedVersion))
                .awaitResult();
    }

    /** Drops the job's database, or throws {@link VersionConflictException} if it has a version that {@code estimate} did not count. */
    public CommitResult dropDatabase(boolean isForced, ReleaseEstimate estimate) {
        DropDatabase.Builder drop = VarveClient.newDrop(isForced)
                .setMaxHorizon(estimate.horizon())
                .setObservedImportId(estimate.importId());
        estimate.observedVersion().ifPresent(drop::setObservedVersion);
        return VarveClient.startDrop(database, "", drop).awaitResult();
    }

    /**
     * Ends the pending attempts of the job's mutation, and fails later ones unsent, with the message {@code reason}. If
     * {@link #mayHaveEffect} is false afterwards, this run never has an effect. Any thread may call this.
     */
    public void abortAttempts(String reason) {
        state.abortAttempts(reason);
    }

    /**
     * Returns the commit that already holds the job's key or request id. Only the first call looks it up, and none does for
     * a job that is not repeatable.
     */
    public Optional<CommitResult> beginRun() {
        return runSteps(() -> {
            try {
                return CompositeOperation.startCall(
                                database, this::getIdentity, state::beginRun, response -> getCommit())
                        .awaitResult();
            } catch (UnavailableException e) {
                // A resolve would only wait for the same timeout again.
                throw newUncertainException(e);
            }
        });
    }

    /**
     * Runs {@code steps}, unless the job has committed with equal {@code arguments}. If they send no mutation, a repeatable
     * job is recorded as committed without a new version, so that a later run changes nothing either. In a nested call,
     * the outer call's arguments count.
     *
     * @return the job's commit, or empty if the job is not repeatable and the steps sent no mutation
     */
    public <E extends Exception> Optional<CommitResult> runOnce(List<String> arguments, Steps<?, E> steps) throws E {
        if (!hasArguments(getUnappliedState())) {
            setArguments(arguments);
        }
        if (beginRun().isPresent() && isReplay()) {
            return getCommit();
        }
        return runSteps(() -> {
            Object unused = steps.run();
            if (mayHaveEffect() && !state.getOutcome().hasSuccessfulAttempt()) {
                setResult(List.of());
                database.newCommit().commit();
            }
            return getCommit();
        });
    }

    /**
     * Runs {@code steps}. If they fail, it resolves the job where that is needed, and then throws their exception if the job
     * had no effect. An {@link IllegalArgumentException}, but no subclass of it, leaves an unused saved request id usable,
     * and so is the cause of an uncertain outcome with the code {@code INVALID_ARGUMENT}.
     *
     * @throws AlreadyCommittedException if they fail and the job has committed
     * @throws SupersededException if the job's key was fenced after this run began, and the run had no effect
     * @throws UncertainOutcomeException if they fail and the job may have taken effect. It names {@link #getIdentity}
     */
    public <T, E extends Exception> T runSteps(Steps<T, E> steps) throws E {
        try {
            return steps.run();
        } catch (Exception e) {
            Optional<VarveException> outcome = describeOutcome(e, startResolution(e));
            if (outcome.isPresent()) {
                throw outcome.get();
            }
            throw e;
        }
    }

    /**
     * Like {@link #runSteps}, for {@code steps} that return a future. Cancelling the result stops the job's attempts, and
     * completes it with the outcome that is known then.
     */
    public <T> CompletableFuture<T> runStepsAsync(Supplier<CompletableFuture<T>> steps) {
        CompletableFuture<T> result = new JobFuture<>();
        CompletableFuture.completedFuture(steps).thenCompose(Supplier::get).whenComplete((value, failure) -> {
            if (failure == null) {
                result.complete(value);
            } else if (Futures.unwrapCause(failure) instanceof Exception error && !result.isDone()) {
                Call<Response> resolution = startResolution(error);
                (resolution == null ? CompletableFuture.allOf() : resolution.toFuture())
                        .whenComplete(
                                (response, ignored) -> result.completeExceptionally(describeOutcome(error, resolution)
                                        .map(Exception.class::cast)
                                        .orElse(error)));
            } else {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }

    /** Returns the identity of {@code attempt}. The job's id may have gained its cluster id since the attempt was built. */
    RequestIdentity getAttemptIdentity(Request.Builder attempt) {
        String jobId = Objects.toString(getIdentity().requestId(), "");
        return RequestIdentity.fromRequest(
                RequestId.isSameId(attempt.getRequestId(), jobId)
                        ? attempt.clone().setRequestId(jobId).build()
                        : attempt.build());
    }

    /** Returns the state for a new attempt. After a success, that would only be a replay of the first mutation. */
    JobState getUnappliedState() {
        checkState(
                !state.getOutcome().hasSuccessfulAttempt(),
                "The %s has applied its mutation; call newJob for another",
                getIdentity());
        return state;
    }

    private static boolean hasArguments(JobState state) {
        return !state.getContext().getSummary().getArgumentsDigest().isEmpty();
    }

    private static ByteString computeDigest(List<String> values) {
        Hasher hasher = Hashing.sha256().newHasher();
        values.forEach(value -> hasher.putInt(value.length()).putUnencodedChars(value));
        return ByteString.copyFrom(hasher.hash().asBytes(), 0, BlockCodec.HASH_BYTES);
    }

    /** A commit without arguments is not a replay yet, because only the leader can compare its content. */
    private boolean isReplay() {
        CommitReceipt receipt = state.getOutcome().getCommit().orElseThrow().getReceipt();
        if (!receipt.hasJob()) {
            return false;
        }
        if (!state.isDatabaseDropped()
                && receipt.getJob()
                        .getArgumentsDigest()
                        .equals(state.getContext().getSummary().getArgumentsDigest())) {
            return true;
        }
        String key = getIdentity().idempotencyKey();
        String message = "%s was committed as version %d %s"
                .formatted(
                        key == null ? "Request id " + getIdentity().requestId() : "Idempotency key '" + key + "'",
                        receipt.getVersion(),
                        state.isDatabaseDropped() ? "before the database was dropped" : "with other arguments");
        FailureCode code = key == null ? FailureCode.REQUEST_ID_REUSED : FailureCode.ALREADY_COMMITTED;
        throw Exceptions.forMutation(
                database.getName(),
                this::getIdentity,
                Failures.newFailure(code, message).setExistingCommit(receipt).build());
    }

    /** Returns null if no resolve is needed to know what the {@code error} of a step means for the job. */
    private @Nullable Call<Response> startResolution(Exception error) {
        boolean statesOutcome = error instanceof AlreadyCommittedException
                || error instanceof RequestIdReusedException
                || error instanceof UncertainOutcomeException
                || (error instanceof SupersededException && !state.getOutcome().mayHaveOwnEffect());
        if (statesOutcome || !mayHaveEffect()) {
            return null;
        }
        boolean isUsageError = error.getClass() == IllegalArgumentException.class && state.hasUnusedSavedId();
        Response failure = Failures.newResponse(describeError(error, ""));
        return CompositeOperation.startCall(
                database,
                this::getIdentity,
                operation -> isUsageError
                        ? state.lookUpFailure(operation, failure)
                        : state.resolveFailure(operation, failure, ""),
                response -> response);
    }

    /** Waits for {@code resolution}. Returns the exception that states the outcome, or empty if {@code error} does. */
    private Optional<VarveException> describeOutcome(Exception error, @Nullable Call<Response> resolution) {
        if (resolution == null) {
            // A step such as the begin of a transaction can be uncertain although the job is not.
            return error instanceof UncertainOutcomeException && !mayHaveEffect()
                    ? Optional.of(addCause(
                            RejectedException.fromFailure(describeError(error, "Nothing was committed: ")), error))
                    : Optional.empty();
        }
        try {
            resolution.awaitResult();
            return Optional.empty();
        } catch (VarveException outcome) {
            return outcome instanceof RejectedException ? Optional.empty() : Optional.of(addCause(outcome, error));
        }
    }

    private VarveException newUncertainException(Exception cause) {
        return addCause(
                new UncertainOutcomeException(database.getName(), getIdentity(), describeError(cause, "")), cause);
    }

    /** The outcome class is {@code UNCERTAIN}. */
    private static Failure describeError(Exception error, String messagePrefix) {
        return Failure.newBuilder()
                .setCode(
                        error instanceof VarveException failure && failure.getCode() != FailureCode.UNRECOGNIZED
                                ? failure.getCode()
                                : FailureCode.INTERNAL)
                .setMessage(messagePrefix + Objects.requireNonNullElseGet(error.getMessage(), error::toString))
                .build();
    }

    private static VarveException addCause(VarveException exception, Exception cause) {
        exception.initCause(cause);
        return exception;
    }

    private final class JobFuture<T> extends CompletableFuture<T> {
        /** A CancellationException would hide whether the job took effect (R11). */
        @Override
        public boolean cancel(boolean mayInterruptIfRunning) {
            Failure failure = Failures.newFailure(FailureCode.ABORTED, "The call was cancelled")
                    .build();
            state.abortAttempts(failure.getMessage());
            completeExceptionally(Exceptions.forMutation(
                    database.getName(),
                    Job.this::getIdentity,
                    state.getOutcome().classifyEnd(failure)));
            return false;
        }
    }
}
