/**
 * Decides when a shard changes its leader. Seals make every change safe, so a wrong decision here costs only time.
 *
 * <h2>From measurements to moves</h2>
 *
 * <ol>
 *   <li>Each leader announces the load of its shards ({@code ShardAnnouncer}), and each node its target load and what it knows of its
 *       link ({@code LinkMeter}). A shard's weight is its load with a lower bound, so a quiet cluster balances shards by count.
 *   <li>{@code Placement} is a pure function of that view, on which all nodes agree: the {@code Capacities}, the {@code LeaderSet} and
 *       each shard's candidates. The first candidate is the standby. Failovers and shutdowns need nothing more.
 *   <li>The planner is the leader of shard 0. While the cluster has load, it polls the leaders and some spares up to five times a second, and
 *       {@code NodeReports} classifies them. The next node polls too, and judges only the planner.
 *   <li>{@code MovePlan} is a pure function from all that to handovers, which {@code Planner} orders. {@code Evictor} lets the standbys
 *       take over from a node that is too slow for a handover.
 * </ol>
 *
 * <p>A node's delay alone cannot tell a fault from an overload, whose load would slow the standbys as much. So a node is spared if it
 * still confirms half of its usual decisions, or if its full link carries as much as those of its peers (journal/narrow-links.md).
 *
 * <h2>Invariants</h2>
 *
 * A slow node must not be treated as a failed one, because every reaction to a failure costs CPU time. {@code StabilityTest} checks:
 *
 * <ul>
 *   <li>I1: Slowness creates no work. Under overload, a commit's store requests, bytes and CPU time stay within 1.3 times their calm values.
 *   <li>I2: Only a failure or an eviction seals a stream.
 *   <li>I3: Movement is bounded, and a node under pressure gains no shard by choice.
 *   <li>I4: The shards that a node takes share their reads of the failed leader's stream. They send fewer than two requests for each slot.
 *       The takeover reads at most six times the size of the segments that it needs, and the whole recovery at most twice the size of
 *       those that it touches.
 *   <li>I5: At a load that fits all nodes but one, the p99 is within twice the calm one 15 s after a fault ends.
 * </ul>
 *
 * <h2>Standbys and handovers</h2>
 *
 * A leader spreads its standbys over up to eight other leaders, or over two spares in a large cluster. It sends each the log since the
 * checkpoint and then every durable segment. A new standby costs that copy, so standbys change only with membership, or when the load doubles.
 * The standby and two further candidates
 * always have a probe to the leader outstanding, and a later candidate waits for each earlier one that it does not suspect.
 *
 * <p>In a handover, the leader sends the log to the target, which loads the indexes or declines. The target claims the shards in their
 * roots while the leader still serves. The leader then writes a release for each, and takes back any that was not claimed. That seals
 * no stream, so it disturbs no other shard.
 *
 * <p>A node that keeps failing to use some keys receives no shard. If too many nodes have such faults for an eviction, its
 * {@code ShardEvacuator} hands the shards to a node for which those keys work. So a fault that all nodes have moves nothing.
 */
package io.varve.server.placement;
