package io.varve.cli.table;

import io.varve.cli.command.MutationCommand;
import io.varve.cli.command.ProgressBar;
import io.varve.cli.output.Fields;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.NotFoundException;
import io.varve.client.RejectedException;
import io.varve.client.RequestIdentity;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.client.VersionExpiredException;
import io.varve.sql.internal.importer.ImportOptions;
import io.varve.sql.internal.importer.Importer;
import io.varve.sql.internal.query.SqlSession;
import io.varve.table.Table;
import io.varve.table.TableAppender;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "import", description = "Appends the rows of CSV, JSON, Parquet or Arrow files, in one new version.")
public final class ImportCommand extends TableMutationCommand {
    @Mixin
    private TableArguments target = new TableArguments();

    @Parameters(index = "2..*", arity = "1..*", paramLabel = "FILE", description = "A file, or stdin for '-'.")
    private List<String> files = new ArrayList<>();

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description = "Names the job, which then commits at most once.")
    private @Nullable String idempotencyKey;

    @Mixin
    private ImportOptions options = new ImportOptions();

    @Override
    protected Fields runMutation(VarveClient client) throws IOException {
        Database database = client.getDatabase(target.database);
        if (idempotencyKey == null) {
            return importFiles(database, Optional::empty);
        }
        // R11: an earlier run may have committed, so a failure is uncertain until the key is resolved.
        RequestIdentity job = RequestIdentity.ofIdempotencyKey(idempotencyKey);
        recordMutation(target.database, job);
        try {
            return importFiles(database, () -> database.getOutcome(job).commit());
        } catch (TableException | IllegalArgumentException | RejectedException e) {
            Optional<CommitResult> existing = resolveJob(database, job);
            if (existing.isEmpty()) {
                getInvocation().clearMutation();
                throw e;
            }
            if (e instanceof TableException) {
                // Files that cannot be imported are not the committed ones. The leader refuses this commit as such.
                getInvocation().printMessage("varve: " + e.getMessage());
                database.newCommit()
                        .addBlock(target.table, new byte[1])
                        .expectVersion(Long.MAX_VALUE)
                        .idempotencyKey(idempotencyKey)
                        .commit();
            }
            throw new IllegalStateException(
                    e.getMessage() + "; the key is committed as version "
                            + existing.get().version(),
                    e);
        }
    }

    private static Optional<CommitResult> resolveJob(Database database, RequestIdentity job) {
        try {
            return database.resolve(job).commit();
        } catch (RejectedException e) {
            throw new IllegalStateException(e.getMessage(), e);
        }
    }

    private Fields importFiles(Database database, Supplier<Optional<CommitResult>> existingCommit) throws IOException {
        CompletableFuture<SqlSession> pendingSession = SqlSession.openAsync();
        Snapshot snapshot = selectSnapshot(database, existingCommit.get());
        Table table = new Table(database, target.table);
        try (SqlSession session = pendingSession.join()) {
            Optional<TableSchema> schema =
                    TableSnapshot.find(snapshot, target.table).map(TableSnapshot::getSchema);
            Importer importer = new Importer(session, files, options);
            try (ProgressBar progress = new ProgressBar(getInvocation(), "Importing", importer.getTotalBytes());
                    TableAppender appender = importer.appendFiles(
                            schema,
                            columns -> table.newAppender(columns, idempotencyKey),
                            progress::setCompletedBytes)) {
                String names = files.stream()
                        .map(file -> String.valueOf(Path.of(file).getFileName()))
                        .collect(Collectors.joining(", "));
                CommitResult commit =
                        appender.commit(createWriteOptions(target.database, idempotencyKey, "Import " + names));
                Fields result = MutationCommand.describeCommit(commit).add("row_count", appender.getRowCount());
                return schema.isEmpty() ? TableDescribeCommand.addColumns(result, appender.getSchema()) : result;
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
