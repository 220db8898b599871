package io.varve.server.routing;

import io.varve.engine.flow.AdmissionQueue;
import io.varve.engine.flow.QueuedWork;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the block bytes of the mutations in progress while this node's link is saturated. Thread-safe.
 *
 * <p>The other queues shed only a database with a backlog of its own, which none of thousands has. All their writes would then
 * share the link, until TCP starved some of them into timeouts and uncertain outcomes. Here the excess waits before any work
 * has begun, databases take turns, and a request that has waited for a second is shed (R11). Those sheds open the clients' windows,
 * so the rest of the excess stays unsent.
 */
public final class LinkGate {
    /** A smaller request costs the link less than its shed and its re-send would. */
    private static final int MIN_BLOCK_BYTES = 16 << 10;

    private static final Response SHED_RESPONSE = Failures.newOverloadResponse("The node's network link is saturated");

    private final AdmissionQueue queue;
    private volatile long limitBytes = Long.MAX_VALUE;

    // Guarded by this.
    private long activeBytes;
    private @Nullable CompletableFuture<Void> blocker;

    public LinkGate(Environment environment) {
        queue = new AdmissionQueue(environment, environment.newEventLoop(), 1);
    }

    /** {@link Long#MAX_VALUE} opens the gate. */
    public void setLimit(long byteCount) {
        limitBytes = byteCount;
        addActiveBytes(0);
    }

    long getLimit() {
        return limitBytes;
    }

    /** Starts {@code execution} when {@code request} has its turn, or never if it is shed. */
    CompletableFuture<Response> admitRequest(Request request, Supplier<CompletableFuture<Response>> execution) {
        long blockBytes = limitBytes == Long.MAX_VALUE ? 0 : Requests.countBlockBytes(request);
        if (blockBytes < MIN_BLOCK_BYTES || !Requests.isSheddable(request)) {
            return execution.get();
        }
        CompletableFuture<Response> result = new CompletableFuture<>();
        QueuedWork work = new QueuedWork(queue, Requests.getOwner(request), AdmissionQueue.MAX_WAIT_NANOS) {
            @Override
            protected Lane getLane() {
                return Lane.BULK;
            }

            @Override
            protected @Nullable CompletableFuture<?> findBlocker() {
                return getBlocker();
            }

            @Override
            protected void onDeadlineExceeded() {
                result.complete(SHED_RESPONSE);
            }
        };
        work.execute(() -> {
            work.chargeBytes(blockBytes);
            addActiveBytes(blockBytes);
            result.whenComplete((response, error) -> addActiveBytes(-blockBytes));
            Futures.propagateResult(CompletableFuture.completedFuture(execution).thenCompose(Supplier::get), result);
        });
        return result;
    }

    private synchronized @Nullable CompletableFuture<?> getBlocker() {
        return blocker;
    }

    private void addActiveBytes(long change) {
        CompletableFuture<Void> ended = null;
        synchronized (this) {
            activeBytes += change;
            if (activeBytes < limitBytes) {
                ended = blocker;
                blocker = null;
            } else if (blocker == null) {
                blocker = new CompletableFuture<>();
            }
        }
        if (ended != null) {
            ended.complete(null);
        }
    }
}
