package io.varve.client;

import io.varve.protocol.Failures;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetOutcome;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What is known about the key or request id under which a transaction will commit. Thread-safe. */
final class Job {
    private final @Nullable RequestIdentity identity;
    private volatile @Nullable CommitReceipt existingCommit;

    Job(@Nullable RequestIdentity identity) {
        this.identity = identity;
    }

    Optional<CommitReceipt> getExistingCommit() {
        return Optional.ofNullable(existingCommit);
    }

    /** Looks for an earlier commit. A failed lookup costs only uploads, because the commit checks again. */
    CompletableFuture<Void> lookUpCommit(CompositeOperation operation) {
        return identity == null
                ? CompletableFuture.completedFuture(null)
                : operation
                        .sendRead(identity.copyTo(Request.newBuilder()).setGetOutcome(GetOutcome.getDefaultInstance()))
                        .thenAccept(this::recordOutcome);
    }

    /**
     * Rule R11 for a step before the commit: a plain error must also hold for other workers' runs of the job. Returns
     * {@code response} as a plain error once they are fenced, {@code ALREADY_COMMITTED}, or an uncertain outcome.
     */
    CompletableFuture<Response> resolveFailure(CompositeOperation operation, Response response) {
        if (identity == null || !response.hasFailure() || response.getFailure().hasExistingCommit()) {
            return CompletableFuture.completedFuture(response);
        }
        Failure failure = response.getFailure();
        return operation
                .sendMutation(identity.copyTo(Request.newBuilder()).setResolve(Resolve.getDefaultInstance()))
                .thenApply(resolution -> Failures.newResponse(describeResolution(failure, resolution)));
    }

    private Failure.Builder describeResolution(Failure failure, Response resolution) {
        recordOutcome(resolution);
        CommitReceipt receipt = existingCommit;
        if (receipt != null) {
            return Failures.newFailure(
                            FailureCode.ALREADY_COMMITTED,
                            failure.getMessage() + "; the " + identity + " was committed as version "
                                    + receipt.getVersion())
                    .setExistingCommit(receipt);
        }
        return resolution.hasFailure()
                ? failure.toBuilder()
                        .setOutcomeClass(OutcomeClass.UNCERTAIN)
                        .setMessage(failure.getMessage() + "; resolving the commit then failed: "
                                + resolution.getFailure().getMessage())
                : failure.toBuilder().setOutcomeClass(OutcomeClass.REFUSED);
    }

    private void recordOutcome(Response response) {
        Response recorded = response.getOutcome().getResponse();
        if (recorded.hasReceipt()) {
            existingCommit = recorded.getReceipt();
        }
    }
}
