package io.varve.engine.shard;

/** The leader that a shard's root names. Epoch 0 means that the shard has never had one. */
public record Leadership(long epoch, String leaderId, String leaderAddress) {}
