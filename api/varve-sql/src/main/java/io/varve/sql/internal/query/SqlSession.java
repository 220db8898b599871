package io.varve.sql.internal.query;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import io.varve.sql.internal.TemporaryDirectory;
import io.varve.table.ArrowRows;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.OmittedFields;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.DoubleConsumer;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBPreparedStatement;
import org.duckdb.DuckDBResultSet;
import org.jspecify.annotations.Nullable;

/** An in-memory DuckDB database with a private temporary directory. It never installs or loads an extension. */
public final class SqlSession implements AutoCloseable {
    private static final int BATCH_ROW_COUNT = 16_384;

    private final BufferAllocator allocator = new RootAllocator();
    private final ScanFunction scanFunction = new ScanFunction(allocator);
    private final TemporaryDirectory directory;
    private final DuckDBConnection connection;

    private final Closer resources = Closer.create();
    private int nameCount;
    private volatile @Nullable Runnable transactionSetup;
    private volatile boolean hasFailed;

    /** Reads a query's result. */
    public interface ResultReader<R, T> {
        T readResult(R result) throws SQLException, IOException;
    }

    /** Carries a failure to fetch a row through an iterator. */
    static final class FetchException extends RuntimeException {
        FetchException(Exception cause) {
            super(cause.getMessage(), cause);
        }
    }

    /** Opens a session in the background, because that takes as long as connecting to a cluster. */
    public static CompletableFuture<SqlSession> openAsync() {
        return CompletableFuture.supplyAsync(() -> {
                    try {
                        return new SqlSession();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                })
                .thenCombine(SqlLibraries.getCompletion(), (session, loaded) -> session);
    }

    private SqlSession() throws IOException {
        directory = TemporaryDirectory.create(Path.of(System.getProperty("java.io.tmpdir")), "varve-sql");
        Properties settings = new Properties();
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("autoload_known_extensions", "false");
        settings.setProperty("allow_persistent_secrets", "false");
        settings.setProperty("temp_directory", directory.resolvePath("spill").toString());
        // DuckDB 2.0 can deadlock when a COPY fails during an asynchronous write. Zero makes its writes synchronous.
        settings.setProperty("async_threads", "0");
        settings.setProperty("jdbc_stream_results", "true");
        try {
            connection = (DuckDBConnection) new DuckDBDriver().connect("jdbc:duckdb:", settings);
            scanFunction.registerFunction(connection, ScanFunction.NAME);
        } catch (SQLException e) {
            throw translateError(e);
        }
        execute("SET GLOBAL TimeZone = 'UTC'; SET GLOBAL Calendar = 'gregorian'");
    }

    /** Irreversibly denies access to the network and to all files but {@code allowedFiles}. */
    public void restrictAccess(Path... allowedFiles) {
        execute(
                "SET allowed_paths = "
                        + Arrays.stream(allowedFiles).map(SqlText::quoteString).toList()
                        + "; SET enable_external_access = false; SET allowed_configs = ['disabled_optimizers']; SET lock_configuration = true");
    }

    /**
     * Runs {@code setup} and all later statements in one transaction, and so with one {@code now()}. A failure ends it, and the next
     * statement then begins another and runs {@code setup} again.
     */
    void beginTransaction(Runnable setup) {
        execute("BEGIN");
        hasFailed = false;
        setup.run();
        transactionSetup = setup;
    }

    private void restartFailedTransaction() {
        Runnable setup = transactionSetup;
        if (hasFailed && setup != null) {
            transactionSetup = null;
            execute("ROLLBACK");
            beginTransaction(setup);
        }
    }

    /** Returns an unused path that is deleted with the session. */
    public Path createTemporaryPath() {
        return directory.resolvePath("file" + nameCount++);
    }

    public BufferAllocator getAllocator() {
        return allocator;
    }

    public void createView(String name, TableSchema schema, RowSource rows) {
        execute("CREATE VIEW " + SqlText.quoteName(name) + " AS " + addSource(schema, rows));
    }

    /** Creates a view for a user's query, which many threads may scan. {@code rowEstimate} orders joins; zero is unknown. */
    void createTableView(String name, TableSchema schema, RowSource rows, long rowEstimate) {
        execute("CREATE VIEW " + SqlText.quoteName(name) + " AS "
                + addSource(schema, rows, rowEstimate, /* allowsLists= */ true));
    }

    /** Returns a query that scans {@code rows}. */
    public String addSource(TableSchema schema, RowSource rows) {
        return addSource(schema, rows, 0, /* allowsLists= */ false);
    }

    private String addSource(TableSchema schema, RowSource rows, long rowEstimate, boolean allowsLists) {
        try {
            return scanFunction.addSource(connection, schema, rows, rowEstimate, allowsLists);
        } catch (SQLException e) {
            throw translateError(e);
        }
    }

    /** Thread-safe. */
    public void closeWithSession(Closeable resource) {
        synchronized (resources) {
            resources.register(resource);
        }
    }

    public boolean hasRow(String relation, String condition) {
        return query("SELECT 1 FROM " + relation + " WHERE " + condition + " LIMIT 1", ResultSet::next);
    }

    /** Returns the canonical form of an SQL type name. */
    public ColumnType parseType(String name) {
        ColumnType type = resolveType(name);
        checkArgument(
                type.getKind() != ColumnType.Kind.UNSUPPORTED,
                "A column cannot have the type %s; use a type such as JSON, BLOB or VARCHAR",
                type);
        return type;
    }

    private ColumnType resolveType(String name) {
        try {
            return describeQuery("SELECT " + SqlText.formatTypedNull(name) + " AS value")
                    .get(0)
                    .type();
        } catch (TableException e) {
            throw new IllegalArgumentException(
                    "'" + name + "' is not an SQL type such as BIGINT, DECIMAL(12,2), VARCHAR or DATE", e);
        }
    }

    public void execute(String sql) {
        restartFailedTransaction();
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        } catch (SQLException e) {
            throw translateError(e);
        }
    }

