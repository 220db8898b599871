/**
 * The gRPC server, which bounds what a client can make the node hold. core/varve-server/README.md lists the limits.
 *
 * <p>A call is authenticated before its first message is read. A network thread parses a request of up to 8 MiB and 4,096 fields itself.
 * A larger one is authorized from its database and operation, reserved in the memory pool, and only then parsed on a background thread. If
 * the pool cannot hold a message while it arrives, the call ends with {@code RESOURCE_EXHAUSTED}. If a network thread stays late, it sheds
 * the databases that send it more than the mean one.
 *
 * <p>A transfer is stalled once it has moved less than 64 KiB in 2 s. While memory is plentiful, a stalled client keeps its connection,
 * because it may only be paused. It loses it if it stalls inside a message while other work is refused memory, or reads no responses while
 * those hold over half of their limit. Requests behind one that waits for memory stay in the stream's HTTP/2 window. Once all windows
 * hold an eighth of the pool, the waiting requests are shed.
 */
package io.varve.server.rpc;
