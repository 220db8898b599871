package io.varve.cli.history;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.client.VersionInfo;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "history", description = "Lists the versions of a database, newest first.")
public final class HistoryCommand extends DatabaseReadCommand {
    @Parameters(paramLabel = "DB", description = "The database.")
    private String databaseName = "";

    @Option(names = "--limit", paramLabel = "N", description = "The maximum number of versions. Default: all.")
    private long limit = Long.MAX_VALUE;

    @Mixin
    private SnapshotOptions snapshotOptions = new SnapshotOptions();

    @Override
    protected void runRead(VarveClient client) throws IOException {
        checkArgument(limit >= 1, "--limit is %s; expected at least 1", limit);
        Database database = getDatabase(client, databaseName);
        long maxVersion = snapshotOptions.getSnapshot(database).getVersion();
        printResult(new Fields()
                .addRows(
                        "versions", database.listHistory(0, maxVersion).limit(limit), HistoryCommand::describeVersion));
    }

    static Fields describeVersion(VersionInfo version) {
        List<VersionInfo.Change> changes = version.changes();
        return new Fields()
                .add("version", version.version())
                .add("commit_time", version.commitTime())
                .add(
                        "tables",
                        changes.isEmpty()
                                ? version.restoredTables()
                                : changes.stream()
                                        .map(VersionInfo.Change::table)
                                        .toList())
                .add(
                        "added_blocks",
                        changes.stream()
                                .mapToInt(VersionInfo.Change::addedBlockCount)
                                .sum())
                .add(
                        "removed_blocks",
                        changes.stream()
                                .mapToInt(change -> change.removedBlockIds().size())
                                .sum())
                .add(
                        "marked_rows",
                        changes.stream()
                                .mapToInt(VersionInfo.Change::markedRowCount)
                                .sum())
                .add(
                        "restored_version",
                        version.restoredVersion().isPresent()
                                ? version.restoredVersion().getAsLong()
                                : null)
                .add("request_id", version.requestId())
                .add("idempotency_key", version.idempotencyKey())
                .add("message", version.message());
    }
}
