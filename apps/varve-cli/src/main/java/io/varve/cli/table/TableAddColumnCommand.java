package io.varve.cli.table;

import io.varve.cli.output.Fields;
import io.varve.client.Job;
import io.varve.table.Column;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "add-column", description = "Adds a column, which is null in existing rows.")
final class TableAddColumnCommand extends TableMutationCommand {

    @Parameters(
            index = "2",
            paramLabel = "COLUMN=TYPE",
            description = "The column and its SQL type, such as note=VARCHAR.")
    private String definition = "";

    @Override
    protected Fields runMutation(Job job) {
        Column column = TableCreateCommand.parseColumns(List.of(definition)).get(0);
        return describeCommit(getTable(job).addColumn(column, createWriteOptions("Add column " + column.name())));
    }
}
