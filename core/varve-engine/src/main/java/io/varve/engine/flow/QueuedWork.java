package io.varve.engine.flow;

import io.varve.protocol.Failures;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The work for one request, which runs in short turns of an {@link AdmissionQueue}. Each task that is passed to {@link
 * #execute} is one turn.
 */
public abstract class QueuedWork implements Executor {
    /** The turns of one owner and one lane run in order. Work that can be blocked for different reasons has different lanes. */
    public enum Lane {
        MUTATION,
        /** The steps of large commits, and uploads. */
        BULK,
        READ,
        /** Reads that need no leader, and so must not wait behind those that wait for a takeover (P5). */
        REPLICA_READ,
        /** Short work that keeps a lease or ends other work. */
        PRIORITY
    }

    /** Sheds a request whose caller has stopped waiting. */
    public static final Response DEADLINE_RESPONSE =
            Failures.newOverloadResponse("The request's timeout_ms passed before the node could finish it");

    private final AdmissionQueue queue;
    private final long arrivalNanos;
    private final long timeoutNanos;
    private final String owner;

    /** Written under the queue's lock, before a turn runs. */
    long queueEntryNanos;

    private long chargedBytes;
    private boolean isRunning;

    /** {@code owner}, usually a database name, is charged for the turns. */
    protected QueuedWork(AdmissionQueue queue, String owner, long timeoutNanos) {
        this.queue = queue;
        this.owner = owner;
        this.arrivalNanos = queue.getEnvironment().nanoTime();
        this.queueEntryNanos = arrivalNanos;
        this.timeoutNanos = timeoutNanos;
    }

    /** Returns the lane of the next turn. */
    protected abstract Lane getLane();

    /** Ends the work in place of its next turn. */
    protected abstract void onDeadlineExceeded();

    /** Returns a future that must complete before the next turn, or null. It is asked again after that. */
    protected @Nullable CompletableFuture<?> findBlocker() {
        return null;
    }

    /** Receives the duration of each turn, on the thread that ran it. */
    protected void recordTurn(long elapsedNanos) {}

    protected boolean isExpired(long nowNanos) {
        return nowNanos - arrivalNanos >= timeoutNanos;
    }

    @Override
    public final void execute(Runnable turn) {
        queue.addTurn(this, turn);
    }

    /** Runs {@code cleanup} when the work ends, which may be in place of a turn. Only work that reads an index supports it. */
    public void addCleanup(Runnable cleanup) {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " reads no index");
    }

    /** Returns whether the calling code runs in a turn of this work. */
    public final boolean isRunning() {
        return isRunning;
    }

    /** Adds bytes that the current turn sends to the store to its cost. */
    public final void chargeBytes(long byteCount) {
        chargedBytes += byteCount;
    }

    public final long getArrivalNanos() {
        return arrivalNanos;
    }

    /** Returns when the work arrived, or when its last wait for a leader ended. */
    protected final long getQueueEntryNanos() {
        return queueEntryNanos;
    }

    /** Returns whether the result of {@link #findBlocker} is a change of leader. */
    protected boolean isAwaitingLeader() {
        return false;
    }

    protected final AdmissionQueue getQueue() {
        return queue;
    }

    final String getOwner() {
        return owner;
    }

    /** Returns the bytes that {@code turn} charged. */
    final long runTurn(Runnable turn) {
        chargedBytes = 0;
        isRunning = true;
        try {
            turn.run();
            return chargedBytes;
        } finally {
            isRunning = false;
        }
    }
}
