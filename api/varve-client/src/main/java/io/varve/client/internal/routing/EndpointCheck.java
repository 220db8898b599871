package io.varve.client.internal.routing;

import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NodeIdentity;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * R17: before the first mutation of a client without a declared cluster id, asks its endpoints and its read fallback for their
 * clusters. If they differ, the first answer chose between them by chance. Thread-safe.
 */
public final class EndpointCheck {
    /** An endpoint that takes longer counts as down, which must not stop the client. */
    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final Request PROBE = Requests.newProbe(List.of()).toBuilder()
            .setReceiver(NodeIdentity.getDefaultInstance())
            .build();

    private final ClusterBinding binding;
    private final ShardMap shardMap;
    private final Transport transport;
    private final @Nullable ReadFallback readFallback;
    private final EventLoop eventLoop;
    private volatile boolean hasPassed;
    private @Nullable CompletableFuture<Response> pendingCheck;

    EndpointCheck(
            ClusterBinding binding,
            ShardMap shardMap,
            Transport transport,
            @Nullable ReadFallback readFallback,
            EventLoop eventLoop) {
        this.binding = binding;
        this.shardMap = shardMap;
        this.transport = transport;
        this.readFallback = readFallback;
        this.eventLoop = eventLoop;
        hasPassed = binding.isDeclared() || (shardMap.getNodes().size() == 1 && readFallback == null);
    }

    /** Returns whether mutations may be sent. Once true, it stays so. */
    public boolean hasPassed() {
        return hasPassed;
    }

    /** Returns a {@code WRONG_CLUSTER} failure, or a response without a result. Concurrent calls share their probes. */
    public CompletableFuture<Response> verifyEndpoints() {
        CompletableFuture<Response> check = new CompletableFuture<>();
        synchronized (this) {
            if (pendingCheck != null && !pendingCheck.isDone()) {
                return pendingCheck;
            }
            pendingCheck = check;
        }
        List<String> names = new ArrayList<>();
        List<CompletableFuture<Response>> probes = new ArrayList<>();
        for (String endpoint : shardMap.listUnconfirmedEndpoints()) {
            names.add(endpoint);
            probes.add(sendProbe(probe -> transport.send(endpoint, probe, PROBE_TIMEOUT_NANOS)));
        }
        if (readFallback != null) {
            names.add("the read fallback");
            probes.add(sendProbe(readFallback::sendRead));
        }
        Futures.collectResults(probes).thenAccept(answers -> check.complete(compareAnswers(names, answers)));
        return check;
    }

    /** Returns an empty response if {@code receiver} throws, fails or times out. */
    private CompletableFuture<Response> sendProbe(RequestHandler receiver) {
        CompletableFuture<Response> result = CompletableFuture.completedFuture(PROBE)
                .thenCompose(receiver::handle)
                .exceptionally(error -> Response.getDefaultInstance());
        Cancellable timer =
                eventLoop.schedule(PROBE_TIMEOUT_NANOS, () -> result.complete(Response.getDefaultInstance()));
        return result.whenComplete((response, error) -> timer.cancel());
    }

    private Response compareAnswers(List<String> names, List<Response> answers) {
        String expectedId = binding.getReceiver().getClusterId();
        for (int index = 0; index < answers.size(); index++) {
            String clusterId = answers.get(index).getResponder().getClusterId();
            if (expectedId.isEmpty()) {
                expectedId = clusterId;
            } else if (!clusterId.isEmpty() && !clusterId.equals(expectedId)) {
                return Failures.newResponse(
                        FailureCode.WRONG_CLUSTER,
                        "The endpoints belong to different clusters: one answers for " + expectedId + ", and "
                                + names.get(index) + " for " + clusterId
                                + ". Correct them, or name the cluster: varve://CLUSTER_ID@HOST:PORT,...");
            }
        }
        // Until the client is bound, an endpoint that was down can still answer first.
        hasPassed = binding.hasAnswer();
        return Response.getDefaultInstance();
    }
}
