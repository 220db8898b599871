package io.varve.cli.history;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.cli.command.CommitOptions;
import io.varve.cli.command.MutationCommand;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.client.Database;
import io.varve.client.RestoreBuilder;
import io.varve.client.VarveClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Commits a new version with the content of an earlier one. No data is copied.")
public final class RestoreCommand extends MutationCommand {
    @Parameters(paramLabel = "DB", description = "The database.")
    private String databaseName = "";

    @Mixin
    private SnapshotOptions source = new SnapshotOptions();

    @Mixin
    private CommitOptions options = new CommitOptions();

    @Override
    protected Fields runMutation(VarveClient client) {
        options.validateValues();
        checkArgument(source.isSpecified(), "One of --at-version, --as-of and --tag is required");
        Database database = client.getDatabase(databaseName);
        long version = readBeforeMutation(
                client, databaseName, options.getIdempotencyKey(), () -> source.resolveVersion(database));
        RestoreBuilder restore = database.newRestore(version).message(options.getMessage());
        options.getExpectedVersion().ifPresent(restore::expectVersion);
        if (options.getIdempotencyKey() != null) {
            restore.idempotencyKey(options.getIdempotencyKey());
        }
        return describeCommit(restore.requestId(beginMutation(client, databaseName, options.getIdempotencyKey()))
                        .commit())
                .add("restored_version", version);
    }
}
