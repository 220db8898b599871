package io.varve.cli.transaction;

import io.varve.cli.command.ReadCommand;
import io.varve.cli.output.Fields;
import io.varve.client.VarveClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "list", description = "Lists the open transactions of a database and their leases, oldest first.")
final class TransactionListCommand extends ReadCommand {
    @Parameters(paramLabel = "DB", description = "The database.")
    private String database = "";

    @Override
    protected void runRead(VarveClient client) throws IOException {
        printResult(new Fields()
                .addRows(
                        "transactions",
                        client.getDatabase(database).listTransactions(),
                        TransactionDescribeCommand::describeTransaction));
    }
}
