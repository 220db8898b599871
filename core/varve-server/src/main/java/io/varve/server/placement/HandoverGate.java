package io.varve.server.placement;

import com.google.common.primitives.Longs;
import io.varve.protocol.v1.PrepareHandover;
import io.varve.server.membership.ControlLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps busy shards from a process whose commit path is not compiled yet. Confined to the control loop. */
final class HandoverGate {
    /** A process that has led for this long counts as warm. */
    private static final long COLD_MILLIS = 5000;
    /** Real traffic completes the warm-up, so a new process receives its load gradually. */
    private static final long SPACING_MILLIS = 150;
    /** With the warm-up, this is below the time for which a node that shuts down waits. */
    private static final long MAX_DELAY_MILLIS = 2000;

    private final ControlLoop loop;
    private final Supplier<CompletableFuture<Void>> warmUp;
    private long warmFromMillis = Long.MAX_VALUE;
    private long nextStartMillis;

    /** {@code warmUp} starts the warm-up of the process, unless it has been started. */
    HandoverGate(ControlLoop loop, Supplier<CompletableFuture<Void>> warmUp) {
        this.loop = loop;
        this.warmUp = warmUp;
    }

    void recordLeadership() {
        warmFromMillis = Math.min(warmFromMillis, loop.getUptimeMillis() + COLD_MILLIS);
    }

    /** Runs {@code preparation} when this process is ready for the shard of {@code request}. */
    void admitHandover(PrepareHandover request, Runnable preparation) {
        if (!request.getBusy() || loop.getUptimeMillis() >= warmFromMillis) {
            preparation.run();
            return;
        }
        loop.awaitResult("warm up", warmUp.get(), ignored -> {
            long delayMillis = Longs.constrainToRange(nextStartMillis - loop.getUptimeMillis(), 0, MAX_DELAY_MILLIS);
            nextStartMillis = loop.getUptimeMillis() + delayMillis + SPACING_MILLIS;
            loop.schedule(delayMillis, preparation);
        });
    }
}
