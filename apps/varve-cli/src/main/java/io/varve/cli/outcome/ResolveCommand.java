package io.varve.cli.outcome;

import io.varve.cli.command.ClusterOptions;
import io.varve.cli.command.SentMutation;
import io.varve.cli.command.Subcommand;
import io.varve.client.RequestIdentity;
import io.varve.client.VarveClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "resolve", description = "Returns the final outcome of a request, and cancels it if it has none.")
public final class ResolveCommand extends Subcommand {
    @Parameters(paramLabel = "DB", description = "The database.")
    private String database = "";

    @Mixin
    private IdentityOptions identityOptions = new IdentityOptions();

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    protected void runCommand() throws IOException {
        RequestIdentity identity = identityOptions.getIdentity();
        try (VarveClient client = cluster.openClient()) {
            getInvocation().recordMutation(new SentMutation(cluster, database, identity));
            printResult(
                    OutcomeCommand.describeOutcome(client.getDatabase(database).resolve(identity)));
        }
    }
}
