package io.varve.engine.stream;

import java.time.Duration;
import java.util.List;

/**
 * The settings of a process's streams. None of them affects safety.
 *
 * @param trimInterval the time between a writer's rounds of trimming
 * @param collectionInterval the shortest time between searches for streams to delete
 * @param logStores the URIs of the zonal stores for its own stream, or none for the main store
 * @param maxListedSlotCount of how many slots of each stream a listing keeps the keys in memory
 * @param isReadOnly whether its readers must not seal a stream
 */
public record StreamOptions(
        WritePolicy writePolicy,
        Duration trimInterval,
        Duration collectionInterval,
        List<String> logStores,
        int maxListedSlotCount,
        boolean isReadOnly) {
    /** The options of a process that only reads. */
    public static final StreamOptions READ_ONLY = new StreamOptions(
            WritePolicy.SERIAL, Duration.ofMinutes(1), Duration.ofMinutes(1), List.of(), Integer.MAX_VALUE, true);

    /** The options of a process that seals streams, and has none of its own. */
    public static final StreamOptions SEALING = new StreamOptions(
            WritePolicy.SERIAL, Duration.ofMinutes(1), Duration.ofMinutes(1), List.of(), Integer.MAX_VALUE, false);
}
