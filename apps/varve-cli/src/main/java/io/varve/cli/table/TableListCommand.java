package io.varve.cli.table;

import io.varve.cli.command.ReadCommand;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.table.TableSchema;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "list", description = "Lists the tables of a database.")
final class TableListCommand extends ReadCommand {
    @Parameters(paramLabel = "DB", description = "The database.")
    private String database = "";

    @Mixin
    private SnapshotOptions snapshotOptions = new SnapshotOptions();

    @Override
    protected void runRead(VarveClient client) throws IOException {
        Snapshot snapshot = snapshotOptions.getSnapshot(client.getDatabase(database));
        printResult(new Fields()
                .add("version", snapshot.getVersion())
                .addRows("tables", snapshot.listTables(), table -> {
                    Optional<TableSchema> schema = TableSchema.fromTable(table);
                    return new Fields()
                            .add("name", table.getName())
                            .add("kind", schema.isPresent() ? "typed" : "raw")
                            .add(
                                    "column_count",
                                    schema.map(present -> present.columns().size())
                                            .orElse(null));
                }));
    }
}
