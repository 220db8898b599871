package io.varve.sql;

import io.varve.sql.internal.query.SqlSession;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Starts DuckDB while the caller waits for the cluster. */
final class PendingSession implements AutoCloseable {
    private static final AtomicBoolean HAS_RUN_QUERY = new AtomicBoolean();
    private static final AtomicReference<@Nullable CompletableFuture<SqlSession>> NEXT_SESSION =
            new AtomicReference<>();

    private final CompletableFuture<SqlSession> session;

    PendingSession() {
        this(SqlSession.openAsync());
    }

    private PendingSession(CompletableFuture<SqlSession> session) {
        this.session = session;
    }

    /**
     * Starting DuckDB takes longer than a query of one day. So from its second query on, a process keeps the session for the next
     * one open. No session runs two queries, which may be those of different tenants.
     */
    static PendingSession forQuery() {
        CompletableFuture<SqlSession> prepared =
                HAS_RUN_QUERY.getAndSet(true) ? NEXT_SESSION.getAndSet(SqlSession.openAsync()) : null;
        return prepared == null || prepared.isCompletedExceptionally()
                ? new PendingSession()
                : new PendingSession(prepared);
    }

    SqlSession awaitSession() {
        return session.join();
    }

    @Override
    public void close() {
        // Throwing the failure of the start again would make try-with-resources suppress it in itself.
        if (session.handle((opened, error) -> error == null).join()) {
            awaitSession().close();
        }
    }
}
