package org.duckdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A table function that writes {@link NativeVector}s. The driver's own output vectors refuse nested types, blobs and times,
 * and its bindings to DuckDB's C API are package-private, which is why this class is in the driver's package.
 */
public abstract class NativeTableFunction<B, G, L> implements DuckDBTableFunction<B, G, L> {
    /** Fills up to {@code capacity} rows of {@code vectors} and returns their count, which is zero at the end. */
    protected abstract int writeRows(G sharedState, L threadState, List<NativeVector> vectors, int capacity);

    /** Registers the function, with one integer parameter and projection pushdown. */
    public final void registerFunction(DuckDBConnection connection, String name) throws SQLException {
        ByteBuffer function = DuckDBBindings.duckdb_create_table_function();
        try (DuckDBLogicalType parameter = DuckDBLogicalType.of(DuckDBColumnType.INTEGER)) {
            DuckDBBindings.duckdb_table_function_set_name(function, name.getBytes(UTF_8));
            DuckDBBindings.duckdb_table_function_add_parameter(function, parameter.logicalTypeRef());
            DuckDBBindings.duckdb_table_function_supports_projection_pushdown(function, true);
            DuckDBBindings.duckdb_table_function_set_extra_info(function, new Callbacks());
            DuckDBBindings.duckdb_table_function_set_bind(function);
            DuckDBBindings.duckdb_table_function_set_init(function);
            DuckDBBindings.duckdb_table_function_set_local_init(function);
            DuckDBBindings.duckdb_table_function_set_function(function);
            if (DuckDBBindings.duckdb_register_table_function(connection.connRef, function) != 0) {
                throw new SQLException("DuckDB refused the table function '" + name + "'");
            }
        } finally {
            DuckDBBindings.duckdb_destroy_table_function(function);
        }
    }

    @Override
    public final long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter output) {
        throw new IllegalStateException("The function was not registered with registerFunction");
    }

    private final class Callbacks extends DuckDBTableFunctionWrapper {
        Callbacks() {
            super(NativeTableFunction.this);
        }

        @Override
        @SuppressWarnings("unchecked") // The states are the results of init and localInit.
        public void executeFunction(ByteBuffer info, ByteBuffer chunk) {
            try {
                List<NativeVector> vectors = LongStream.range(
                                0, DuckDBBindings.duckdb_data_chunk_get_column_count(chunk))
                        .mapToObj(index -> new NativeVector(DuckDBBindings.duckdb_data_chunk_get_vector(chunk, index)))
                        .toList();
                int rowCount = writeRows(
                        (G) DuckDBBindings.duckdb_function_get_init_data(info),
                        (L) DuckDBBindings.duckdb_function_get_local_init_data(info),
                        vectors,
                        (int) DuckDBBindings.duckdb_vector_size());
                DuckDBBindings.duckdb_data_chunk_set_size(chunk, rowCount);
            } catch (Throwable e) {
                // An exception must not propagate into native code.
                DuckDBBindings.duckdb_function_set_error(info, e.toString().getBytes(UTF_8));
            }
        }
    }
}
