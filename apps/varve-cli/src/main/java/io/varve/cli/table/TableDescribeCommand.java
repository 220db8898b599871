package io.varve.cli.table;

import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.client.VarveClient;
import io.varve.table.Column;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "describe", description = "Shows the columns and the size of a typed table.")
final class TableDescribeCommand extends DatabaseReadCommand {
    @Mixin
    private TableArguments source = new TableArguments();

    @Mixin
    private SnapshotOptions snapshotOptions = new SnapshotOptions();

    @Override
    protected void runRead(VarveClient client) throws IOException {
        TableSnapshot table =
                TableSnapshot.open(snapshotOptions.getSnapshot(getDatabase(client, source.database)), source.table);
        TableSnapshot.Size size = table.computeSize();
        printResult(addColumns(
                new Fields()
                        .add("name", table.getName())
                        .add("version", table.getVersion())
                        .add("row_count", size.rowCount())
                        .add("block_count", size.blockCount())
                        .add("stored_bytes", size.storedBytes())
                        .add(
                                "sort_key",
                                table.getSortKey().stream().map(Column::name).toList()),
                table.getSchema()));
    }

    static Fields addColumns(Fields result, TableSchema schema) {
        return result.addRows(
                "columns",
                schema.columns(),
                column -> new Fields().add("name", column.name()).add("type", column.type()));
    }
}
