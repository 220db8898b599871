package io.varve.cli.database;

import io.varve.cli.command.ConfirmationOptions;
import io.varve.cli.command.JobCommand;
import io.varve.cli.output.Fields;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.ReleaseEstimate;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drop", description = "Removes a database and all of its versions permanently, and frees their blocks.")
class DatabaseDropCommand extends JobCommand {
    @Parameters(index = "0", paramLabel = "DB", description = "The database.")
    private String name = "";

    @Option(
            names = "--force",
            description = "Deletes its tags and aborts its open transactions, which otherwise prevent the drop.")
    private boolean isForced;

    @Option(
            names = "--observed-version",
            paramLabel = "N",
            description = "The latest version that you saw. The drop fails if the name has another database by now.")
    private @Nullable Long observedVersion;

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
                job, () -> estimateDrop(job.getDatabase()), confirmed -> describeCommit(dropDatabase(job, confirmed)));
    }

    private ReleaseEstimate estimateDrop(Database database) {
        return observedVersion == null ? database.estimateDrop() : database.estimateDrop(observedVersion);
    }

    private CommitResult dropDatabase(Job job, Optional<ReleaseEstimate> confirmed) {
        if (confirmed.isPresent()) {
            return job.dropDatabase(isForced, confirmed.get());
        }
        return observedVersion == null ? job.dropDatabase(isForced) : job.dropDatabase(isForced, observedVersion);
    }
}
