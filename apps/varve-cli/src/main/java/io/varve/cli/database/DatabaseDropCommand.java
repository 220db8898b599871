package io.varve.cli.database;

import io.varve.cli.command.ConfirmationOptions;
import io.varve.cli.command.MutationCommand;
import io.varve.cli.output.Fields;
import io.varve.client.VarveClient;
import io.varve.protocol.RequestId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drop", description = "Removes a database and all of its versions permanently, and frees their blocks.")
final class DatabaseDropCommand extends MutationCommand {
    @Parameters(paramLabel = "NAME", description = "The database.")
    private String name = "";

    @Option(
            names = "--force",
            description = "Deletes its tags and aborts its open transactions, which otherwise prevent the drop.")
    private boolean isForced;

    @Mixin
    private ConfirmationOptions confirmation = new ConfirmationOptions();

    @Override
    protected Fields runMutation(VarveClient client) {
        return confirmation.runConfirmed(
                name, () -> readBeforeMutation(client, name, null, client.getDatabase(name)::estimateDrop), () -> {
                    RequestId requestId = beginMutation(client, name, null);
                    return describeCommit(
                            isForced
                                    ? client.forceDropDatabase(name, requestId)
                                    : client.dropDatabase(name, requestId));
                });
    }
}
