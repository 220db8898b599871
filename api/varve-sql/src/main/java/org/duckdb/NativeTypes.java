package org.duckdb;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.sql.SQLException;

/** Creates the column types of a {@link NativeTableFunction}. */
public final class NativeTypes {
    private NativeTypes() {}

    /** Takes the type from a query's result, because the bindings cannot construct a map or a union. The caller closes it. */
    public static DuckDBLogicalType createType(DuckDBConnection connection, String sqlType) throws SQLException {
        try (DuckDBPreparedStatement statement =
                        (DuckDBPreparedStatement) connection.prepareStatement("SELECT NULL::" + sqlType);
                DuckDBChunkedResult result = statement.query()) {
            Field resultHandle = DuckDBChunkedResult.class.getDeclaredField("resultRef");
            Constructor<DuckDBLogicalType> constructor =
                    DuckDBLogicalType.class.getDeclaredConstructor(ByteBuffer.class);
            resultHandle.setAccessible(true);
            constructor.setAccessible(true);
            ByteBuffer chunk = DuckDBBindings.duckdb_fetch_chunk((ByteBuffer) resultHandle.get(result));
            try {
                return constructor.newInstance(DuckDBBindings.duckdb_vector_get_column_type(
                        DuckDBBindings.duckdb_data_chunk_get_vector(chunk, 0)));
            } finally {
                DuckDBBindings.duckdb_destroy_data_chunk(chunk);
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This DuckDB driver does not expose the type of a result vector", e);
        }
    }
}
