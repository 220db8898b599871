package io.varve.engine.shard;

import io.varve.protocol.runtime.Environment;
import java.util.concurrent.TimeUnit;

/** Monotonic time that continues from the last segment of the previous leader, so no wall clock affects it. */
final class ShardClock {
    private final Environment environment;
    private final long originNanos;

    ShardClock(Environment environment, long startMillis) {
        this.environment = environment;
        this.originNanos = environment.nanoTime() - TimeUnit.MILLISECONDS.toNanos(startMillis);
    }

    long getTimeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(environment.nanoTime() - originNanos);
    }
}
