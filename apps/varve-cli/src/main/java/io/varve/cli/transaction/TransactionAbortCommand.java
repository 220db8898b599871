package io.varve.cli.transaction;

import io.varve.cli.command.MutationCommand;
import io.varve.cli.output.Fields;
import io.varve.client.Job;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "abort", description = "Aborts a transaction, whoever owns it. Repeating the command is safe.")
final class TransactionAbortCommand extends MutationCommand {
    @Parameters(index = "0", paramLabel = "DB", description = "The database.")
    private String database = "";

    @Parameters(index = "1", paramLabel = "ID", description = "The transaction.")
    private String id = "";

    @Override
    protected String getDatabaseName() {
        return database;
    }

    @Override
    protected Fields runMutation(Job job) {
        return TransactionDescribeCommand.describeTransaction(job.getDatabase().abortTransaction(id));
    }
}