    public <T> T query(String sql, ResultReader<ResultSet, T> reader) {
        restartFailedTransaction();
        // A predicate runs again after its transaction has recovered from a failed scan.
        scanFunction.clearFailure();
        try (PreparedStatement statement = connection.prepareStatement(sql);
                ResultSet result = statement.executeQuery()) {
            return reader.readResult(result);
        } catch (SQLException | IOException | FetchException e) {
            if (scanFunction.getFailure().isEmpty()
                    && String.valueOf(e.getMessage()).contains("Invalid result set")) {
                reproduceError(sql);
            }
            throw translateError(e);
        }
    }

    /** Executes {@code sql}, and meanwhile passes its completed fraction to {@code progress}. An interrupt cancels it. */
    public void executeWithProgress(String sql, DoubleConsumer progress) {
        execute("SET enable_progress_bar = true; SET enable_progress_bar_print = false");
        // A statement that fails closes itself, so another one reads the connection's progress.
        try (Statement statement = connection.createStatement();
                DuckDBPreparedStatement monitor = (DuckDBPreparedStatement) connection.createStatement()) {
            FutureTask<Boolean> execution = new FutureTask<>(() -> statement.execute(sql));
            new Thread(execution, "varve-sql").start();
            while (true) {
                try {
                    execution.get(100, TimeUnit.MILLISECONDS);
                    return;
                } catch (TimeoutException e) {
                    progress.accept(Math.max(0, monitor.getQueryProgress().getPercentage() / 100));
                } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                    statement.cancel();
                    throw new IllegalStateException("The command was interrupted", e);
                }
            }
        } catch (SQLException e) {
            throw translateError(e);
        } catch (ExecutionException e) {
            throw translateError(requireNonNull(e.getCause()));
        }
    }

    <T> T queryBatches(String sql, ResultReader<ArrowReader, T> reader) {
        return query(sql, result -> {
            try (ArrowReader batches = exportBatches(result, BATCH_ROW_COUNT)) {
                return reader.readResult(batches);
            }
        });
    }

    /** Returns the result as {@code schema}. It must have {@code rowCount} rows, and the caller closes it. Thread-safe. */
    public VectorSchemaRoot queryBatch(String sql, TableSchema schema, long rowCount) {
        return queryBatch(sql, schema, rowCount, new OmittedFields());
    }

    /** Also adds the struct fields that a text of the result lacks to {@code omittedFields}. */
    public VectorSchemaRoot queryBatch(String sql, TableSchema schema, long rowCount, OmittedFields omittedFields) {
        try (DuckDBConnection duplicate = connection.duplicate();
                Statement statement = duplicate.createStatement();
                ArrowReader batches = exportBatches(statement.executeQuery(sql), rowCount)) {
            VectorSchemaRoot rows = batches.getVectorSchemaRoot();
            if (!batches.loadNextBatch() || rows.getRowCount() != rowCount) {
                throw new IOException("The result has %s rows; expected %s".formatted(rows.getRowCount(), rowCount));
            }
            return ArrowRows.convertRows(rows, batches, schema, allocator, omittedFields);
        } catch (SQLException | IOException e) {
            reproduceError(sql);
            throw translateError(e);
        }
    }

    /** The driver discards the cause when a streaming result fails. A run without a result throws it. */
    private synchronized void reproduceError(String sql) {
        hasFailed = true;
        execute("EXPLAIN ANALYZE " + sql);
    }

    private ArrowReader exportBatches(ResultSet result, long batchRowCount) throws SQLException {
        return (ArrowReader) ((DuckDBResultSet) result).arrowExportStream(allocator, batchRowCount);
    }

    /** Returns the columns of the result of {@code sql} without running it. */
    public List<Column> describeQuery(String sql) {
        return query("DESCRIBE " + sql, result -> {
            List<Column> columns = new ArrayList<>();
            while (result.next()) {
                columns.add(new Column(result.getString(1), new ColumnType(result.getString(2))));
            }
            return columns;
        });
    }

    /** The allocator stays open, because DuckDB's threads may release their last buffers after this returns. */
    @Override
    public void close() {
        try (resources;
                scanFunction) {
            connection.close();
        } catch (SQLException | IOException e) {
            throw translateError(e);
        } finally {
            directory.close();
        }
    }

    <T> T readMetadata(String sql, ResultReader<ResultSetMetaData, T> reader) {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            return reader.readResult(statement.getMetaData());
        } catch (SQLException | IOException e) {
            throw translateError(e);
        }
    }

    private RuntimeException translateError(Throwable error) {
        hasFailed = true;
        return scanFunction
                .getFailure()
                .orElseGet(() ->
                        new TableException(String.valueOf(error.getMessage()).strip(), error));
    }
}
