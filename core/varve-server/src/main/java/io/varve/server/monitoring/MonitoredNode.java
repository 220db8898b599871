package io.varve.server.monitoring;

import io.varve.engine.shard.Shard;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.server.placement.NodeHealth;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What monitoring reads from a node. */
public interface MonitoredNode {
    String getId();

    ClusterDescriptor getStatus();

    CompletableFuture<NodeHealth> readHealth();

    List<Shard> getShards();
}
