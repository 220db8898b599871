package io.varve.cli.table;

import io.varve.cli.output.Fields;
import io.varve.client.Job;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "drop-column", description = "Removes a column, and rewrites no block. Earlier versions keep it.")
final class TableDropColumnCommand extends TableMutationCommand {
    @Parameters(index = "2", paramLabel = "NAME", description = "The column.")
    private String column = "";

    @Override
    protected Fields runMutation(Job job) {
        return describeCommit(getTable(job).dropColumn(column, createWriteOptions("Drop column " + column)));
    }
}
