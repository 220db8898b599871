package io.varve.sql.internal.query;

import static java.util.Objects.requireNonNull;

import io.varve.table.Column;
import io.varve.table.TableSchema;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBTableFunctionState;
import org.duckdb.NativeTableFunction;
import org.duckdb.NativeTypes;
import org.duckdb.NativeVector;
import org.jspecify.annotations.Nullable;

/**
 * The table function through which DuckDB reads rows: only the projected columns, and one batch at a time per thread.
 *
 * <p>The driver attaches DuckDB's thread to the JVM for each call, under global locks, and a call returns at most 2,048 rows. So a source
 * can return a batch as one row of lists, from which its query extracts the rows again (journal/scan-speed.md).
 */
final class ScanFunction
        extends NativeTableFunction<ScanFunction.Source, ScanFunction.SharedScan, ScanFunction.ThreadScan>
        implements AutoCloseable {
    static final String NAME = "varve_scan";

    /** Bounds the lists of one call together, because a column that a block lacks takes memory only here. */
    private static final int MAX_LISTED_VALUE_COUNT = 1 << 18;

    /** Lists gained on a table of 9 columns, and made the queries of one with 45 slower. */
    private static final int MAX_LISTED_COLUMN_COUNT = 16;

    private final BufferAllocator allocator;
    private final List<Source> sources = new CopyOnWriteArrayList<>();
    private final Map<String, DuckDBLogicalType> vectorTypes = new ConcurrentHashMap<>();
    private volatile @Nullable RuntimeException failure;

    record Source(List<Column> columns, RowSource rows, long rowEstimate, boolean usesLists) {}

    static final class SharedScan {
        private final List<Column> columns;
        private final List<Integer> vectorIndexes;
        private final RowSource source;

        /** The vector that receives the length of the lists, or -1 without lists. */
        private final int lengthIndex;

        private @Nullable Iterator<RowSource.Batch> batches;
        private @Nullable RuntimeException failure;

        SharedScan(List<Column> columns, List<Integer> vectorIndexes, RowSource source, int lengthIndex) {
            this.lengthIndex = lengthIndex;
            this.vectorIndexes = vectorIndexes;
            this.columns = columns;
            this.source = source;
        }

        /** Gives every thread the first failure, because an iterator that has failed no longer reports the cause. */
        synchronized RowSource.@Nullable Batch pollBatch() {
            if (failure != null) {
                throw failure;
            }
            try {
                if (batches == null) {
                    batches = source.scanColumns(columns);
                }
                return batches.hasNext() ? batches.next() : null;
            } catch (RuntimeException e) {
                failure = e;
                throw e;
            }
        }
    }

    static final class ThreadScan implements DuckDBTableFunctionState {
        private final VectorCopier copier = new VectorCopier();
        private VectorSchemaRoot rows = new VectorSchemaRoot(List.<FieldVector>of());
        private int nextRow;

        @Override
        public void close() {
            rows.close();
        }
    }

    ScanFunction(BufferAllocator allocator) {
        this.allocator = allocator;
    }

    /** Returns a query that reads {@code rows}. Nested values are never put in lists, because their size has no bound. */
    String addSource(
            DuckDBConnection connection, TableSchema schema, RowSource rows, long rowEstimate, boolean allowsLists)
            throws SQLException {
        boolean usesLists = allowsLists
                && schema.columns().size() <= MAX_LISTED_COLUMN_COUNT
                && schema.columns().stream().noneMatch(column -> column.type().isNested());
        List<String> values = new ArrayList<>();
        for (Column column : schema.columns()) {
            String vectorType = formatVectorType(column, usesLists);
            if (!vectorTypes.containsKey(vectorType)) {
                vectorTypes.put(vectorType, NativeTypes.createType(connection, vectorType));
            }
            String value = "scanned.c" + values.size();
            values.add(VectorCopier.formatDecoder(
                    usesLists ? "list_extract(" + value + ", scanned.position)" : value, column));
        }
        sources.add(new Source(schema.columns(), rows, rowEstimate, usesLists));
        String scan = NAME + "(" + (sources.size() - 1) + ")";
        return "SELECT %s FROM %s AS scanned"
                .formatted(
                        String.join(", ", values),
                        usesLists
                                ? "(SELECT *, unnest(generate_series(1, length)) AS position FROM " + scan + ")"
                                : scan);
    }

    private static String formatVectorType(Column column, boolean usesLists) {
        return VectorCopier.getVectorType(column.type()).toSql() + (usesLists ? "[]" : "");
    }

    /** Returns the exception that failed a scan, of which DuckDB keeps only the text. */
    Optional<RuntimeException> getFailure() {
        return Optional.ofNullable(failure);
    }

    void clearFailure() {
        failure = null;
    }

    @Override
    public Source bind(DuckDBTableFunctionBindInfo info) {
        Source source = sources.get(info.getParameter(0).getInt());
        // DuckDB scans the first column of a function if a query needs none, so that one holds no data of the table.
        info.addResultColumn("length", Long.class);
        for (int index = 0; index < source.columns().size(); index++) {
            info.addResultColumn(
                    "c" + index,
                    requireNonNull(
                            vectorTypes.get(formatVectorType(source.columns().get(index), source.usesLists()))));
        }
        if (source.rowEstimate() > 0) {
            info.setCardinality(source.rowEstimate(), false);
        }
        return source;
    }

    @Override
    public SharedScan init(DuckDBTableFunctionInitInfo info) {
        Source source = info.getBindData();
        List<Column> columns = new ArrayList<>();
        List<Integer> vectorIndexes = new ArrayList<>();
        int lengthIndex = -1;
        for (long index = 0; index < info.getColumnCount(); index++) {
            if (info.getColumnIndex(index) > 0) {
                columns.add(source.columns().get((int) info.getColumnIndex(index) - 1));
                vectorIndexes.add((int) index);
            } else if (source.usesLists()) {
                lengthIndex = (int) index;
            }
        }
        // Each thread holds a block of about 4 MiB.
        info.setMaxThreads(Math.max(1, Runtime.getRuntime().maxMemory() >> 25));
        return new SharedScan(columns, vectorIndexes, source.rows(), lengthIndex);
    }

    @Override
    public ThreadScan localInit(DuckDBTableFunctionInitInfo info) {
        return new ThreadScan();
    }

    @Override
    protected int writeRows(SharedScan shared, ThreadScan local, List<NativeVector> vectors, int capacity) {

        try {
            while (local.nextRow == local.rows.getRowCount()) {
                RowSource.Batch batch = shared.pollBatch();
                if (batch == null) {
                    return 0;
                }
                local.rows.close();
                local.rows = batch.readRows(allocator);
                local.nextRow = 0;
            }
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
        boolean usesLists = shared.lengthIndex >= 0;
        int maxRowCount =
                usesLists ? Math.max(capacity, MAX_LISTED_VALUE_COUNT / Math.max(1, shared.columns.size())) : capacity;
        int rowCount = Math.min(maxRowCount, local.rows.getRowCount() - local.nextRow);
        for (int index = 0; index < shared.columns.size(); index++) {
            NativeVector vector = vectors.get(shared.vectorIndexes.get(index));
            if (usesLists) {
                vector.getValues(2 * Long.BYTES).putLong(0).putLong(rowCount);
                vector = vector.allocateElements(rowCount);
            }
            local.copier.copyValues(
                    local.rows.getVector(index), shared.columns.get(index).type(), local.nextRow, rowCount, vector);
        }
        local.nextRow += rowCount;
        if (usesLists) {
            vectors.get(shared.lengthIndex).getValues(Long.BYTES).putLong(rowCount);
            return 1;
        }
        return rowCount;
    }

    @Override
    public void close() {
        vectorTypes.values().forEach(DuckDBLogicalType::close);
    }
}
