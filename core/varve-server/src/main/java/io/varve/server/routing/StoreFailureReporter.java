package io.varve.server.routing;

import io.varve.engine.store.StoreClient;
import io.varve.engine.store.WriteFailures;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.security.StoreDetails;
import io.varve.storage.StorageException;
import io.varve.storage.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Tells callers why their mutations stall while this node's store writes keep failing. Thread-safe. */
final class StoreFailureReporter {
    private static final long MIN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long WAIT_NANOS_PER_BYTE = 1000;
    private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record PendingCall(CompletableFuture<Response> result, long deadlineNanos, boolean arrivedDuringFailure) {
        /** A call that was under way when an outage began keeps waiting, because it will probably succeed. */
        boolean isOverdue(StorageException cause, long nowNanos) {
            return nowNanos - deadlineNanos >= 0
                    && (arrivedDuringFailure || cause.getFailureReason() == WriteResult.Reason.REFUSED);
        }
    }

    private final WriteFailures writeFailures;
    private final Environment environment;
    private final EventLoop eventLoop;
    // One periodic scan costs less than a timer for each commit.
    private final Queue<PendingCall> newCalls = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isScanScheduled = new AtomicBoolean();
    // Confined to the event loop.
    private final List<PendingCall> slowCalls = new ArrayList<>();

    StoreFailureReporter(StoreClient store) {
        writeFailures = store.getWriteFailures();
        environment = store.getEnvironment();
        eventLoop = store.getEventLoop();
    }

    /**
     * Returns {@code response}, or {@code TIMEOUT} with the store's error if it takes too long. The mutation is not refused,
     * because the failure may concern other keys. It stays pending, so that answer is uncertain (R11).
     */
    CompletableFuture<Response> reportFailure(Request request, CompletableFuture<Response> response) {
        if (Requests.getKind(request) == Requests.Kind.READ) {
            return response;
        }
        CompletableFuture<Response> result = response.thenApply(this::addExplanation);
        if (!result.isDone()) {
            newCalls.add(new PendingCall(
                    result,
                    environment.nanoTime() + MIN_WAIT_NANOS + WAIT_NANOS_PER_BYTE * request.getSerializedSize(),
                    writeFailures.findCause() != null));
            scheduleScan();
        }
        return result;
    }

    /** Returns the refusal of an upload that has not begun, if no write of this node has succeeded during a lasting failure. */
    @Nullable
    Response findUploadRefusal() {
        StorageException cause = writeFailures.findCause();
        return (cause != null && writeFailures.isStalled(environment.nanoTime()))
                ? Failures.newResponse(FailureCode.STORE_UNAVAILABLE, explainFailure(cause))
                : null;
    }

    private void scheduleScan() {
        if (!isScanScheduled.get() && !isScanScheduled.getAndSet(true)) {
            eventLoop.schedule(SCAN_INTERVAL_NANOS, this::scanCalls);
        }
    }

    private void scanCalls() {
        isScanScheduled.set(false);
        for (PendingCall call = newCalls.poll(); call != null; call = newCalls.poll()) {
            slowCalls.add(call);
        }
        StorageException cause = writeFailures.findCause();
        if (cause != null) {
            Response timeout = Failures.newResponse(FailureCode.TIMEOUT, explainFailure(cause));
            long nowNanos = environment.nanoTime();
            slowCalls.stream()
                    .filter(call -> call.isOverdue(cause, nowNanos))
                    .forEach(call -> call.result().complete(timeout));
        }
        slowCalls.removeIf(call -> call.result().isDone());
        if (!slowCalls.isEmpty()) {
            scheduleScan();
        }
    }

    private Response addExplanation(Response response) {
        StorageException cause = writeFailures.findCause();
        if (cause == null
                || !(Failures.hasCode(response, FailureCode.OVERLOADED)
                        || Failures.hasCode(response, FailureCode.NOT_LEADER))) {
            return response;
        }
        // The store caused the backlog, so the reason for shedding must not blame the database.
        String reason = Failures.hasCode(response, FailureCode.OVERLOADED)
                ? ""
                : response.getFailure().getMessage() + ". ";
        Response.Builder explained = response.toBuilder();
        explained.getFailureBuilder().setMessage(reason + explainFailure(cause));
        return explained.build();
    }

    private static String explainFailure(StorageException cause) {
        return StoreDetails.WRITE_FAILURE_PREFIX + ": " + cause.getMessage();
    }
}
