/**
 * The parts with which a node shares its memory, CPU time and store bandwidth between databases.
 * See core/varve-server/README.md.
 *
 * <h2>Memory</h2>
 *
 * One {@code MemoryPool} has half of the heap, for eight stages. The first four are each guaranteed an eighth of it, and all share the
 * rest. An owner, usually a database, may hold no more than stays free, so one busy owner gets about half of a stage, and two get a third
 * each. In the next three stages, work waits in arrival order, and one holder at a time may exceed the limit. So a node opens logs that
 * exceed its memory a few shards at a time. The last stage is that of table work, which waits in the {@code TaskQueue} before it holds any memory.
 *
 * <h2>CPU time</h2>
 *
 * Work runs in short turns. An {@code AdmissionQueue} serves databases in round robin, and charges each turn its time and its written
 * bytes. A database's reads and mutations wait separately. A share of its new requests is shed once its own backlog has been over 50 ms
 * late for a second, and all are shed at 250 ms. Long work is cut into turns: a listing returns a short page, a commit of thousands of
 * blocks runs in steps, and the validation or conversion of rows is a {@code TenantTask}. An expiry or a drop still reads all of a
 * database's open transactions in one turn.
 *
 * <p>A node's pressure is how long admitted work waits for a thread. CPU utilization is not used, because it misleads on shared hosts.
 * From 4 to 16 ms, the node gives up the work that only lowers latency, such as hedges and small segments.
 *
 * <h2>The log and the index</h2>
 *
 * A commit waits for all earlier writes to its log (R3). So a {@code WriteWindow} keeps that log short, and the backlog waits in the
 * queue, where databases take turns. Mutations also wait while a shard's memory tables or sorted runs are at their limits, and a
 * database with a quarter of the shard's recent bytes waits earlier. At the store, the log goes before packs, index files, listings and
 * deletions.
 *
 * <p>Delay never sheds a priority request: a renewal, an abort, a resolve, a request for the log position, or a mutation whose blocks are
 * uploaded. It is shed only if its own stage of the pool is full.
 */
package io.varve.engine.flow;
