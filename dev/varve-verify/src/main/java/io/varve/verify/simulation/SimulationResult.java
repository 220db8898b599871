package io.varve.verify.simulation;

import java.util.List;
import java.util.SortedMap;

/**
 * The result of one seed.
 *
 * @param digest a hash of the time and the order of all events, which is equal for two runs only if they are identical
 * @param counters how often each fault and each kind of maintenance occurred
 */
public record SimulationResult(long seed, List<String> violations, long digest, SortedMap<String, Long> counters) {}
