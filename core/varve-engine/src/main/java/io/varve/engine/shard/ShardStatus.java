package io.varve.engine.shard;

/**
 * The leadership of one shard in this process.
 *
 * @param writeStallNanos the age of the oldest unconfirmed log write, or zero
 */
public record ShardStatus(boolean isLeader, long epoch, long durablePosition, long writeStallNanos) {}
