package io.varve.client.internal.routing;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.ShardDescriptor;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The known nodes and shard leaders. It may be stale, which costs only time because any node forwards any request. */
public final class ShardMap {
    /** {@code changeNanos} is when the client learned of this leader. */
    record Route(@Nullable NodeState leader, @Nullable NodeState standby, long epoch, long changeNanos) {
        static final Route UNKNOWN = new Route(null, null, 0, 0);
    }

    public static final int UNKNOWN_SHARD = -1;
    private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final List<String> endpoints;
    private volatile List<NodeState> nodes;
    private volatile AtomicReferenceArray<Route> routes = new AtomicReferenceArray<>(0);
    private volatile List<String> memberAddresses = List.of();
    private volatile long nextRefreshNanos;

    /** Null after a change of a leader. */
    private volatile @Nullable List<NodeState> leadingEndpoints;

    @GuardedBy("this")
    private final Map<String, NodeState> nodesByAddress = new LinkedHashMap<>();

    public ShardMap(List<String> endpoints) {
        this.endpoints = endpoints;
        for (String endpoint : endpoints) {
            nodesByAddress.put(endpoint, new NodeState(endpoint, /* isEndpoint= */ true));
        }
        nodes = List.copyOf(nodesByAddress.values());
    }

    /** Returns the endpoints in their configured order, followed by the discovered nodes. */
    List<NodeState> getNodes() {
        return nodes;
    }

    /** Returns the endpoints that the cluster has not reported as the addresses of its nodes. */
    List<String> listUnconfirmedEndpoints() {
        return endpoints.stream()
                .filter(endpoint -> !memberAddresses.contains(endpoint))
                .toList();
    }

    /** Returns the endpoints that lead a shard, or none if the first has never led one. */
    List<NodeState> getLeadingEndpoints() {
        List<NodeState> known = leadingEndpoints;
        return known == null ? findLeadingEndpoints() : known;
    }

    private synchronized List<NodeState> findLeadingEndpoints() {
        Set<@Nullable NodeState> leaders = IntStream.range(0, routes.length())
                .mapToObj(shard -> getRoute(shard).leader())
                .collect(Collectors.toCollection(HashSet::new));
        List<NodeState> found = nodes.stream()
                .filter(node -> leaders.contains(node) && endpoints.contains(node.getAddress()))
                .toList();
        found.forEach(node -> node.hasLed = true);
        // A spare has capacity of its own, so the nearest one is best.
        found = nodes.get(0).hasLed ? found : List.of();
        leadingEndpoints = found;
        return found;
    }

    public int getShard(Request request) {
        return findShard(request, routes.length());
    }

    /** {@code shardCount} is zero if it is unknown. */
    static int findShard(Request request, int shardCount) {
        boolean isKnown =
                request.getListDatabases().getShard() < shardCount && Requests.getKind(request) != Requests.Kind.NODE;
        return isKnown ? Requests.getShard(request, shardCount) : UNKNOWN_SHARD;
    }

    Route getRoute(int shard) {
        AtomicReferenceArray<Route> current = routes;
        return shard >= 0 && shard < current.length() ? current.get(shard) : Route.UNKNOWN;
    }

    /** Returns the node at the non-empty {@code address}, which a response has named. */
    synchronized NodeState getNode(String address) {
        return requireNonNull(findOrAddNode(address), "address is empty");
    }

    /** Returns whether the next probe should fetch all nodes and shards. */
    boolean isRefreshDue(long nowNanos) {
        return nowNanos >= nextRefreshNanos;
    }

    synchronized void applyLeaderHint(int shard, String address, long nowNanos) {
        if (shard < 0 || shard >= routes.length()) {
            return;
        }
        Route route = routes.get(shard);
        NodeState leader = findOrAddNode(address);
        if (leader != route.leader()) {
            routes.set(shard, new Route(leader, route.standby(), route.epoch(), nowNanos));
            leadingEndpoints = null;
        }
    }

    synchronized void applyDescriptor(ClusterDescriptor cluster, long nowNanos) {
        leadingEndpoints = null;

        if (!cluster.getFiltered()) {
            replaceRoutes(cluster, nowNanos);
        } else if (routes.length() > 0) {
            for (ShardDescriptor reported : cluster.getShardsList()) {
                routes.set(reported.getShard(), mergeRoute(getRoute(reported.getShard()), reported, nowNanos));
            }
        }
    }

    @GuardedBy("this")
    private void replaceRoutes(ClusterDescriptor cluster, long nowNanos) {
        nextRefreshNanos = nowNanos + REFRESH_INTERVAL_NANOS;

        Set<@Nullable NodeState> usedNodes = new HashSet<>();
        for (NodeDescriptor descriptor : cluster.getNodesList()) {
            usedNodes.add(findOrAddNode(descriptor.getAddress()));
        }
        memberAddresses =
                cluster.getNodesList().stream().map(NodeDescriptor::getAddress).toList();
        AtomicReferenceArray<Route> newRoutes = new AtomicReferenceArray<>(cluster.getShardsCount());
        for (int shard = 0; shard < newRoutes.length(); shard++) {
            Route route = mergeRoute(getRoute(shard), cluster.getShards(shard), nowNanos);
            newRoutes.set(shard, route);
            usedNodes.add(route.leader());
            usedNodes.add(route.standby());
        }
        routes = newRoutes;
        nodesByAddress.values().removeIf(node -> !usedNodes.contains(node) && !endpoints.contains(node.getAddress()));
        nodes = List.copyOf(nodesByAddress.values());
    }

    @GuardedBy("this")
    private Route mergeRoute(Route known, ShardDescriptor reported, long nowNanos) {
        if (reported.getEpoch() < known.epoch()) {
            return known;
        }
        NodeState leader = findOrAddNode(reported.getLeaderAddress());
        return new Route(
                leader,
                findOrAddNode(reported.getStandbyAddress()),
                reported.getEpoch(),
                leader == known.leader() ? known.changeNanos() : nowNanos);
    }

    @GuardedBy("this")
    private @Nullable NodeState findOrAddNode(String address) {
        if (address.isEmpty()) {
            return null;
        }
        NodeState node = nodesByAddress.get(address);
        if (node == null) {
            node = new NodeState(address, /* isEndpoint= */ false);
            nodesByAddress.put(address, node);
            nodes = List.copyOf(nodesByAddress.values());
        }

        return node;
    }
}
