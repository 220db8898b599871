package io.varve.cli.history;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.cli.command.CommitCommandBase;
import io.varve.cli.command.CommitOptions;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.client.Job;
import io.varve.client.RestoreBuilder;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Commits a new version with the content of an earlier one. No data is copied.")
public final class RestoreCommand extends CommitCommandBase {
    @Parameters(paramLabel = "DB", description = "The database.")
    private String databaseName = "";

    @Mixin
    private SnapshotOptions source = new SnapshotOptions();

    @Mixin
    private CommitOptions options = new CommitOptions();

    @Override
    protected String getDatabaseName() {
        return databaseName;
    }

    @Override
    protected Fields runMutation(Job job) {
        Optional<Long> expectedVersion = options.getExpectedVersion();
        checkArgument(source.isSpecified(), "One of --at-version, --as-of and --tag is required");
        long restoredVersion = source.runOnVersion(job, List.of("restore"), version -> {
            RestoreBuilder restore = job.getDatabase().newRestore(version).message(getMessage(""));
            expectedVersion.ifPresent(restore::expectVersion);
            return restore.commit();
        });
        return describeCommit(job.getCommit().orElseThrow()).add("restored_version", restoredVersion);
    }
}
