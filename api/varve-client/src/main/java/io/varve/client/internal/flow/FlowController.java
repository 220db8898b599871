package io.varve.client.internal.flow;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import io.varve.client.internal.outcome.OutcomeClassifier;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the calls of one client may send. It owns their timers, their retry budget, their memory limit, and a
 * {@link Window} for each destination that is shedding. A destination is one kind of request to one node, and is
 * identified by its {@link LatencyEstimator}. Thread-safe.
 */
public final class FlowController {
    /** An estimate of the heap that a pending call uses besides its request. */
    private static final int CALL_OVERHEAD_BYTES = 1024;

    private static final int READ_RESERVE_DIVISOR = 8;

    private static final long EXPIRY_INTERVAL_NANOS = Window.SHED_EXPIRY_NANOS / 6;

    private final DeadlineQueue deadlines;
    private final RetryBudget retryBudget;
    private final PendingMemory memory;

    /** Replaced under the lock. Its insertion order keeps simulations deterministic. */
    private volatile ImmutableMap<LatencyEstimator, Window> windows = ImmutableMap.of();

    public FlowController(DeadlineQueue deadlines, PendingMemory memory) {
        this.deadlines = deadlines;
        this.memory = memory;
        retryBudget = new RetryBudget(deadlines);
    }

    public RetryBudget getRetryBudget() {
        return retryBudget;
    }

    /**
     * Reserves memory for {@code request} until {@code release} completes. Returns why it must not be sent, or null. A commit
     * outside a transaction may block, as {@link PendingMemory} describes.
     */
    public @Nullable Response reserveMemory(Request request, CompletableFuture<?> release) {
        long byteCount = (long) request.getSerializedSize() + CALL_OVERHEAD_BYTES;
        boolean isReserved = OutcomeClassifier.isSingleCommit(request) && memory.reserveOrWait(byteCount);
        while (!isReserved && !memory.tryReserve(byteCount, computeMemoryLimit(request))) {
            Response failure = Failures.newResponse(
                    FailureCode.OVERLOADED,
                    "Pending calls of this client hold " + memory.getUsedBytes() + " bytes; maxPendingBytes is "
                            + memory.getMaxBytes());
            // The backlog of an overloaded node must not fail reads, or calls to other nodes.
            Optional<Window.Sender> evicted = windows.values().stream()
                    .max(Comparator.comparingLong(Window::getEvictableAge))
                    .map(Window::evictOldestCall);
            if (evicted.isEmpty()) {
                return failure;
            }
            evicted.get().evict(failure);
        }
        release.thenRun(() -> memory.release(byteCount));
        return null;
    }

    private long computeMemoryLimit(Request request) {
        if (Requests.hasReservedCapacity(request)) {
            return Long.MAX_VALUE;
        }
        // Mutations that are in flight cannot be evicted, so reads need memory of their own.
        return Requests.getKind(request) == Requests.Kind.MUTATION
                ? memory.getMaxBytes()
                : LongMath.saturatedAdd(memory.getMaxBytes(), memory.getMaxBytes() / READ_RESERVE_DIVISOR);
    }

    /** Returns a permit that is granted at once or later with a wake-up of {@code sender}, or null if none is needed. */
    public Window.@Nullable Permit requestPermit(
            LatencyEstimator destination, String database, long startNanos, long deadlineNanos, Window.Sender sender) {
        Window window = windows.get(destination);
        return window == null ? null : window.requestPermit(database, startNanos, deadlineNanos, sender);
    }

    /** Records the final response to a mutation that had no permit. */
    public void recordUnlimitedCompletion(LatencyEstimator destination, String database) {
        Window window = windows.get(destination);
        if (window != null) {
            window.recordUnlimitedCompletion(database);
        }
    }

    public synchronized void recordShed(
            LatencyEstimator destination, String database, Failure failure, boolean hadPermit) {
        Window window = windows.get(destination);
        if (window == null) {
            window = new Window(deadlines, destination.getMinMeanNanos());
            windows = ImmutableMap.<LatencyEstimator, Window>builder()
                    .putAll(windows)
                    .put(destination, window)
                    .buildOrThrow();
            scheduleExpiry(destination, window);
        }
        window.recordShed(database, failure, hadPermit);
    }

    private void scheduleExpiry(LatencyEstimator destination, Window window) {
        deadlines.setTimer(deadlines.getTimeNanos() + EXPIRY_INTERVAL_NANOS, () -> expireWindow(destination, window));
    }

    private synchronized void expireWindow(LatencyEstimator destination, Window window) {
        if (window.expireSheds()) {
            scheduleExpiry(destination, window);
        } else {
            windows = ImmutableMap.copyOf(Maps.filterKeys(windows, key -> !key.equals(destination)));
        }
    }
}
