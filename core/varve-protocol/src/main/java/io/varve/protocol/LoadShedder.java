package io.varve.protocol;

import io.varve.protocol.runtime.Environment;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides which requests a queue refuses, from the delays that its entries had (journal/overload.md). A burst or a
 * pause causes no refusal: entries must stay late for a whole interval. One thread at a time records delays, and any
 * thread may ask for decisions.
 */
public final class LoadShedder {
    /** The target for a queue that waits for a CPU or a socket, and never for the store. */
    public static final long LOCAL_TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Refusals bring the delay back to the target, so one short delay does not show that the overload has ended. */
    private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The probability of a refusal rises from 0 at the target delay to 1 at this multiple of it. */
    private static final int FULL_REFUSAL_FACTOR = 5;

    /** Reads are refused only if refusing all mutations is not enough. */
    private static final int READ_TARGET_FACTOR = FULL_REFUSAL_FACTOR;

    private final long targetNanos;
    private final Response refusal;

    /** The latest delay for each unit of queue size, or zero unless the queue is overloaded. */
    private volatile double nanosPerUnit;

    private boolean isLate;
    private long firstLateNanos;
    private long lastLateNanos;

    /** {@code subject} starts the message of a refusal. */
    public LoadShedder(String subject, long targetNanos) {
        this.targetNanos = targetNanos;
        refusal = Failures.newOverloadResponse(
                subject + " is overloaded: its delay exceeds " + TimeUnit.NANOSECONDS.toMillis(targetNanos) + " ms");
    }

    /** Records that an entry left the queue. {@code queueSize} is the size, in any unit, just after it entered. */
    public void recordDelay(long enqueueNanos, long queueSize, long nowNanos) {
        long delayNanos = Math.max(1, nowNanos - enqueueNanos);
        boolean isOverloaded = nanosPerUnit > 0 && nowNanos - lastLateNanos < HOLD_NANOS;
        if (delayNanos > targetNanos) {
            firstLateNanos = isLate ? firstLateNanos : nowNanos;
            lastLateNanos = nowNanos;
            // An entry that was already late when the delay was first seen belongs to the same burst or pause.
            isOverloaded |= nowNanos - firstLateNanos >= INTERVAL_NANOS && firstLateNanos - enqueueNanos < targetNanos;
        }
        isLate = delayNanos > targetNanos;
        if (isOverloaded || nanosPerUnit > 0) {
            nanosPerUnit = isOverloaded ? (double) delayNanos / queueSize : 0;
        }
    }

    /** Returns the response that refuses {@code request}, or null if it may join a queue of {@code queueSize}. */
    public @Nullable Response findRefusal(Request request, long queueSize, Supplier<RandomGenerator> random) {
        double delayFactor = nanosPerUnit * queueSize / targetNanos;
        if (delayFactor <= 1) {
            return null;
        }
        double probability = (delayFactor / getTargetFactor(request) - 1) / (FULL_REFUSAL_FACTOR - 1);
        return random.get().nextDouble() < probability ? refusal : null;
    }

    /** Also makes the refusals that {@code environment} injects. */
    public @Nullable Response findRefusal(Request request, long queueSize, Environment environment) {
        return environment.injectsOverload() && Double.isFinite(getTargetFactor(request))
                ? refusal
                : findRefusal(request, queueSize, environment::getRandom);
    }

    private static double getTargetFactor(Request request) {
        return switch (Requests.getKind(request)) {
            // Refusing uploaded blocks would waste most of the commit's cost.
            case MUTATION ->
                Requests.hasReservedCapacity(request) || request.getInternal().getUploadsCount() > 0
                        ? Double.POSITIVE_INFINITY
                        : 1;
            // The forwarding node would answer a refused read by replaying the log.
            case READ -> request.hasInternal() ? Double.POSITIVE_INFINITY : READ_TARGET_FACTOR;
            case LEADER_READ, NODE -> Double.POSITIVE_INFINITY;
        };
    }
}
