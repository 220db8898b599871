/**
 * Keeps each node's view of the members and of the shards' leaders, and detects failed nodes. No step compares the clocks of two nodes.
 *
 * <ul>
 *   <li>Each node rewrites its record {@code nodes/ID} every 2 s, and less often in a large cluster ({@code Heartbeat}). A new node lists
 *       the records, and later listings are rare. A node deletes the record of a suspected one that has not changed for three intervals,
 *       provided that its own writes succeeded meanwhile.
 *   <li>Gossip pushes changes to a node's neighbors: the next three on the ring of ids, and one at each power-of-two distance. Probes
 *       carry digests of the view, and their responses repair the entries that differ. Both have a limited rate.
 *   <li>A node probes the next three on the ring, and the leaders whose candidate it is. It only pings the other nodes of its sample.
 *   <li>A node that learns that it is suspected or removed announces a higher incarnation, which overrides the claim. It answers only
 *       peers that share its store (R17).
 * </ul>
 *
 * <p>Before a node suspects a leader, it asks up to three witnesses to probe it too, so one broken link moves nothing. It takes over only
 * if it has just reached at least half of the members, less those known to have exited. That count is exact up to 48 nodes, and sampled
 * in larger clusters. Arriving log segments count as a sign of life, and an observer discards the probes that overlapped its own pause.
 *
 * <p>Among three nodes, the store can replace a late witness ({@code ExitCheck}). So a cut-off one can take the shards of a peer that
 * rejects its connections, if that peer also reaches the store several times more slowly. Of two nodes, neither can tell which one causes
 * a delay between them. If a leader and all three candidates are lost at once, the shard's writes stall for seconds.
 */
package io.varve.server.membership;
