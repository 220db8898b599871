package io.varve.engine.stream;

import java.time.Duration;

/**
 * The settings of a process's streams. None of them affects safety.
 *
 * @param trimInterval the time between a writer's rounds of trimming
 * @param collectionInterval the shortest time between searches for streams to delete
 */
public record StreamOptions(WritePolicy writePolicy, Duration trimInterval, Duration collectionInterval) {
    /** The options of a process that only reads, and so uses none of them. */
    public static final StreamOptions READ_ONLY =
            new StreamOptions(WritePolicy.SERIAL, Duration.ofMinutes(1), Duration.ofMinutes(1));
}
