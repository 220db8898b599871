package io.varve.cli;

import java.nio.file.Files;
import java.io.IOException;
import java.nio.file.Path;
import io.varve.protocol.BlockCodec;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import io.varve.protocol.grpc.GrpcSettings;
import java.util.List;
import io.varve.table.TableSchema;
import com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.duckdb.DuckDBDriver;
import io.varve.protocol.v1.VarveGrpc;
import org.slf4j.LoggerFactory;

/**
 * Initializes libraries on other cores while the arguments are parsed (journal/tables-speed.md). Only one thread at a time
 * initializes each library: class initializers with cycles can deadlock, and SLF4J warns if it is used while it starts.
 */
final class LibraryLoader {
    private static final List<String> SQL_COMMANDS = List.of("import", "export", "sql", "delete");
    private static final Executor EXECUTOR = task -> new Thread(task, "varve-loader").start();

    private LibraryLoader() {}

    /** Returns a future that must complete before the command {@code commandName} runs. */
    static CompletableFuture<Void> startLoading(String commandName) {
        CompletableFuture<Void> logging = CompletableFuture.runAsync(LoggerFactory::getILoggerFactory, EXECUTOR);
        CompletableFuture<Void> messages = CompletableFuture.runAsync(VarveGrpc::getExchangeMethod, EXECUTOR);
        CompletableFuture<Void> transport = logging.thenRunAsync(GrpcSettings::loadLibraries, EXECUTOR);
        if (!SQL_COMMANDS.contains(commandName)) {
            return CompletableFuture.allOf(messages, transport);
        }
        CompletableFuture.runAsync(DuckDBDriver::new, EXECUTOR);
        CompletableFuture.runAsync(() -> BlockCodec.compressBlock(new byte[1]), EXECUTOR);
        return CompletableFuture.allOf(messages, transport, logging.thenRunAsync(LibraryLoader::loadArrow, EXECUTOR),
            CompletableFuture.runAsync(() -> new ObjectMapper().reader(), EXECUTOR));
    }

    private static void loadArrow() {
        try (RootAllocator allocator = new RootAllocator()) {
            VectorSchemaRoot.create(TableSchema.of(new Column("id", ColumnType.BIGINT)).toArrowSchema(), allocator).close();
        }
    }
}
