package io.varve.engine.store;

import io.varve.engine.store.HedgePolicy.RequestClass;
import io.varve.protocol.runtime.Cancellable;
import io.varve.storage.RequestContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Owns the attempts of one operation, each from its submission until the adapter has ended it, which can be long after the operation.
 * Any thread may call {@link #abandonAttempts}. The other methods run on the operation's event loop.
 */
final class AttemptGroup {
    private final StoreClient client;
    private final AttemptLimiter limiter;
    private final RequestClass requestClass;

    // Guarded by this, which is never held while an adapter runs.
    private final List<Attempt> attempts = new ArrayList<>();
    private boolean isAbandoned;
    private long abandonedBytes;
    private Cancellable cancellationTimer = () -> {};

    private volatile long lastSendNanos;
    private int replacedCount;

    AttemptGroup(StoreClient client, RequestClass requestClass) {
        this.client = client;
        this.limiter = client.getAttemptLimiter();
        this.requestClass = requestClass;
    }

    /** Calls {@code request} on the event loop once the server of {@code key} has a free permit, unless the operation ends first. */
    void submitAttempt(@Nullable String key, boolean isRetry, Function<RequestContext, CompletableFuture<?>> request) {
        Attempt attempt;
        synchronized (this) {
            if (isAbandoned) {
                return;
            }
            // A repeat must not wait for the permit of the attempt that it is meant to overtake. Only large writes
            // change servers.
            boolean sharesPermit = !attempts.isEmpty() && !(requestClass.isWrite() && requestClass.isLarge());
            attempt = new Attempt(
                    sharesPermit ? null : limiter.findQueue(requestClass, key),
                    isRetry,
                    sharesPermit && !requestClass.isWrite() ? requestClass.byteCount() : 0,
                    request);
            attempts.add(attempt);
            if (attempt.queue != null && !attempt.queue.acquireOrEnqueue(isRetry, attempt)) {
                return;
            }
        }
        attempt.sendRequest();
    }

    synchronized boolean isWaitingForPermit() {
        return !attempts.isEmpty() && attempts.stream().noneMatch(attempt -> attempt.isSent);
    }

    /** Returns the number of attempts that were cancelled while the operation went on. */
    int getReplacedCount() {
        return replacedCount;
    }

    /** Returns whether an attempt has sent a part of its bytes but not all, or is marked as slow. */
    synchronized boolean isSending() {
        return attempts.stream().anyMatch(attempt -> attempt.isSlow || attempt.isTransferring());
    }

    /** A transfer that is incomplete now also needs long for its last bytes, which the socket's buffer hides. */
    synchronized void markSlowTransfers() {
        attempts.forEach(attempt -> attempt.isSlow |= attempt.isTransferring());
    }

    /** Returns whether an attempt has received bytes since the last call. If several have, it cancels all but the most advanced. */
    boolean pollReception() {
        List<Attempt> receiving = new ArrayList<>();
        synchronized (this) {
            for (Attempt attempt : attempts) {
                long transferredBytes = attempt.context.getTransferredBytes();
                if (transferredBytes > attempt.polledBytes && !attempt.context.isCancelled()) {
                    receiving.add(attempt);
                }
                attempt.polledBytes = transferredBytes;
            }
        }
        receiving.sort(Comparator.comparingLong(attempt -> -attempt.polledBytes));
        receiving.stream().skip(1).forEach(this::replaceAttempt);
        return !receiving.isEmpty();
    }

    /** Returns a condition that holds until the attempts that have begun to transfer a large body by now have ended. */
    synchronized BooleanSupplier trackTransfers() {
        List<Attempt> transfers = attempts.stream()
                .filter(attempt -> requestClass.isLarge() && attempt.context.getTransferredBytes() > 0)
                .toList();
        return () -> {
            synchronized (this) {
                return transfers.stream().anyMatch(attempts::contains);
            }
        };
    }

    /** Cancels the attempts other than the oldest. */
    void cancelRepeats() {
        listUncancelledAttempts().stream().skip(1).forEach(this::replaceAttempt);
    }

    private void replaceAttempt(Attempt attempt) {
        replacedCount++;
        attempt.context.cancel();
    }

    private synchronized List<Attempt> listUncancelledAttempts() {
        return attempts.stream()
                .filter(attempt -> !attempt.context.isCancelled())
                .toList();
    }

    /**
     * Drops the queued attempts of an operation that has ended, and counts the {@code byteCount} that the others keep in memory.
     * Cancelling costs a connection and a latency sample, so an attempt may finish unless it is large and slow, or memory is short.
     */
    void abandonAttempts(long byteCount) {
        List<AttemptGroup> excessGroups;
        synchronized (this) {
            isAbandoned = true;
            attempts.removeIf(attempt -> attempt.queue != null && attempt.queue.dropAttempt(attempt));
            if (attempts.isEmpty()) {
                return;
            }
            // A read holds the result of its operation, and a buffer of its own.
            abandonedBytes = requestClass.isWrite() ? byteCount : 2 * byteCount;
            limiter.changeSurplus(abandonedBytes);
            excessGroups = limiter.addAbandonedGroup(this, abandonedBytes);
            if (byteCount >= RequestClass.MIN_LARGE_BYTES) {
                long ageNanos = client.getEnvironment().nanoTime() - lastSendNanos;
                cancellationTimer = client.getEventLoop()
                        .schedule(
                                client.getHedgePolicy().getStallTimeoutNanos(requestClass, 1) - ageNanos,
                                this::cancelAttempts);
            }
        }
        excessGroups.forEach(AttemptGroup::cancelAttempts);
    }

    private void cancelAttempts() {
        listUncancelledAttempts().forEach(attempt -> attempt.context.cancel());
    }

    private synchronized void removeAttempt(Attempt attempt) {
        attempts.remove(attempt);
        if (isAbandoned && attempts.isEmpty()) {
            cancellationTimer.cancel();
            limiter.removeAbandonedGroup(this);
            limiter.changeSurplus(-abandonedBytes);
        }
    }

    /** Its queue runs it when it has a permit. */
    private final class Attempt implements Runnable {
        final RequestContext context = new RequestContext();
        final @Nullable AttemptQueue queue;
        private final boolean isRetry;
        private final int surplusBytes;
        private final Function<RequestContext, CompletableFuture<?>> request;
        boolean isSent;
        boolean isSlow;
        long polledBytes;

        Attempt(
                @Nullable AttemptQueue queue,
                boolean isRetry,
                int surplusBytes,
                Function<RequestContext, CompletableFuture<?>> request) {
            this.queue = queue;
            this.isRetry = isRetry;
            this.surplusBytes = surplusBytes;
            this.request = request;
        }

        @Override
        public void run() {
            client.getEventLoop().execute(this::sendRequest);
        }

        void sendRequest() {
            isSent = true;
            lastSendNanos = client.getEnvironment().nanoTime();
            if (surplusBytes > 0) {
                limiter.changeSurplus(surplusBytes);
            }
            request.apply(context).whenComplete((reply, error) -> releaseResources());
        }

        boolean isTransferring() {
            long transferredBytes = context.getTransferredBytes();
            return transferredBytes > 0 && transferredBytes < requestClass.byteCount();
        }

        private void releaseResources() {
            removeAttempt(this);
            if (surplusBytes > 0) {
                limiter.changeSurplus(-surplusBytes);
            }
            if (queue != null) {
                queue.releasePermit(isRetry);
            }
        }
    }
}
