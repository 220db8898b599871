package io.varve.client;

import io.varve.protocol.Requests;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.Response;
import java.util.List;

/** The cluster as the node {@code responderId} sees it. {@code shards} is in shard order. */
public record ClusterStatus(
        String clusterId, String responderId, List<NodeInfo> nodes, List<ShardInfo> shards, String storeUri) {
    /** A live node. */
    public record NodeInfo(String id, String address, String httpAddress, long pid) {}

    /** A shard. The strings are empty if the responder knows no leader or no standby. */
    public record ShardInfo(int shard, String leaderId, String leaderAddress, long epoch, String standbyAddress) {}

    /** Returns the shard that holds {@code database}. */
    public ShardInfo getShard(String database) {
        return shards.get(Requests.getShard(database, shards.size()));
    }

    static ClusterStatus fromResponse(Response response) {
        ClusterDescriptor cluster = response.getCluster();
        return new ClusterStatus(
                cluster.getClusterId(),
                cluster.getResponderId(),
                cluster.getNodesList().stream()
                        .map(node ->
                                new NodeInfo(node.getId(), node.getAddress(), node.getHttpAddress(), node.getPid()))
                        .toList(),
                cluster.getShardsList().stream()
                        .map(shard -> new ShardInfo(
                                shard.getShard(),
                                shard.getLeaderId(),
                                shard.getLeaderId().isEmpty() ? "" : shard.getLeaderAddress(),
                                shard.getEpoch(),
                                shard.getStandbyAddress()))
                        .toList(),
                cluster.getStoreUri());
    }
}
