package io.varve.sql.internal.query;

import io.varve.table.Column;
import io.varve.table.RowBlock;
import io.varve.table.TableSchema;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBTableFunctionState;
import org.jspecify.annotations.Nullable;

/** The table function through which DuckDB reads blocks: only the projected columns, and one block at a time per thread. */
final class ScanFunction
        implements DuckDBTableFunction<ScanFunction.Source, ScanFunction.SharedScan, ScanFunction.ThreadScan> {
    private static final String NAME = "varve_scan";

    private final BufferAllocator allocator;
    private final List<Source> sources = new CopyOnWriteArrayList<>();
    private volatile @Nullable RuntimeException failure;

    record Source(TableSchema schema, Iterable<RowBlock> blocks, long rowEstimate) {}

    static final class SharedScan {
        private final List<Column> columns;
        private final Iterator<RowBlock> blocks;
        private @Nullable RuntimeException failure;

        SharedScan(List<Column> columns, Iterator<RowBlock> blocks) {
            this.columns = columns;
            this.blocks = blocks;
        }

        /** Gives every thread the first failure, because an iterator that has failed no longer reports the cause. */
        synchronized @Nullable RowBlock pollBlock() {
            if (failure != null) {
                throw failure;
            }
            try {
                return blocks.hasNext() ? blocks.next() : null;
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

    void register(DuckDBConnection connection) throws SQLException {
        DuckDBFunctions.tableFunction()
                .withName(NAME)
                .withParameter(Integer.class)
                .withProjectionPushdown()
                .withFunction(this)
                .register(connection);
    }

    /** Returns a query that reads {@code blocks}. */
    String addSource(TableSchema schema, Iterable<RowBlock> blocks, long rowEstimate) {
        sources.add(new Source(schema, blocks, rowEstimate));
        return "SELECT "
                + schema.columns().stream().map(VectorCopier::formatDecoder).collect(Collectors.joining(", "))
                + " FROM " + NAME + "(" + (sources.size() - 1) + ")";
    }

    /** Returns the exception that failed a scan, of which DuckDB keeps only the text. */
    Optional<RuntimeException> getFailure() {
        return Optional.ofNullable(failure);
    }

    @Override
    public Source bind(DuckDBTableFunctionBindInfo info) throws Exception {
        Source source = sources.get(info.getParameter(0).getInt());
        for (Column column : source.schema().columns()) {
            try (DuckDBLogicalType type = VectorCopier.createVectorType(column.type())) {
                info.addResultColumn(column.name(), type);
            }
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
        for (long index = 0; index < info.getColumnCount(); index++) {
            columns.add(source.schema().columns().get((int) info.getColumnIndex(index)));
        }
        // Each thread holds a block of about 4 MiB.
        info.setMaxThreads(Math.max(1, Runtime.getRuntime().maxMemory() >> 25));
        return new SharedScan(columns, source.blocks().iterator());
    }

    @Override
    public ThreadScan localInit(DuckDBTableFunctionInitInfo info) {
        return new ThreadScan();
    }

    @Override
    public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter output) {
        SharedScan shared = info.getInitData();
        ThreadScan local = info.getLocalInitData();
        try {
            while (local.nextRow == local.rows.getRowCount()) {
                RowBlock block = shared.pollBlock();
                if (block == null) {
                    return 0;
                }
                local.rows.close();
                local.rows = block.readRows(shared.columns, allocator);
                local.nextRow = 0;
            }
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
        int rowCount = (int) Math.min(output.capacity(), local.rows.getRowCount() - local.nextRow);
        for (int column = 0; column < shared.columns.size(); column++) {
            local.copier.copyValues(local.rows.getVector(column), local.nextRow, rowCount, output.vector(column));
        }
        local.nextRow += rowCount;
        return rowCount;
    }
}
