package io.varve.cli.table;

import io.varve.cli.output.Fields;
import io.varve.client.Job;
import picocli.CommandLine.Command;

@Command(name = "drop", description = "Removes a table, in one new version. Earlier versions keep it.")
final class TableDropCommand extends TableMutationCommand {

    @Override
    protected Fields runMutation(Job job) {
        return describeCommit(getTable(job).drop(createWriteOptions("Drop table")));
    }
}
