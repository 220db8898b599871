package io.varve.cli;

import io.varve.protocol.grpc.GrpcSettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RequestBatch;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ResponseBatch;
import io.varve.protocol.v1.VarveGrpc;
import io.varve.sql.internal.query.SqlLibraries;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/**
 * Initializes libraries on other cores while the arguments are parsed (journal/tables-speed.md). A command waits for that,
 * because cyclic class initializers can deadlock, and SLF4J prints a warning if it is used while it starts.
 */
final class LibraryLoader {
    private static final List<String> SQL_COMMANDS = List.of("import", "export", "sql", "delete");

    private LibraryLoader() {}

    /** Returns a future that must complete before the command {@code commandName} runs. */
    static CompletableFuture<Void> startLoading(String commandName) {
        CompletableFuture<Void> logging = CompletableFuture.runAsync(LoggerFactory::getILoggerFactory);
        CompletableFuture<Void> messages = CompletableFuture.runAsync(LibraryLoader::loadMessages);
        CompletableFuture<Void> sql = CompletableFuture.runAsync(() -> {
            if (SQL_COMMANDS.contains(commandName)) {
                SqlLibraries.startLoading(logging);
            }
        });
        return CompletableFuture.allOf(messages, sql, logging.thenRunAsync(GrpcSettings::loadLibraries));
    }

    private static void loadMessages() {
        var method = VarveGrpc.getExchangeMethod();
        var unusedRequest = method.streamRequest(
                RequestBatch.newBuilder().addRequests(Request.newBuilder()).build());
        var unusedResponse = method.streamResponse(
                ResponseBatch.newBuilder().addResponses(Response.newBuilder()).build());
    }
}
