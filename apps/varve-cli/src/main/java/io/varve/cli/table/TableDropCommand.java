package io.varve.cli.table;

import io.varve.cli.command.MutationCommand;
import io.varve.cli.output.Fields;
import io.varve.client.VarveClient;
import io.varve.table.Table;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "drop", description = "Removes a table, in one new version. Earlier versions keep it.")
final class TableDropCommand extends TableMutationCommand {
    @Mixin
    private TableArguments target = new TableArguments();

    @Override
    protected Fields runMutation(VarveClient client) {
        return MutationCommand.describeCommit(new Table(client.getDatabase(target.database), target.table)
                .drop(createWriteOptions(target.database, null, "Drop table")));
    }
}
