package io.varve.engine.stream;

import java.time.Duration;
import java.util.List;

/**
 * The settings of a process's streams. None of them affects safety.
 *
 * @param segmentBytes the size at which a segment of large blocks is full
 * @param maxUnconfirmedBytes the most that the write window grows to
 * @param trimInterval the time between a writer's rounds of trimming
 * @param collectionInterval the shortest time between searches for streams to delete
 * @param logStores the URIs of the zonal stores for its own stream, or none for the main store
 * @param maxListedSlotCount of how many slots of each stream a listing keeps the keys in memory
 * @param isReadOnly whether its readers must not seal a stream
 */
public record StreamOptions(
        WritePolicy writePolicy,
        int segmentBytes,
        long maxUnconfirmedBytes,
        Duration trimInterval,
        Duration collectionInterval,
        List<String> logStores,
        int maxListedSlotCount,
        boolean isReadOnly) {
    /** Larger segments cost less and take longer. journal/real-size-latency.md has the curve. */
    public static final int DEFAULT_SEGMENT_BYTES = 640 << 10;

    /** The options of a process that only reads. */
    public static final StreamOptions READ_ONLY = newWalkerOptions(/* isReadOnly= */ true);

    /** The options of a process that seals streams, and has none of its own. */
    public static final StreamOptions SEALING = newWalkerOptions(/* isReadOnly= */ false);

    private static StreamOptions newWalkerOptions(boolean isReadOnly) {
        return new StreamOptions(
                WritePolicy.SERIAL,
                DEFAULT_SEGMENT_BYTES,
                0,
                Duration.ofMinutes(1),
                Duration.ofMinutes(1),
                List.of(),
                Integer.MAX_VALUE,
                isReadOnly);
    }
}
