package io.varve.cli.database;

import io.varve.cli.command.ReadCommand;
import io.varve.cli.output.Fields;
import io.varve.client.DatabaseInfo;
import io.varve.client.VarveClient;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "list", description = "Lists the databases in name order.")
final class DatabaseListCommand extends ReadCommand {
    @Override
    protected void runRead(VarveClient client) throws IOException {
        printResult(new Fields().addRows("databases", client.listDatabases(), DatabaseListCommand::describeDatabase));
    }

    private static Fields describeDatabase(DatabaseInfo database) {
        return new Fields()
                .add("name", database.name())
                .add("version", database.version())
                .add("commit_time", database.commitTime());
    }
}
