package io.varve.server.routing;

/**
 * Where this node sends the requests for a shard.
 *
 * @param isLocal whether this node leads the shard or is taking it over
 * @param address the address of the remote leader, or empty
 * @param nodeId the id by which a request names the remote leader, or empty
 * @param epoch the epoch of the remote leader
 * @param isPartitioned whether this node cannot reach the remote leader, and expects no takeover
 */
public record Destination(boolean isLocal, String address, String nodeId, long epoch, boolean isPartitioned) {
    public static final Destination LOCAL = new Destination(true, "", "", 0, false);
    public static final Destination UNKNOWN = new Destination(false, "", "", 0, false);

    public boolean isRemote() {
        return !address.isEmpty();
    }
}
