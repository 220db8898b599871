package io.varve.engine.index;

import io.varve.protocol.runtime.Environment;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Divides the part of a cache that shards may load ahead of use. Without it, shards that do not fit together would evict and reload
 * each other's data at every checkpoint. Thread-safe.
 */
final class WarmBudget {
    private static final long RESERVATION_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private record Reservation(long bytes, long timeNanos) {}

    private final long capacityBytes;
    private final Environment environment;
    private final Map<String, Reservation> reservationsByShard = new HashMap<>();

    WarmBudget(long capacityBytes, Environment environment) {
        this.capacityBytes = capacityBytes;
        this.environment = environment;
    }

    /** Replaces the reservation of a shard, and returns how many of {@code requestedBytes} it may load. */
    synchronized long reserveBytes(String shardPrefix, long requestedBytes) {
        long nowNanos = environment.nanoTime();
        reservationsByShard.remove(shardPrefix);
        reservationsByShard
                .values()
                .removeIf(reservation -> nowNanos - reservation.timeNanos > RESERVATION_TIMEOUT_NANOS);
        long freeBytes = capacityBytes
                - reservationsByShard.values().stream()
                        .mapToLong(Reservation::bytes)
                        .sum();
        long grantedBytes =
                Math.min(requestedBytes, Math.max(freeBytes, capacityBytes / (reservationsByShard.size() + 1)));
        reservationsByShard.put(shardPrefix, new Reservation(grantedBytes, nowNanos));
        return grantedBytes;
    }
}
