package io.varve.cli.table;

import io.varve.cli.command.MutationCommand;
import io.varve.cli.output.Fields;
import io.varve.client.VarveClient;
import io.varve.table.Column;
import io.varve.table.Table;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "add-column", description = "Adds a column, which is null in existing rows.")
final class TableAddColumnCommand extends TableMutationCommand {
    @Mixin
    private TableArguments target = new TableArguments();

    @Parameters(
            index = "2",
            paramLabel = "COLUMN=TYPE",
            description = "The column and its SQL type, such as note=VARCHAR.")
    private String definition = "";

    @Override
    protected Fields runMutation(VarveClient client) {
        Column column = TableCreateCommand.parseColumns(List.of(definition)).get(0);
        return MutationCommand.describeCommit(new Table(client.getDatabase(target.database), target.table)
                .addColumn(column, createWriteOptions(target.database, null, "Add column " + column.name())));
    }
}
