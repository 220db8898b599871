package io.varve.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.cli.output.Fields;
import io.varve.client.Database;
import io.varve.client.RestoreBuilder;
import io.varve.client.VarveClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Commits a new version with the content of an earlier one. No data is copied.")
final class RestoreCommand extends MutationCommand {
    @Parameters(paramLabel = "DB", description = "The database.")
    private String databaseName = "";

    @Mixin
    private SnapshotOptions source = new SnapshotOptions();

    @Option(
            names = "--expected-version",
            paramLabel = "N",
            description = "Refuses the restore unless the database is at this version.")
    private @Nullable Long expectedVersion;

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description = "Names the job. Repeating the command with it returns the original result.")
    private @Nullable String idempotencyKey;

    @Option(
            names = {"-m", "--message"},
            paramLabel = "TEXT",
            description = "The message that the history shows.")
    private String message = "";

    @Override
    Fields runMutation(VarveClient client) {
        checkArgument(source.isSpecified(), "One of --at-version, --as-of and --tag is required");
        Database database = client.getDatabase(databaseName);
        long version = readBeforeMutation(client, databaseName, idempotencyKey, () -> source.resolveVersion(database));
        RestoreBuilder restore = database.newRestore(version).message(message);
        if (expectedVersion != null) {
            restore.expectVersion(expectedVersion);
        }
        if (idempotencyKey != null) {
            restore.idempotencyKey(idempotencyKey);
        }
        return describeCommit(restore.requestId(beginMutation(client, databaseName, idempotencyKey))
                        .commit())
                .add("restored_version", version);
    }
}
