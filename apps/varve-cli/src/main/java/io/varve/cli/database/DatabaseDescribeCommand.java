package io.varve.cli.database;

import com.google.common.base.Strings;
import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.client.ClusterStatus;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "describe", description = "Shows the version, leader and tables of a database.")
final class DatabaseDescribeCommand extends DatabaseReadCommand {
    @Parameters(paramLabel = "NAME", description = "The database.")
    private String name = "";

    @Mixin
    private SnapshotOptions snapshotOptions = new SnapshotOptions();

    @Override
    protected void runRead(VarveClient client) throws IOException {
        Snapshot snapshot = snapshotOptions.getSnapshot(getDatabase(client, name));
        ClusterStatus.ShardInfo shard = client.getClusterStatus().getShard(name);
        printResult(new Fields()
                .add("name", name)
                .add("version", snapshot.getVersion())
                .add("commit_time", snapshot.getCommitTime())
                .add("shard", shard.shard())
                .add("leader", Strings.emptyToNull(shard.leaderId()))
                .add("leader_address", Strings.emptyToNull(shard.leaderAddress()))
                .addRows("tables", snapshot.listTables(), table -> new Fields().add("table", table.getName())));
    }
}
