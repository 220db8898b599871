package io.varve.engine.shard;

import io.varve.engine.index.IndexView;
import io.varve.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the steps of large commits, and holds the other commits of their databases meanwhile. Safety does not depend
 * on it: a commit that came between two steps would only make the large one start again. Confined to the event loop.
 */
final class CommitStepper {
    /** About one step for each segment, so that no segment is much slower to write than usual. */
    private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Applies while a commit waits. Without a pause, the steps fill segments, and all other databases wait for those (R3). */
    private static final long SHORT_STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** After this many steps, a commit runs as if another waited. Its pauses would otherwise exceed its caller's timeout. */
    private static final int MAX_SLOW_STEP_COUNT = 1024;

    private static final class ActiveCommit {
        final LeaderWork work;
        final CompletableFuture<Void> decided = new CompletableFuture<>();
        boolean hasWaiter;
        int stepCount;

        ActiveCommit(LeaderWork work) {
            this.work = work;
        }
    }

    private final EventLoop eventLoop;
    private final Map<String, ActiveCommit> commitsByDatabase = new HashMap<>();

    CommitStepper(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** Returns the end of the large commit for which {@code work} must wait, or null. */
    @Nullable
    CompletableFuture<?> findBlocker(LeaderWork work) {
        ActiveCommit active = commitsByDatabase.isEmpty() ? null : commitsByDatabase.get(work.request.getDatabase());
        if (active == null
                || active.work.equals(work)
                || !(work.request.hasCommit() || work.request.hasRestore() || work.request.hasPublishBranch())) {
            return null;
        }
        active.hasWaiter = true;
        return active.decided;
    }

    /** Returns the executor of the step that follows the one in {@code view}. A waiter ends the pauses unless the stream {@code hasNeighbors}. */
    Executor recordStep(LeaderWork work, IndexView view, boolean hasNeighbors) {
        if (work.previousStepView == null) {
            work.reply.thenRun(() -> releaseDatabase(work));
        }
        work.previousStepView = view;
        view.retainPages();
        ActiveCommit active =
                commitsByDatabase.computeIfAbsent(work.request.getDatabase(), name -> new ActiveCommit(work));
        boolean isUrgent = ++active.stepCount > MAX_SLOW_STEP_COUNT || active.hasWaiter;
        if (isUrgent && !hasNeighbors) {
            return work;
        }
        long pauseNanos = isUrgent ? SHORT_STEP_INTERVAL_NANOS : STEP_INTERVAL_NANOS;
        return step -> eventLoop.schedule(pauseNanos, () -> work.execute(step));
    }

    /** Lets the waiting commits follow {@code work} in the log. They need not wait until it is durable. */
    void releaseDatabase(LeaderWork work) {
        ActiveCommit active = work.previousStepView == null ? null : commitsByDatabase.get(work.request.getDatabase());
        if (active != null && active.work.equals(work)) {
            commitsByDatabase.remove(work.request.getDatabase());
            active.decided.complete(null);
        }
    }
}
