/**
 * Takes a validated request to its shard's leader, or to a replica or the store if it is a read.
 *
 * <p>A mutation on another node than the leader is forwarded once, and the response names the leader. During a takeover it is held for up
 * to a second. A node repeats only attempts that were provably not admitted. A timeout, a lost connection or a replaced leader reaches the
 * client as an uncertain outcome, and the client re-sends the same request id (R11). If the leader refuses inline blocks, the receiving node
 * uploads them and forwards their descriptors.
 *
 * <p>A read leaves its leader only if that shows no sign of life, because a replay of the log beside a leader that is merely late would
 * add to the overload ({@code RoutedRead}). The standby then answers from its copy of the log, and last the receiving node from the store.
 * A leader whose log has stalled answers from the durable part of it (P5). The receiving node reads a block through its own cache, and
 * locates it again if the object is gone.
 */
package io.varve.server.routing;
