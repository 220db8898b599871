package io.varve.cli.table;

import io.varve.cli.output.Fields;
import io.varve.client.Job;
import io.varve.table.Column;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "widen-column", description = "Gives a column a type that holds all its values, and rewrites no block.")
final class TableWidenColumnCommand extends TableMutationCommand {
    @Parameters(
            index = "2",
            paramLabel = "COLUMN=TYPE",
            description = "The column and its new SQL type, such as id=BIGINT.")
    private String definition = "";

    @Override
    protected Fields runMutation(Job job) {
        Column column = TableCreateCommand.parseColumns(List.of(definition)).get(0);
        return describeCommit(getTable(job)
                .widenColumn(column.name(), column.type(), createWriteOptions("Widen column " + column.name())));
    }
}
