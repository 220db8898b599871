package io.varve.cli.transaction;

import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.output.Fields;
import io.varve.client.VarveClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "list", description = "Lists the open transactions of a database and their leases, oldest first.")
final class TransactionListCommand extends DatabaseReadCommand {
    @Parameters(paramLabel = "DB", description = "The database.")
    private String database = "";

    @Override
    protected void runRead(VarveClient client) throws IOException {
        printResult(new Fields()
                .addRows(
                        "transactions",
                        getDatabase(client, database).listTransactions(),
                        TransactionDescribeCommand::describeTransaction));
    }
}
