package io.varve.cli.admin;

import com.google.common.base.Strings;
import io.varve.cli.command.ClusterOptions;
import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.cli.output.OutputFormat;
import io.varve.client.ClusterStatus;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows the nodes of a cluster, and how many shards each leads.")
public final class StatusCommand extends Subcommand {
    @Option(names = "--shards", description = "Also lists each shard, as the JSON output always does.")
    private boolean listsShards;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    protected void runCommand() throws IOException {
        try (VarveClient client = cluster.openClient()) {
            ClusterStatus status = client.getClusterStatus();
            Fields result = new Fields()
                    .add("cluster_id", status.clusterId())
                    .add(
                            "connection_string",
                            cluster.getConnectionString()
                                    .withClusterId(status.clusterId())
                                    .toString())
                    .add("shard_count", status.shards().size())
                    .add(
                            "leaderless_shard_count",
                            countShards(
                                    status,
                                    shard -> status.nodes().stream()
                                            .noneMatch(node -> node.id().equals(shard.leaderId()))))
                    .addRows("nodes", status.nodes(), node -> describeNode(node, status));
            if (listsShards || getInvocation().getFormat() == OutputFormat.JSON) {
                result.addRows("shards", status.shards(), StatusCommand::describeShard);
            }
            printResult(result);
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
                        countShards(status, shard -> shard.leaderId().equals(node.id())))
                .add(
                        "standby_shard_count",
                        countShards(status, shard -> shard.standbyAddress().equals(node.address())));
    }

    private static long countShards(ClusterStatus status, Predicate<ClusterStatus.ShardInfo> filter) {
        return status.shards().stream().filter(filter).count();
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
