package io.varve.cli.history;

import com.google.common.primitives.Longs;
import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.output.Fields;
import io.varve.client.BlockChange;
import io.varve.client.Database;
import io.varve.client.Diff;
import io.varve.client.TableDiff;
import io.varve.client.VarveClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "diff", description = "Lists the tables, or the blocks of one table, that differ between two versions.")
public final class DiffCommand extends DatabaseReadCommand {
    @Parameters(index = "0", paramLabel = "DB", description = "The database.")
    private String databaseName = "";

    @Parameters(index = "1", paramLabel = "FROM", description = "A version number or a tag.")
    private String from = "";

    @Parameters(
            index = "2",
            arity = "0..1",
            paramLabel = "TO",
            description = "A version number or a tag. Default: the latest version.")
    private @Nullable String to;

    @Option(
            names = "--table",
            paramLabel = "TABLE",
            description = "Lists the added, removed and marked blocks of this table.")
    private @Nullable String table;

    @Override
    protected void runRead(VarveClient client) throws IOException {
        Database database = getDatabase(client, databaseName);
        long fromVersion = resolveVersion(database, from);
        long toVersion = to == null ? database.getSnapshot().getVersion() : resolveVersion(database, to);
        Diff diff = database.diff(fromVersion, toVersion);
        Fields result = new Fields().add("from_version", fromVersion).add("to_version", toVersion);
        printResult(
                table == null
                        ? result.addRows("tables", diff.listTables(), DiffCommand::describeTable)
                        : result.addRows("blocks", diff.listBlocks(table), DiffCommand::describeBlock));
    }

    private static long resolveVersion(Database database, String versionOrTag) {
        Long version = Longs.tryParse(versionOrTag);
        return version == null ? database.getSnapshot(versionOrTag).getVersion() : version;
    }

    private static Fields describeTable(TableDiff diff) {
        return new Fields()
                .add("table", diff.table())
                .add("change", diff.kind())
                .add("metadata_changed", diff.metadataChanged())
                .add("added_blocks", diff.addedBlockCount())
                .add("added_bytes", diff.addedBytes())
                .add("removed_blocks", diff.removedBlockCount())
                .add("removed_bytes", diff.removedBytes())
                .add("marked_rows", diff.markedRowCount())
                .add("unmarked_rows", diff.unmarkedRowCount());
    }

    private static Fields describeBlock(BlockChange change) {
        return new Fields()
                .add("id", change.block().getId())
                .add("change", change.previous().isPresent() ? "marked" : change.added() ? "added" : "removed")
                .add("stored_size", change.block().getStoredSize());
    }
}
