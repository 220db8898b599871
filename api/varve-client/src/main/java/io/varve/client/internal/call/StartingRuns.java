package io.varve.client.internal.call;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.client.internal.outcome.OutcomeClassifier;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Orders the keyed runs of one client and the fences that it causes or learns of, without a clock (R10). Thread-safe.
 */
public final class StartingRuns {
    private static final int MAX_KNOWN_FENCE_COUNT = 10_000;

    private record JobName(String database, String idempotencyKey) {}

    private final Map<JobName, Long> knownFences = CacheBuilder.newBuilder()
            .maximumSize(MAX_KNOWN_FENCE_COUNT)
            .<JobName, Long>build()
            .asMap();

    @GuardedBy("this")
    private final SetMultimap<JobName, CompletableFuture<Response>> positionReads = LinkedHashMultimap.create();

    /** Returns the response of {@code positionRead}, or {@code SUPERSEDED} if {@link #supersedeRuns} comes first. */
    public CompletableFuture<Response> awaitPosition(
            String database, String idempotencyKey, CompletableFuture<Response> positionRead) {
        JobName name = new JobName(database, idempotencyKey);
        CompletableFuture<Response> result = new CompletableFuture<>();
        synchronized (this) {
            positionReads.put(name, result);
        }
        Futures.propagateResult(positionRead, result);
        return result.whenComplete((response, error) -> removeRead(name, result));
    }

    /** Call it before a resolve of {@code idempotencyKey} is sent. */
    public void supersedeRuns(String database, String idempotencyKey) {
        Set<CompletableFuture<Response>> reads;
        synchronized (this) {
            reads = positionReads.removeAll(new JobName(database, idempotencyKey));
        }
        String message = "Idempotency key '" + idempotencyKey
                + "' was resolved while this run waited for the cluster. This run has no effect. Run the job again";
        reads.forEach(read -> read.complete(OutcomeClassifier.reportSuperseded(
                Failures.newFailure(FailureCode.SUPERSEDED, message).build())));
    }

    /** Remembers the fence that {@code response} reports for the key of {@code request}, if there is one. */
    void recordFence(Request request, Response response) {
        long position = Math.max(
                response.getFailure().getLogPosition(), response.getOutcome().getLogPosition());
        if (position > 0 && !request.getIdempotencyKey().isEmpty()) {
            knownFences.merge(new JobName(request.getDatabase(), request.getIdempotencyKey()), position, Math::max);
        }
    }

    /** Returns the position of the last recorded fence, or zero. */
    long getKnownFence(String database, String idempotencyKey) {
        return knownFences.getOrDefault(new JobName(database, idempotencyKey), 0L);
    }

    private synchronized void removeRead(JobName name, CompletableFuture<Response> read) {
        positionReads.remove(name, read);
    }
}
