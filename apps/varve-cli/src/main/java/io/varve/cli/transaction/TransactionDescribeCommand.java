package io.varve.cli.transaction;

import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.output.Fields;
import io.varve.client.TransactionInfo;
import io.varve.client.VarveClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "describe", description = "Shows an open or closed transaction.")
final class TransactionDescribeCommand extends DatabaseReadCommand {
    @Parameters(index = "0", paramLabel = "DB", description = "The database.")
    private String database = "";

    @Parameters(index = "1", paramLabel = "ID", description = "The transaction.")
    private String id = "";

    @Override
    protected void runRead(VarveClient client) throws IOException {
        printResult(describeTransaction(getDatabase(client, database).getTransaction(id)));
    }

    static Fields describeTransaction(TransactionInfo transaction) {
        Fields fields = new Fields()
                .add("id", transaction.id())
                .add("state", transaction.state())
                .add("base_version", transaction.baseVersion())
                .add("batch_count", transaction.batchCount())
                .add("block_count", transaction.blockCount())
                .add("stored_bytes", transaction.storedBytes())
                .add("lease_ms", transaction.lease().toMillis())
                .add("lease_remaining_ms", transaction.leaseRemaining().toMillis())
                .add("owner", transaction.owner());
        transaction.committedVersion().ifPresent(version -> fields.add("version", version));
        return fields;
    }
}
