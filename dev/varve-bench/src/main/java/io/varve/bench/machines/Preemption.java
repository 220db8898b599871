package io.varve.bench.machines;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/** How the benchmark stops a random leader, once in each {@code interval} of the preemption window, or else of the main one. */
public record Preemption(Signal signal, Duration interval) {
    /** The signal to the leader's process. */
    public enum Signal {
        NONE,
        TERM,
        KILL
    }

    public Preemption {
        checkArgument(
                interval.toSeconds() >= 2, "--preempt-interval is %s ms; expected at least 2 s", interval.toMillis());
    }
}
