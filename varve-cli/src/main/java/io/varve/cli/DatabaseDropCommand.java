package io.varve.cli;

import io.varve.cli.output.Fields;
import io.varve.client.VarveClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "drop", description = "Removes a database and all of its versions, permanently.")
final class DatabaseDropCommand extends MutationCommand {
    @Parameters(paramLabel = "NAME", description = "The database.")
    private String name = "";

    @Override
    Fields runMutation(VarveClient client) {
        return describeCommit(client.dropDatabase(name, beginMutation(client, name, null)));
    }
}
