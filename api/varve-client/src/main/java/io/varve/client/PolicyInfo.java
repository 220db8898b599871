package io.varve.client;

/**
 * The stored policy of a database or of a name prefix.
 *
 * @param isComplete false if only some shards have this policy of a prefix, until its change is repeated
 */
public record PolicyInfo(String name, boolean isPrefix, Policy policy, boolean isComplete) {}
