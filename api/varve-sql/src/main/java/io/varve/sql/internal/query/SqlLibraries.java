package io.varve.sql.internal.query;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.util.Native;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.TableSchema;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.duckdb.DuckDBDriver;

/** Initializes the libraries that the users of a {@link SqlSession} need, in the background. */
public final class SqlLibraries {
    private static volatile CompletableFuture<Void> completion = CompletableFuture.allOf();

    private SqlLibraries() {}

    /** {@code logging} completes when SLF4J is ready. */
    public static void startLoading(CompletableFuture<Void> logging) {
        completion = CompletableFuture.allOf(
                CompletableFuture.runAsync(DuckDBDriver::new),
                CompletableFuture.runAsync(ObjectMapper::new),
                CompletableFuture.runAsync(Native::load),
                logging.thenRunAsync(SqlLibraries::loadArrow));
    }

    static CompletableFuture<Void> getCompletion() {
        return completion;
    }

    private static void loadArrow() {
        TableSchema schema = TableSchema.of(new Column("id", ColumnType.BIGINT));
        try (BufferAllocator allocator = new RootAllocator()) {
            VectorSchemaRoot.create(schema.toArrowSchema(), allocator).close();
        }
    }
}
