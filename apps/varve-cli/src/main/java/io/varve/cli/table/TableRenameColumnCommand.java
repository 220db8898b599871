package io.varve.cli.table;

import io.varve.cli.output.Fields;
import io.varve.client.Job;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "rename-column", description = "Renames a column, and rewrites no block.")
final class TableRenameColumnCommand extends TableMutationCommand {
    @Parameters(index = "2", paramLabel = "OLD", description = "The column's name.")
    private String oldName = "";

    @Parameters(index = "3", paramLabel = "NEW", description = "Its new name.")
    private String newName = "";

    @Override
    protected Fields runMutation(Job job) {
        return describeCommit(getTable(job)
                .renameColumn(oldName, newName, createWriteOptions("Rename column " + oldName + " to " + newName)));
    }
}
