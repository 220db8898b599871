package io.varve.engine.reclaim;

import io.varve.engine.catalog.ErasureQueue;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.ShardCounter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Waits for the log segments of the erasures that a new leader finds queued. The start and the result of that wait are
 * durable, so an erasure advances although no epoch is long enough for all its steps (R16, R37).
 */
public final class InheritedErasures {
    /** Covers the releases before the shard time {@code startMillis}. Earlier leaders have waited for {@code elapsedTime}. */
    private record SegmentWait(long startMillis, Duration elapsedTime) {}

    private InheritedErasures() {}

    /** Raises {@link ShardCounter#SEGMENT_DELETION_TIME} to the current shard time, unless no erasure is queued. */
    public static CompletableFuture<Void> awaitSegmentDeletion(ReclaimContext context) {
        return context.stateMachine()
                .runDecision(InheritedErasures::startWait)
                .thenCompose(wait -> wait.map(started -> finishWait(context, started))
                        .orElseGet(() -> CompletableFuture.completedFuture(null)));
    }

    private static Optional<SegmentWait> startWait(Decision decision) {
        IndexView view = decision.getView();
        if (ErasureQueue.listItems(view, null, 1).isEmpty()) {
            return Optional.empty();
        }
        long nowMillis = decision.getLeaseTimeMillis();
        long firstStartMillis = ShardCounter.SEGMENT_WAIT_TIME.get(view);
        if (firstStartMillis <= ShardCounter.SEGMENT_DELETION_TIME.get(view)) {
            firstStartMillis = nowMillis;
            ShardCounter.SEGMENT_WAIT_TIME.set(decision.getBatch(), nowMillis);
        }
        return Optional.of(new SegmentWait(nowMillis, Duration.ofMillis(nowMillis - firstStartMillis)));
    }

    private static CompletableFuture<Void> finishWait(ReclaimContext context, SegmentWait wait) {
        return context.streams()
                .awaitSegmentDeletion(context.log().shard(), wait.elapsedTime())
                .thenComposeAsync(
                        ignored -> context.stateMachine().runDecision(decision -> {
                            ShardCounter.SEGMENT_DELETION_TIME.set(decision.getBatch(), wait.startMillis());
                            return wait;
                        }),
                        context.log().store().getEventLoop())
                .thenAccept(ignored -> {});
    }
}
