package io.varve.engine.shard;

import static java.util.Objects.requireNonNull;

import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RowMarks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delays the commits that mark rows while a client rewrites the last marked blocks of their database. An erasure needs a version without a
 * marked row (R62), which continuous upserts would never leave. Safety does not depend on it, so a new leader starts without a pause.
 * Confined to the event loop.
 */
final class MarkPauses {
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop eventLoop;
    private final Map<String, CompletableFuture<Void>> endsByDatabase = new HashMap<>();

    MarkPauses(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** Starts or ends the pause that {@code request} names. A running pause is not extended. */
    void applyRequest(Request request) {
        String database = request.getDatabase();
        CompletableFuture<Void> running = endsByDatabase.get(database);
        if (request.getPauseMarks().getResume()) {
            if (running != null) {
                endPause(database);
            }
        } else if (running == null) {
            Cancellable timer = eventLoop.schedule(MAX_PAUSE_NANOS, () -> endPause(database));
            CompletableFuture<Void> end = new CompletableFuture<>();
            end.thenRun(timer::cancel);
            endsByDatabase.put(database, end);
        }
    }

    private void endPause(String database) {
        requireNonNull(endsByDatabase.remove(database)).complete(null);
    }

    /** Returns the end of the pause for which {@code request} must wait, or null. */
    @Nullable
    CompletableFuture<Void> findPauseEnd(Request request) {
        CompletableFuture<Void> end = endsByDatabase.get(request.getDatabase());
        return end != null
                        && request.getCommit().getChangesList().stream()
                                .flatMap(change -> change.getMarksList().stream())
                                .anyMatch(RowMarks::hasBlockId)
                ? end
                : null;
    }

    void close() {
        List.copyOf(endsByDatabase.keySet()).forEach(this::endPause);
    }
}
