package io.varve.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.Closer;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.NotFoundException;
import io.varve.client.Snapshot;
import io.varve.client.VersionExpiredException;
import io.varve.sql.file.ImportOptions;
import io.varve.sql.internal.Pipes;
import io.varve.sql.internal.TemporaryDirectory;
import io.varve.sql.internal.importer.Importer;
import io.varve.sql.internal.query.Exporter;
import io.varve.sql.internal.query.QueryRunner;
import io.varve.table.RewriteResult;
import io.varve.table.Table;
import io.varve.table.TableAppender;
import io.varve.table.TableChanges;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import io.varve.table.WriteOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What {@code varve import}, {@code export} and {@code sql} do, for Java programs. Each call runs its own DuckDB in this
 * process, so any thread may call. A bad file or query causes a {@link io.varve.table.TableException}.
 */
public final class VarveSql {
    /** Receives the result of a query. {@code rows} can be iterated once, during the call. */
    public interface RowConsumer {
        void acceptRows(List<String> columns, Iterable<List<@Nullable Object>> rows) throws IOException;
    }

    private VarveSql() {}

    /**
     * Writes the rows of {@code files} in one version, and creates the table if it is absent. The path "-" is stdin. A pipe
     * can only be appended, without a key, a request id or an offset, because it may have ended early.
     */
    public static ImportResult importFiles(
            Database database,
            String table,
            List<Path> files,
            ImportOptions options,
            WriteOptions write,
            ProgressListener progress)
            throws IOException {
        checkArgument(
                options.getUpsertKey().isEmpty() || options.getReplaceCondition() == null,
                "An import takes an upsert key or a replace condition, not both");
        checkArgument(
                options.getOrderColumn() == null || !options.getUpsertKey().isEmpty(),
                "An order column needs an upsert key");
        Job job = database.newJob(write.idempotencyKey(), write.requestId());
        List<String> fileNames = files.stream().map(Path::toString).toList();
        return job.runSteps(() -> {
            boolean removesRows = !options.getUpsertKey().isEmpty() || options.getReplaceCondition() != null;
            fileNames.forEach(name -> Pipes.checkPlainAppend(
                    name, job, removesRows, !write.offsets().isEmpty()));
            try (PendingSession session = new PendingSession()) {
                job.beginRun();
                Importer importer = new Importer(session.awaitSession(), fileNames, options);
                List<String> inputs = new ArrayList<>(List.of("import", table));
                inputs.addAll(importer.describeInputs());
                write.offsets().stream()
                        .map(change -> change.getName() + "=" + change.getExpectedValue() + ":" + change.getValue())
                        .sorted()
                        .forEach(inputs::add);
                if (job.findReplay(inputs).isPresent()) {
                    return describeImport(
                            job, RewriteResult.findWrittenRowCount(job).orElseThrow(), importer, Optional.empty());
                }
                Optional<TableSchema> schema = findSchema(job, table);
                try (Closer filters = Closer.create();
                        TableAppender appender = importer.appendFiles(
                                schema,
                                columns -> {
                                    Table target = new Table(job.getDatabase(), table);
                                    if (options.getReplaceCondition() != null) {
                                        SqlFilter filter = SqlFilter.compile(
                                                table, schema.orElse(columns), options.getReplaceCondition());
                                        filters.register(filter::close);
                                        return target.newReplacer(
                                                columns, filter.getRowFilter(), write.idempotencyKey());
                                    }
                                    if (options.getOrderColumn() != null) {
                                        return target.newOrderedUpserter(
                                                columns,
                                                options.getUpsertKey(),
                                                options.getOrderColumn(),
                                                write.idempotencyKey());
                                    }
                                    return options.getUpsertKey().isEmpty()
                                            ? target.newAppender(columns, write.idempotencyKey())
                                            : target.newUpserter(
                                                    columns, options.getUpsertKey(), write.idempotencyKey());
                                },
                                completedBytes -> progress.reportProgress(completedBytes, importer.getTotalBytes()))) {
                    boolean createsTable = !appender.commit(write).replayed() && schema.isEmpty();
                    return describeImport(
                            job,
                            appender.getRowCount(),
                            importer,
                            createsTable ? Optional.of(appender.getSchema()) : Optional.empty());
                }
            }
        });
    }

    /** Runs a read-only query. Values are numbers, booleans, strings, lists, maps or null. */
    public static void runQuery(Snapshot snapshot, String sql, RowConsumer consumer) {
        runQuery(snapshot, sql, true, consumer);
    }

