package io.varve.cli.outcome;

import io.varve.cli.command.BranchOption;
import io.varve.cli.command.ClusterOptions;
import io.varve.cli.command.SentMutation;
import io.varve.cli.command.Subcommand;
import io.varve.client.Job;
import io.varve.client.RejectedException;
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
    private BranchOption branch = new BranchOption();

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    protected void runCommand() throws IOException {
        RequestIdentity identity = identityOptions.getIdentity();
        try (VarveClient client = cluster.openClient()) {
            Job job = branch.getDatabase(client, database).newJob(identity.idempotencyKey(), identity.requestId());
            getInvocation().recordMutation(new SentMutation(cluster, job));
            printResult(OutcomeCommand.describeOutcome(
                    getInvocation(), job.getDatabase().resolve(identity)));
        } catch (RejectedException e) {
            // The database name is invalid or has never been used.
            getInvocation().discardMutation();
            throw e;
        }
    }
}
