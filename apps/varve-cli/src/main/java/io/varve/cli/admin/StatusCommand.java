package io.varve.cli.admin;

import com.google.common.base.Strings;
import io.varve.cli.command.ClusterOptions;
import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.client.ClusterStatus;
import io.varve.client.VarveClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "status", description = "Shows the nodes, shards and leaders of a cluster.")
public final class StatusCommand extends Subcommand {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    protected void runCommand() throws IOException {
        try (VarveClient client = cluster.openClient()) {
            ClusterStatus status = client.getClusterStatus();
            printResult(new Fields()
                    .add("cluster_id", status.clusterId())
                    .addRows("nodes", status.nodes(), node -> describeNode(node, status))
                    .addRows("shards", status.shards(), StatusCommand::describeShard));
        }
    }

    private static Fields describeNode(ClusterStatus.NodeInfo node, ClusterStatus status) {
        return new Fields()
                .add("id", node.id())
                .add("address", node.address())
                .add("http_address", Strings.emptyToNull(node.httpAddress()))
                .add("pid", node.pid())
                .add(
                        "shard_count",
                        status.shards().stream()
                                .filter(shard -> shard.leaderId().equals(node.id()))
                                .count());
    }

    private static Fields describeShard(ClusterStatus.ShardInfo shard) {
        return new Fields()
                .add("shard", shard.shard())
                .add("epoch", shard.epoch())
                .add("leader", Strings.emptyToNull(shard.leaderId()))
                .add("leader_address", Strings.emptyToNull(shard.leaderAddress()))
                .add("standby_address", Strings.emptyToNull(shard.standbyAddress()));
    }
}
