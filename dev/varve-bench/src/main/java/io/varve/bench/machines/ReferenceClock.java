package io.varve.bench.machines;

import static com.google.common.base.Preconditions.checkState;

import io.varve.bench.load.RunClock;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * Bounds what the first simulator's clock showed at a time of this host's {@link RunClock}, so that the requests of different
 * hosts can be ordered without synchronized clocks. Each probe gives one bound in each direction. Thread-safe.
 */
final class ReferenceClock {
    /** Linux slews each of two clocks by at most 0.05%. */
    private static final double MAX_DRIFT = 0.001;

    /** Covers the difference between the {@link RunClock} of a worker and that of its parent. */
    private static final long MARGIN_MICROS = 1000;

    private record Probe(long sendMicros, long referenceMicros, long replyMicros) {}

    private final LongSupplier localMicros;
    private final LongSupplier referenceMicros;
    private final List<Probe> probes = new CopyOnWriteArrayList<>();

    ReferenceClock(LongSupplier localMicros, LongSupplier referenceMicros) {
        this.localMicros = localMicros;
        this.referenceMicros = referenceMicros;
    }

    /** Returns false if the simulator did not answer. */
    boolean trySendProbe() {
        try {
            long sendMicros = localMicros.getAsLong();
            long reference = referenceMicros.getAsLong();
            probes.add(new Probe(sendMicros, reference, localMicros.getAsLong()));
            return true;
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    long computeUncertaintyMicros(long micros) {
        return findLatestMicros(micros) - findEarliestMicros(micros);
    }

    long findEarliestMicros(long micros) {
        checkState(!probes.isEmpty(), "No probe of the first simulator's clock has succeeded");
        long earliest = Long.MIN_VALUE;
        for (Probe probe : probes) {
            long distance = micros - probe.replyMicros;
            earliest = Math.max(earliest, probe.referenceMicros + distance - computeError(distance));
        }
        return earliest;
    }

    long findLatestMicros(long micros) {
        long latest = Long.MAX_VALUE;
        for (Probe probe : probes) {
            long distance = micros - probe.sendMicros;
            latest = Math.min(latest, probe.referenceMicros + distance + computeError(distance));
        }
        return latest;
    }

    private static long computeError(long distanceMicros) {
        return MARGIN_MICROS + (long) (Math.abs(distanceMicros) * MAX_DRIFT);
    }
}