    /** Like {@link #runQuery(Snapshot, String, RowConsumer)}, but without {@code parsesNested}, nested values are SQL text. */
    public static void runQuery(Snapshot snapshot, String sql, boolean parsesNested, RowConsumer consumer) {
        runQuery(snapshot, sql, parsesNested, consumer, byteCount -> {});
    }

    /** {@code scanListener} gets the number of stored bytes that the query fetched, once {@code consumer} has read the last row. */
    public static void runQuery(
            Snapshot snapshot, String sql, boolean parsesNested, RowConsumer consumer, LongConsumer scanListener) {
        try (PendingSession session = PendingSession.forQuery()) {
            QueryRunner.runQuery(
                    session.awaitSession(), snapshot, sql, parsesNested, consumer::acceptRows, scanListener);
        }
    }

    /** Writes all rows of {@code table}, and returns their count. */
    public static long exportTable(TableSnapshot table, ExportTarget target, ProgressListener progress)
            throws IOException {
        try (PendingSession session = new PendingSession()) {
            TableSnapshot.Size size = table.computeSize();
            AtomicLong completedBytes = new AtomicLong();
            replaceFile(
                    target.file(),
                    path -> Exporter.exportTable(
                            session.awaitSession(),
                            table,
                            target.format(),
                            path,
                            target.keepsExactText(),
                            block -> progress.reportProgress(
                                    completedBytes.addAndGet(block.getInfo().getStoredSize()), size.storedBytes())));
            return size.rowCount();
        }
    }

    /** Writes the result of a read-only query. */
    public static void exportQuery(Snapshot snapshot, String sql, ExportTarget target) throws IOException {
        exportQuery(snapshot, sql, target, byteCount -> {});
    }

    /** {@code scanListener} gets the number of stored bytes that the query fetched. */
    public static void exportQuery(Snapshot snapshot, String sql, ExportTarget target, LongConsumer scanListener)
            throws IOException {
        try (PendingSession session = PendingSession.forQuery()) {
            replaceFile(
                    target.file(),
                    path -> scanListener.accept(Exporter.exportQuery(
                            session.awaitSession(), snapshot, sql, target.format(), path, target.keepsExactText())));
        }
    }

    /** Passes {@code changes} to {@code consumer} as the result of a query, with the columns {@code _change} and {@code _version} first. */
    public static void queryChanges(TableChanges changes, boolean parsesNested, RowConsumer consumer) {
        try (PendingSession session = new PendingSession()) {
            QueryRunner.queryChanges(session.awaitSession(), changes, parsesNested, consumer::acceptRows);
        }
    }

    /** Writes the result of {@link #queryChanges}. */
    public static void exportChanges(TableChanges changes, ExportTarget target) throws IOException {
        try (PendingSession session = new PendingSession()) {
            replaceFile(
                    target.file(),
                    path -> Exporter.exportChanges(
                            session.awaitSession(), changes, target.format(), path, target.keepsExactText()));
        }
    }

    private static void replaceFile(Path file, Consumer<Path> writer) throws IOException {
        // A rename is atomic only within one filesystem.
        Path parent = file.toAbsolutePath().resolveSibling("");
        checkArgument(!Files.exists(file) || Files.isRegularFile(file), "'%s' is not a regular file", file);
        checkArgument(
                Files.isDirectory(parent) && Files.isWritable(parent),
                "Cannot write '%s': '%s' is not a writable directory",
                file,
                parent);
        try (TemporaryDirectory staging = TemporaryDirectory.create(parent, ".varve-export-")) {
            writer.accept(staging.resolvePath("rows"));
            Files.move(staging.resolvePath("rows"), file, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private static ImportResult describeImport(
            Job job, long rowCount, Importer importer, Optional<TableSchema> createdSchema) {
        CommitResult commit = job.getCommit().orElseThrow();
        return new ImportResult(
                commit,
                rowCount,
                RewriteResult.fromJob(job, commit.version()).deletedRowCount(),
                importer.getBlankRowCount(),
                createdSchema,
                RewriteResult.getSkippedRowCount(job));
    }

    /** To compare the rows of other files with those of a committed job, they are converted to the types at its commit. */
    private static Optional<TableSchema> findSchema(Job job, String table) {
        Function<Snapshot, Optional<TableSchema>> reader =
                snapshot -> TableSnapshot.find(snapshot, table).map(TableSnapshot::getSchema);
        Optional<CommitResult> commit = job.getCommit();
        if (commit.isPresent()) {
            try {
                return reader.apply(job.getDatabase().getSnapshot(commit.get().version()));
            } catch (VersionExpiredException | NotFoundException e) {
                // A later version usually has the same schema.
            }
        }
        return job.getDatabase().readLatestVersion(reader);
    }
}
