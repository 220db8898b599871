package io.varve.protocol.runtime;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets library code report its CPU and memory use to the task that runs on the calling thread. A node uses the reports to
 * preempt the task, to enforce its deadline and to reserve its memory, so each call may block or throw an unchecked
 * exception, and the caller must hold no lock. On a thread without a meter, as in a client, the calls do nothing.
 */
public abstract class WorkMeter {
    /** The work of one value besides its bytes, such as creating a parser. */
    private static final int VALUE_OVERHEAD_BYTES = 256;

    private static final int CHECKPOINT_INTERVAL_BYTES = 16 << 10;
    private static final ThreadLocal<@Nullable WorkMeter> CURRENT = new ThreadLocal<>();

    private long uncheckedBytes;
    private long heldBytes;

    /** Reports work on one value or buffer of {@code byteCount} bytes. */
    public static void recordWork(long byteCount) {
        WorkMeter meter = CURRENT.get();
        if (meter != null) {
            meter.uncheckedBytes += VALUE_OVERHEAD_BYTES + byteCount;
            if (meter.uncheckedBytes >= CHECKPOINT_INTERVAL_BYTES) {
                meter.uncheckedBytes = 0;
                meter.onCheckpoint();
            }
        }
    }

    /** Precedes an allocation that lives until {@link #releaseBytes} or the end of the step. */
    public static void reserveBytes(long byteCount) {
        WorkMeter meter = CURRENT.get();
        if (meter != null) {
            meter.ensureReserved(meter.heldBytes + byteCount);
            meter.heldBytes += byteCount;
        }
    }

    public static void releaseBytes(long byteCount) {
        WorkMeter meter = CURRENT.get();
        if (meter != null) {
            meter.heldBytes -= byteCount;
        }
    }

    /** Runs {@code work}, and then releases what it has left reserved. The caller reserves for the result. */
    public static <T> T runScoped(Supplier<T> work) {
        WorkMeter meter = CURRENT.get();
        if (meter == null) {
            return work.get();
        }
        long outerBytes = meter.heldBytes;
        try {
            return work.get();
        } finally {
            meter.heldBytes = outerBytes;
        }
    }

    /** Returns the most that the task may reserve, or a quarter of the heap without a meter. Work that can be paged sizes its pages by it. */
    public static long getMaxBytes() {
        WorkMeter meter = CURRENT.get();
        return meter == null ? Runtime.getRuntime().maxMemory() / 4 : meter.getLimitBytes();
    }

    /** Precedes an allocation that is garbage before the next reservation. */
    public static void reserveTemporaryBytes(long byteCount) {
        reserveBytes(byteCount);
        releaseBytes(byteCount);
    }

    /**
     * Precedes the creation of very many small objects. They cause collections, which copy the live ones, so a node runs one such step of a
     * database at a time.
     */
    public static void requireExclusiveStep() {
        WorkMeter meter = CURRENT.get();
        if (meter != null) {
            meter.ensureExclusive();
        }
    }

    /** Returns whether a meter is installed. Work that moves to another thread escapes it. */
    public static boolean isMetered() {
        return CURRENT.get() != null;
    }

    /** Marks {@code computation} as CPU-bound, in a task that also waits for I/O. It must not wait for a request. */
    public static void runComputation(Runnable computation) {
        WorkMeter meter = CURRENT.get();
        if (meter == null) {
            computation.run();
        } else {
            meter.runInTurns(computation);
        }
    }

    /** Runs {@code call}, which may wait for a request, within a {@linkplain #runComputation computation}. */
    public static void runBlockingCall(Runnable call) {
        WorkMeter meter = CURRENT.get();
        if (meter == null) {
            call.run();
        } else {
            meter.runBetweenTurns(call);
        }
    }

    /** Runs {@code step} on the calling thread, with this meter installed. */
    protected final <T> T runMetered(Supplier<T> step) {
        // A blocking task's own requests can be served on its thread.
        WorkMeter previous = CURRENT.get();
        CURRENT.set(this);
        try {
            return step.get();
        } finally {
            CURRENT.set(previous);
        }
    }

    /** Called after every few microseconds of reported work. */
    protected abstract void onCheckpoint();

    /** Called before the task's memory grows to {@code totalBytes}. */
    protected abstract void ensureReserved(long totalBytes);

    /** Called by {@link #requireExclusiveStep}. */
    protected void ensureExclusive() {}

    /** Called by {@link #getMaxBytes}. */
    protected long getLimitBytes() {
        return Runtime.getRuntime().maxMemory() / 4;
    }

    protected abstract void runInTurns(Runnable computation);

    /** Called by {@link #runBlockingCall}. */
    protected void runBetweenTurns(Runnable call) {
        call.run();
    }
}
