package io.varve.cli.table;

import io.varve.cli.output.Fields;
import io.varve.client.Job;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "set-sort-key",
        description = "Chooses the columns by which compaction sorts rows. It rewrites no block.")
final class TableSetSortKeyCommand extends TableMutationCommand {
    @Parameters(
            index = "2",
            arity = "0..1",
            split = ",",
            paramLabel = "COLUMN",
            description = "The columns. Without any, the table has no sort key.")
    private List<String> columns = new ArrayList<>();

    @Override
    protected Fields runMutation(Job job) {
        return describeCommit(getTable(job).setSortKey(columns, createWriteOptions("Set sort key " + columns)));
    }
}
