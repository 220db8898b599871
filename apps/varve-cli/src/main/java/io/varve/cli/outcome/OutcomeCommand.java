package io.varve.cli.outcome;

import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.command.Invocation;
import io.varve.cli.command.MutationCommand;
import io.varve.cli.output.Fields;
import io.varve.client.CommitResult;
import io.varve.client.Outcome;
import io.varve.client.VarveClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "outcome", description = "Looks up a request. One that is not found may still execute.")
public final class OutcomeCommand extends DatabaseReadCommand {
    @Parameters(paramLabel = "DB", description = "The database.")
    private String database = "";

    @Mixin
    private IdentityOptions identityOptions = new IdentityOptions();

    @Override
    protected void runRead(VarveClient client) throws IOException {
        printResult(describeOutcome(
                getInvocation(), getDatabase(client, database).getOutcome(identityOptions.getIdentity())));
    }

    static Fields describeOutcome(Invocation invocation, Outcome outcome) {
        Fields fields = new Fields()
                .add("outcome", outcome.state())
                .add("version", outcome.commit().map(CommitResult::version).orElse(null));
        outcome.commit()
                .ifPresent(
                        commit -> fields.add("request_id", commit.requestId()).add("commit_time", commit.commitTime()));
        outcome.commit().ifPresent(commit -> MutationCommand.reportIfUndone(invocation, commit, fields));
        outcome.refusal()
                .ifPresent(refusal -> fields.add("refusal", refusal.getCode()).add("message", refusal.getMessage()));
        return fields.add("explanation", outcome.explanation());
    }
}
