package io.varve.simulator;

import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Executes each request at a random point inside its latency window, and replies at the window's end. */
final class RequestScheduler {
    private static final int MAX_PENDING_REQUESTS = 1_000_000;

    /** Delivers the response to one request. */
    interface Responder {
        void sendResponse(Response response, Runnable onWritten);
    }

    private final ObjectTable table;
    private final FaultInjector faultInjector;
    private final CounterRecorder counters;
    private final Set<String> conditionalWritePaths = ConcurrentHashMap.newKeySet();
    /** A request outlives its connection, so the connection count does not bound the timer queues. */
    private final Semaphore pendingPermits = new Semaphore(MAX_PENDING_REQUESTS);

    RequestScheduler(ObjectTable table, FaultInjector faultInjector, CounterRecorder counters) {
        this.table = table;
        this.faultInjector = faultInjector;
        this.counters = counters;
    }

    Imperfections getImperfections() {
        return faultInjector.getImperfections();
    }

    /**
     * Takes ownership of a completely received request. Its window starts at {@code startNanos}, when its headers
     * arrived, because the profiles already include the transfer time of the body.
     */
    void scheduleRequest(
            S3Request request, String caller, long startNanos, ScheduledExecutorService timer, Responder responder) {
        if (!pendingPermits.tryAcquire()) {
            request.releaseBody();
            throw new S3Exception(
                    503, "SlowDown", "The limit of " + MAX_PENDING_REQUESTS + " pending requests is reached");
        }
        new Exchange(request, caller, startNanos, timer, responder).startWindow();
    }

    private final class Exchange {
        private final S3Request request;
        private final FaultPlan plan;
        private final long startNanos;
        private final long receivedNanos = System.nanoTime();
        private final ScheduledExecutorService timer;
        private final Responder responder;
        private @Nullable String claimedPath;

        Exchange(
                S3Request request,
                String caller,
                long startNanos,
                ScheduledExecutorService timer,
                Responder responder) {
            this.request = request;
            this.plan = faultInjector.planRequest(request, caller, receivedNanos);
            this.startNanos = startNanos;
            this.timer = timer;
            this.responder = responder;
        }

        void startWindow() {
            long minimumLatencyNanos = plan.getLatencyNanos(request.getMinimumWorkload());
            if (plan.hasFault(FaultKind.APPLIED_LATE)) {
                scheduleReply(Response.createDisconnect(), 0);
                runAfter(minimumLatencyNanos + plan.getExclusiveDelayNanos(), this::executeRequest);
                return;
            }
            Response rejection = plan.getRejection();
            if (rejection == null && !tryClaimPath()) {
                rejection = S3Error.CONFLICT.toResponse();
            }
            if (rejection != null) {
                releaseRequest();
                scheduleReply(rejection, plan.getExclusiveDelayNanos());
                return;
            }
            runAfter(
                    plan.sampleEffectNanos(request.operation(), minimumLatencyNanos),
                    () -> executeRequest()
                            .thenAccept(response ->
                                    scheduleReply(plan.alterResponse(response), plan.getExclusiveDelayNanos())));
        }

        /** Returns false if OVERLAP_CONFLICT applies and another conditional write holds the key. */
        private boolean tryClaimPath() {
            if (plan.hasFault(FaultKind.OVERLAP_CONFLICT) && request instanceof PutRequest put) {
                if (!conditionalWritePaths.add(put.getPath())) {
                    return false;
                }
                claimedPath = put.getPath();
            }
            return true;
        }

        private CompletableFuture<Response> executeRequest() {
            return table.executeRequest(request, plan).handle((response, failure) -> {
                releaseRequest();
                return failure == null ? response : S3Error.fromFailure(failure).toResponse();
            });
        }

        private void releaseRequest() {
            request.releaseBody();
            pendingPermits.release();
        }

        private void scheduleReply(Response response, long extraDelayNanos) {
            Workload workload = Objects.requireNonNullElseGet(response.getWorkload(), request::getMinimumWorkload);
            long latencyNanos =
                    extraDelayNanos + (plan.hasFault(FaultKind.OUTAGE) ? 0 : plan.getLatencyNanos(workload));
            long dueNanos = startNanos + Math.max(latencyNanos, receivedNanos - startNanos);
            counters.recordRequest(request, workload.byteCount(), response.getStatus());
            runAfter(latencyNanos, () -> {
                if (claimedPath != null) {
                    conditionalWritePaths.remove(claimedPath);
                }
                responder.sendResponse(response, () -> counters.recordOverhead(System.nanoTime() - dueNanos));
            });
        }

        private void runAfter(long nanosSinceStart, Runnable action) {
            long delayNanos = nanosSinceStart - (System.nanoTime() - startNanos);
            if (delayNanos <= 0) {
                action.run();
            } else {
                timer.schedule(action, delayNanos, TimeUnit.NANOSECONDS);
            }
        }
    }

    /** Counts a request that was refused before it could be scheduled. */
    void recordRefusal(int status) {
        counters.recordStatus(status);
    }
}
