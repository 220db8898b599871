package io.varve.cli.database;

import io.varve.cli.command.ConfirmationOptions;
import io.varve.cli.command.MutationCommand;
import io.varve.cli.output.Fields;
import io.varve.client.Job;
import java.io.IOException;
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
    protected String getDatabaseName() {
        return name;
    }

    @Override
    protected boolean isDryRun() {
        return confirmation.isDryRun();
    }

    @Override
    protected Fields runMutation(Job job) throws IOException {
        confirmation.requireConfirmation();
        return confirmation.runConfirmed(
                job,
                job.getDatabase()::estimateDrop,
                confirmed -> describeCommit(
                        confirmed.isPresent()
                                ? job.dropDatabase(isForced, confirmed.get())
                                : job.dropDatabase(isForced)));
    }
}
