package io.varve.client.internal.routing;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.varve.protocol.UploaderHints;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Spreads the requests whose blocks the receiving node uploads, and which therefore need not go to their leader. Thread-safe. */
final class UploaderSelector {
    /** The node that receives a larger request uploads its blocks. */
    private static final int MAX_LEADER_ROUTED_BYTES = 1 << 20;

    /** Bounds the connections of a client in a large cluster. */
    private static final int MAX_NODE_COUNT = 8;

    /** The uploaders for large requests, which were chosen among {@code knownNodes}. */
    private record Choice(List<NodeState> knownNodes, List<NodeState> uploaders, int offset) {}

    private final ShardMap shardMap;
    private final UploaderHints hints;
    private final AtomicInteger selectionCount = new AtomicInteger();
    private volatile @Nullable Choice choice;

    UploaderSelector(ShardMap shardMap, UploaderHints hints) {
        this.hints = hints;
        this.shardMap = shardMap;
    }

    static boolean isLarge(Request request) {
        return request.getSerializedSize() > MAX_LEADER_ROUTED_BYTES;
    }

    void recordResponse(Request request, Response response) {
        hints.recordResponse(request, response);
    }

    /** Returns the next uploader for {@code request} that passes {@code isUsable}, or null if it needs or has none. */
    @Nullable
    NodeState selectUploader(Request request, Predicate<NodeState> isUsable) {
        List<NodeState> nodes = isLarge(request)
                ? listUploaders(request)
                : Lists.transform(hints.findUploaders(request), shardMap::getNode);
        for (int count = 0; count < nodes.size(); count++) {
            NodeState node = nodes.get(Math.floorMod(selectionCount.getAndIncrement(), nodes.size()));
            if (isUsable.test(node)) {
                return node;
            }
        }
        return null;
    }

    /** A node on this host saves a transfer. Otherwise the random id of its first request gives each client other nodes. */
    private List<NodeState> listUploaders(Request request) {
        List<NodeState> nodes = shardMap.getNodes();
        Choice known = choice;
        if (known == null || !known.knownNodes().equals(nodes)) {
            int offset = known == null ? request.getRequestId().hashCode() : known.offset();
            List<NodeState> local =
                    nodes.stream().filter(node -> isLocal(node.getAddress())).toList();
            List<NodeState> candidates = new ArrayList<>(local.isEmpty() ? nodes : local);
            Collections.rotate(candidates, offset);
            known = new Choice(nodes, candidates.stream().limit(MAX_NODE_COUNT).toList(), offset);
            choice = known;
        }
        return known.uploaders();
    }

    /** Resolves no name, because that would block. */
    private static boolean isLocal(String address) {
        try {
            String host = HostAndPort.fromString(address).getHost();
            if (!InetAddresses.isInetAddress(host)) {
                return host.equals("localhost");
            }
            InetAddress ipAddress = InetAddresses.forString(host);
            return ipAddress.isLoopbackAddress() || NetworkInterface.getByInetAddress(ipAddress) != null;
        } catch (SocketException | IllegalArgumentException e) {
            return false;
        }
    }
}
