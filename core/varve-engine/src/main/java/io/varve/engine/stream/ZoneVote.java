package io.varve.engine.stream;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.varve.engine.format.SegmentFooter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Counts the zones' replies about one slot. A reply is its segment or empty. Confined to one event loop. */
final class ZoneVote {
    /** A writer can continue in a new stream. */
    static final long WRITER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A walker has no alternative to the two remaining zones, and needs several requests to each. */
    static final long WALKER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** The reply on which two verified zones agree (S8). It fails when two zones have failed, or at the timeout after one has. */
    final CompletableFuture<Optional<SegmentFooter>> majority = new CompletableFuture<>();

    /** Completes with the zone that has the segment, if the first two verified replies differ. */
    final CompletableFuture<Zone> tie = new CompletableFuture<>();

    private final Multiset<Boolean> verifiedReplies = HashMultiset.create();
    private final long timeoutAfterFailureNanos;
    private @Nullable Zone copyHolder;
    private int failureCount;

    ZoneVote(long timeoutAfterFailureNanos) {
        this.timeoutAfterFailureNanos = timeoutAfterFailureNanos;
    }

    void addReply(Zone zone, CompletableFuture<Optional<SegmentFooter>> reply) {
        reply.thenCompose(zone::verifyReply).whenComplete((segment, error) -> {
            if (error == null) {
                countVerifiedReply(zone, segment);
            } else if (++failureCount >= StreamZones.QUORUM_SIZE) {
                majority.completeExceptionally(error);
            } else if (!majority.isDone()) {
                // A write to another zone may be retried without limit.
                zone.store()
                        .getEventLoop()
                        .schedule(timeoutAfterFailureNanos, () -> majority.completeExceptionally(error));
            }
        });
    }

    private void countVerifiedReply(Zone zone, Optional<SegmentFooter> segment) {
        verifiedReplies.add(segment.isPresent());
        if (segment.isPresent()) {
            copyHolder = zone;
        }
        if (verifiedReplies.count(segment.isPresent()) >= StreamZones.QUORUM_SIZE) {
            majority.complete(segment);
        } else if (copyHolder != null && verifiedReplies.contains(false)) {
            tie.complete(copyHolder);
        }
    }
}
