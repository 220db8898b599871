package io.varve.cli.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import io.varve.cli.command.CommitCommandBase;
import io.varve.cli.command.CommitOptions;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.client.Job;
import io.varve.client.RestoreBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Commits a new version with the content of an earlier one. No data is copied.")
public final class RestoreCommand extends CommitCommandBase {
    @Parameters(paramLabel = "DB", description = "The database.")
    private String databaseName = "";

    @Mixin
    private SnapshotOptions source = new SnapshotOptions();

    @Option(
            names = "--table",
            paramLabel = "TABLE",
            description = "Restores only this table, and keeps the rows of the others. Repeatable.")
    private List<String> tables = new ArrayList<>();

    @Option(
            names = "--restore-offset",
            paramLabel = "NAME",
            description = "With --table, also restores this offset. 'PREFIX*' names many. Repeatable.")
    private List<String> restoredOffsets = new ArrayList<>();

    @Option(
            names = "--keep-offset",
            paramLabel = "NAME",
            description = "With --table, keeps this offset. Each offset that has changed must be restored or kept.")
    private List<String> keptOffsets = new ArrayList<>();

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
        checkArgument(
                !tables.isEmpty() || (restoredOffsets.isEmpty() && keptOffsets.isEmpty()),
                "--restore-offset and --keep-offset require --table");
        long restoredVersion = source.runOnVersion(job, listArguments(), version -> {
            RestoreBuilder restore = job.getDatabase().newRestore(version).message(getMessage(""));
            expectedVersion.ifPresent(restore::expectVersion);
            if (!tables.isEmpty()) {
                restore.onlyTables(tables);
            }
            restoredOffsets.forEach(restore::restoreOffset);
            keptOffsets.forEach(restore::keepOffset);
            return restore.commit();
        });
        return describeCommit(job.getCommit().orElseThrow()).add("restored_version", restoredVersion);
    }

    /** A key stores the digest of these forever, so their text must not change between releases. */
    private List<String> listArguments() {
        return Streams.concat(
                        Stream.of("restore"),
                        tables.stream().map(table -> "table=" + table).sorted(),
                        restoredOffsets.stream()
                                .map(name -> "restore-offset=" + name)
                                .sorted(),
                        keptOffsets.stream().map(name -> "keep-offset=" + name).sorted())
                .distinct()
                .toList();
    }
}
