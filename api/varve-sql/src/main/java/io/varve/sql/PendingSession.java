package io.varve.sql;

import io.varve.sql.internal.query.SqlSession;
import java.util.concurrent.CompletableFuture;

/** Starts DuckDB while the caller waits for the cluster. */
final class PendingSession implements AutoCloseable {
    private final CompletableFuture<SqlSession> session = SqlSession.openAsync();

    SqlSession awaitSession() {
        return session.join();
    }

    @Override
    public void close() {
        awaitSession().close();
    }
}
