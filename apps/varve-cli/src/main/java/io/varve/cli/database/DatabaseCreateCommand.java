package io.varve.cli.database;

import io.varve.cli.command.JobCommand;
import io.varve.cli.output.Fields;
import io.varve.client.Job;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "create", description = "Creates an empty database. A new name starts at version 0.")
final class DatabaseCreateCommand extends JobCommand {
    @Parameters(paramLabel = "NAME", description = "The database.")
    private String name = "";

    @Override
    protected String getDatabaseName() {
        return name;
    }

    @Override
    protected Fields runMutation(Job job) {
        return describeCommit(job.createDatabase());
    }
}
