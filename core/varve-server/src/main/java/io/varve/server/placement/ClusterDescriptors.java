package io.varve.server.placement;

import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.ShardDescriptor;
import io.varve.protocol.v1.ShardLeader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Describes a view for clients and operators. */
final class ClusterDescriptors {
    private ClusterDescriptors() {}

    /** Adds {@code members} and {@code leaders}, from which {@code placement} was computed, to {@code header}. */
    static ClusterDescriptor describeCluster(
            ClusterDescriptor header, List<Member> members, List<ShardLeader> leaders, Placement placement) {
        ClusterDescriptor.Builder cluster = header.toBuilder();
        Set<String> liveIds = new HashSet<>();
        for (Member member : members) {
            cluster.addNodes(member.getNode());
            liveIds.add(member.getNode().getId());
        }
        for (ShardLeader leader : leaders) {
            ShardDescriptor.Builder shard = cluster.addShardsBuilder()
                    .setShard(leader.getShard())
                    .setEpoch(leader.getEpoch())
                    .setLeaderAddress(leader.getNode().getAddress())
                    .setPreferredLeaderId(placement
                            .getMoves()
                            .getOrDefault(leader.getShard(), leader.getNode())
                            .getId());
            if (liveIds.contains(leader.getNode().getId())) {
                shard.setLeaderId(leader.getNode().getId());
            }
            placement
                    .findStandby(leader.getShard())
                    .ifPresent(standby -> shard.setStandbyAddress(standby.getAddress()));
        }
        return cluster.build();
    }
}
