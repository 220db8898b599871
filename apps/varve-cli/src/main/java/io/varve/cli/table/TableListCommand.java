package io.varve.cli.table;

import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.client.Snapshot;
import io.varve.client.TableInfo;
import io.varve.client.VarveClient;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "list", description = "Lists the tables of a database.")
final class TableListCommand extends DatabaseReadCommand {
    @Parameters(paramLabel = "DB", description = "The database.")
    private String database = "";

    @Mixin
    private SnapshotOptions snapshotOptions = new SnapshotOptions();

    @Override
    protected void runRead(VarveClient client) throws IOException {
        Snapshot snapshot = snapshotOptions.getSnapshot(getDatabase(client, database));
        printResult(new Fields()
                .add("version", snapshot.getVersion())
                .addRows("tables", snapshot.listTables(), TableListCommand::describeTable));
    }

    private static Fields describeTable(TableInfo table) {
        Fields result = new Fields().add("name", table.getName());
        try {
            Optional<Integer> columnCount =
                    TableSchema.fromTable(table).map(schema -> schema.columns().size());
            return result.add("kind", columnCount.isPresent() ? "typed" : "raw")
                    .add("column_count", columnCount.orElse(null));
        } catch (TableException e) {
            return result.add("kind", "invalid").add("column_count", null);
        }
    }
}
