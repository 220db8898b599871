package io.varve.engine.shard;

import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.ShardCounter;
import io.varve.engine.state.WallTime;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.HostUptime;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * The third clock of a leader whose store has none: the time of day of the host's boot, as a leader and a client have confirmed it,
 * plus the host's uptime. The shard stores that time, so a later leader on the same host can tell that it started with a wrong clock.
 * Confined to the shard's event loop.
 */
final class BootClock {
    record BootTime(long bootId, long timeMillis) {
        static BootTime read(IndexView view) {
            return new BootTime(ShardCounter.BOOT_ID.get(view), ShardCounter.BOOT_TIME.get(view));
        }
    }

    /** The host's uptime minus the monotonic clock. Reading it takes several system calls, so that happens once. */
    private final Optional<HostUptime> uptimeOffset;

    private BootTime bootTime;
    private boolean isSaved = true;

    BootClock(Environment environment, BootTime saved, boolean hasStoreClock) {
        bootTime = saved;
        uptimeOffset = hasStoreClock
                ? Optional.empty()
                : environment
                        .readHostUptime()
                        .map(uptime -> new HostUptime(
                                uptime.bootId(),
                                uptime.millis() - TimeUnit.NANOSECONDS.toMillis(environment.nanoTime())));
    }

    /** Returns this clock minus the monotonic clock, unless no time was confirmed since the host's boot. */
    OptionalLong getOffsetMillis() {
        return uptimeOffset.isPresent()
                        && uptimeOffset.get().bootId() == bootTime.bootId()
                        && bootTime.timeMillis() != 0
                ? OptionalLong.of(bootTime.timeMillis() + uptimeOffset.get().millis())
                : OptionalLong.empty();
    }

    /** Sets this clock to the monotonic clock plus {@code offsetMillis}, if it differs by more than the tolerance. */
    void confirmOffset(long offsetMillis) {
        OptionalLong current = getOffsetMillis();
        if (uptimeOffset.isPresent()
                && (current.isEmpty() || Math.abs(current.getAsLong() - offsetMillis) > WallTime.TOLERANCE_MILLIS)) {
            bootTime = new BootTime(
                    uptimeOffset.get().bootId(),
                    offsetMillis - uptimeOffset.get().millis());
            isSaved = false;
        }
    }

    /** Adds the boot time to {@code batch} if it has changed. */
    void addRecords(WriteBatch batch) {
        if (!isSaved) {
            isSaved = true;
            ShardCounter.BOOT_ID.set(batch, bootTime.bootId());
            ShardCounter.BOOT_TIME.set(batch, bootTime.timeMillis());
        }
    }
}
