package io.varve.cli.table;

import io.varve.cli.command.ProgressBar;
import io.varve.cli.output.Fields;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.NotFoundException;
import io.varve.client.Snapshot;
import io.varve.client.VersionExpiredException;
import io.varve.sql.internal.importer.ImportOptions;
import io.varve.sql.internal.importer.Importer;
import io.varve.sql.internal.query.SqlSession;
import io.varve.table.Table;
import io.varve.table.TableAppender;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "import", description = "Appends the rows of CSV, JSON, Parquet or Arrow files, in one new version.")
public final class ImportCommand extends TableMutationCommand {

    @Parameters(index = "2..*", arity = "1..*", paramLabel = "FILE", description = "A file, or stdin for '-'.")
    private List<String> files = new ArrayList<>();

    @Mixin
    private ImportOptions options = new ImportOptions();

    @Override
    protected Fields runMutation(Job job) throws IOException {
        CompletableFuture<SqlSession> pendingSession = SqlSession.openAsync();
        Snapshot snapshot = selectSnapshot(job.getDatabase(), job.beginRun());
        Table table = getTable(job);
        try (SqlSession session = pendingSession.join()) {
            Optional<TableSchema> schema =
                    TableSnapshot.find(snapshot, target.table).map(TableSnapshot::getSchema);
            Importer importer = new Importer(session, files, options);
            try (ProgressBar progress = new ProgressBar(getInvocation(), "Importing", importer.getTotalBytes());
                    TableAppender appender = importer.appendFiles(
                            schema,
                            columns -> table.newAppender(columns, getIdempotencyKey()),
                            progress::setCompletedBytes)) {
                String names = files.stream()
                        .map(file -> String.valueOf(Path.of(file).getFileName()))
                        .collect(Collectors.joining(", "));
                CommitResult commit = appender.commit(createWriteOptions("Import " + names));
                Fields result = describeCommit(commit).add("row_count", appender.getRowCount());
                if (importer.getBlankRowCount() > 0) {
                    result.add("skipped_blank_rows", importer.getBlankRowCount());
                }
                return schema.isEmpty() && !commit.replayed()
                        ? TableDescribeCommand.addColumns(result, appender.getSchema())
                        : result;
            }
        }
    }

    /** A repeated run must convert the files as the first did, even if the table was replaced since. */
    private static Snapshot selectSnapshot(Database database, Optional<CommitResult> existingCommit) {
        try {
            return existingCommit
                    .map(commit -> database.getSnapshot(commit.version()))
                    .orElseGet(database::getSnapshot);
        } catch (VersionExpiredException | NotFoundException e) {
            return database.getSnapshot();
        }
    }
}
