package io.varve.engine.shard;

import static java.util.Objects.requireNonNull;

import io.varve.engine.index.IndexView;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Paces the steps of large commits, and holds the other commits of their databases meanwhile. Safety does not depend on
 * it: a commit that came between two steps would only make the large one start again. Confined to the event loop.
 */
final class CommitStepper {
    /** About one step for each segment, so that no segment is much slower to write than usual. */
    private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private record ActiveCommit(Request request, List<Runnable> waiters, IndexView lastView) {}

    private final EventLoop eventLoop;
    private final Function<Request, CompletableFuture<Response>> evaluator;
    private final Predicate<Request> exceedsBacklog;
    private final Map<String, ActiveCommit> commitsByDatabase = new HashMap<>();

    CommitStepper(
            EventLoop eventLoop,
            Function<Request, CompletableFuture<Response>> evaluator,
            Predicate<Request> exceedsBacklog) {
        this.exceedsBacklog = exceedsBacklog;
        this.eventLoop = eventLoop;
        this.evaluator = evaluator;
    }

    // A re-send equals the active request, and must wait too.
    @SuppressWarnings("ReferenceEquality")
    boolean mustWait(Request request) {
        ActiveCommit active = commitsByDatabase.get(request.getDatabase());
        return active != null && (request.hasCommit() || request.hasRestore()) && active.request() != request;
    }

    /** Evaluates {@code request} when the active commit of its database has its answer. */
    CompletableFuture<Response> enqueueCommit(Request request) {
        CompletableFuture<Request> ready = new CompletableFuture<>();
        requireNonNull(commitsByDatabase.get(request.getDatabase())).waiters().add(() -> ready.complete(request));
        return ready.thenCompose(evaluator);
    }

    /** Returns the view of the previous step of {@code request}. Other commits would wait while it loaded those pages again. */
    @SuppressWarnings("ReferenceEquality")
    @Nullable
    IndexView findPreviousView(Request request) {
        ActiveCommit active = commitsByDatabase.get(request.getDatabase());
        return active != null && active.request() == request ? active.lastView() : null;
    }

    CompletableFuture<Response> scheduleNextStep(Request request, IndexView view) {
        CompletableFuture<Request> ready = new CompletableFuture<>();
        completeAfterInterval(request, ready);
        CompletableFuture<Response> response = ready.thenCompose(evaluator);
        ActiveCommit previous = commitsByDatabase.get(request.getDatabase());
        List<Runnable> waiters = previous == null ? new ArrayList<>() : previous.waiters();
        commitsByDatabase.put(
                request.getDatabase(),
                new ActiveCommit(previous == null ? request : previous.request(), waiters, view));
        if (previous != null) {
            return response;
        }
        return response.whenComplete((result, error) -> {
            commitsByDatabase.remove(request.getDatabase());
            waiters.forEach(eventLoop::execute);
        });
    }

    /** A small request can have large steps, so refusing new requests alone would not bound the memory table. */
    private void completeAfterInterval(Request request, CompletableFuture<Request> ready) {
        eventLoop.schedule(STEP_INTERVAL_NANOS, () -> {
            if (exceedsBacklog.test(request)) {
                completeAfterInterval(request, ready);
            } else {
                ready.complete(request);
            }
        });
    }
}
