package io.varve.server;

import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.client.VarveException;
import io.varve.client.internal.outcome.OutcomeClassifier;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.QueuedWork;
import io.varve.engine.flow.RequestMemory;
import io.varve.engine.flow.ShedException;
import io.varve.engine.flow.TenantTask;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The client with which one run of a blocking {@link TenantTask} calls its own node. It shares no state with other tasks, and its calls end
 * at the task's deadline, or as soon as one finds no memory or no store. The task then releases its memory, and its caller can try another node.
 */
final class TaskClient {
    /** The current page of a listing and the next one, each of 1 MiB and up to 1,000 objects. */
    static final long PAGE_BYTES = 3 << 20;

    private final RequestHandler node;
    private final TenantTask task;
    private final VarveClient client;

    // Unlike the client's own messages, these have the code by which StoreDetails recognizes a store's error.
    private volatile @Nullable Response lastFailure;
    private volatile boolean isAborted;

    private TaskClient(RequestHandler node, Environment environment, TenantTask task) {
        this.node = node;
        this.task = task;
        client = VarveClient.builder()
                .handler(this::sendRequest)
                .environment(environment)
                // The task's own timer ends each call first.
                .timeout(Duration.ofNanos(Math.max(0, task.getRemainingNanos())).plusMinutes(1))
                .maxPendingBytes(WorkMeter.getMaxBytes() / 4)
                .build();
    }

    /**
     * Applies {@code work} to {@code database}, on the thread of {@code task}. {@code work} must reserve the blocks that it reads and writes. Throws {@link ShedException} if the calls were ended.
     */
    static <T> T runWork(
            RequestHandler node,
            Environment environment,
            TenantTask task,
            String database,
            Function<Database, T> work) {
        WorkMeter.reserveBytes(PAGE_BYTES);
        TaskClient calls = new TaskClient(node, environment, task);
        Cancellable timer = environment.newEventLoop().schedule(task.getRemainingNanos(), calls::abortCalls);
        try {
            return work.apply(calls.client.getDatabase(database));
        } catch (VarveException e) {
            throw calls.replaceException(e);
        } finally {
            timer.cancel();
            calls.client.close();
        }
    }

    private RuntimeException replaceException(VarveException exception) {
        Response failure = lastFailure;
        if (!isAborted) {
            return exception;
        }
        return new ShedException(
                failure == null
                                || !OutcomeClassifier.isTransient(
                                        failure.getFailure().getCode())
                        ? QueuedWork.DEADLINE_RESPONSE
                        : Failures.newResponse(failure.getFailure()));
    }

    private CompletableFuture<Response> sendRequest(Request request) {
        return node.handle(RequestMemory.markReserved(Requests.limitTimeout(request, task.getRemainingNanos())))
                .thenApply(response -> {
                    if (response.hasFailure() && !isAborted) {
                        lastFailure = response;
                    }
                    if (MemoryPool.isExhausted(response) || Failures.hasCode(response, FailureCode.STORE_UNAVAILABLE)) {
                        abortCalls();
                    }
                    return response;
                });
    }

    private void abortCalls() {
        isAborted = true;
        client.close();
    }
}
