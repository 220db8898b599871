package io.varve.bench.load;

/**
 * What makes a load resemble that of a cluster which has run for months.
 *
 * @param keyCount the keyed commits that precede the load, spread over the databases like the load
 * @param blockLifetimeSeconds about how long a block stays in its table. With 0, only replacements remove blocks
 * @param blockReadsPerCommit reads of whole blocks, nine in ten of them of recent ones
 */
public record Lifecycle(int keyCount, double blockLifetimeSeconds, double blockReadsPerCommit) {
    public static final Lifecycle NONE = new Lifecycle(0, 0, 0);
}
