package io.varve.engine.log;

import com.google.protobuf.ByteString;
import io.varve.engine.flow.WriteWindow;
import io.varve.engine.format.LogSection;
import io.varve.engine.stream.SegmentTimes;
import io.varve.engine.stream.StreamChannel;
import io.varve.engine.stream.StreamWriter;
import io.varve.protocol.runtime.EventLoop;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Appends one epoch's decisions to its node's stream, and tells when they are durable (R3). Confined to the shard's event loop. */
public final class LogWriter {
    /** Receives the writer's events on the shard's event loop. */
    public interface Listener {
        /** Is also called after {@link #close}, because the stream still writes the epoch's last sections. */
        void onDurable(LogSection section);

        /** No further decision can become durable, usually because a candidate has sealed the stream. */
        void onWriteFailed(String reason);

        /** See {@link StreamChannel.Listener#onStreamRetired}. */
        default void onStreamRetired() {}
    }

    private final StreamWriter stream;
    private final StreamChannel channel;
    private final EventLoop eventLoop;
    private final Listener listener;
    private final PositionWaiters waiters;
    private long appendedPosition;
    private volatile long durablePosition;
    private boolean isReleased;
    private @Nullable SegmentTimes lastSegmentTimes;
    private @Nullable LeadershipLostException closeCause;

    /** Continues the log of {@code shard} from {@code position}, in the epoch with the number {@code epoch}. */
    public LogWriter(
            StreamWriter stream, int shard, long epoch, long position, EventLoop eventLoop, Listener listener) {
        this.stream = stream;
        this.eventLoop = eventLoop;
        this.listener = listener;
        this.appendedPosition = position;
        this.durablePosition = position;
        this.waiters = new PositionWaiters(position);
        this.channel = stream.openChannel(shard, epoch, position, new ChannelListener());
    }

    public long getStreamId() {
        return stream.getStreamId();
    }

    /** Returns the number of durable decisions in all epochs. Any thread may call this. */
    public long getDurablePosition() {
        return durablePosition;
    }

    /** Returns the position at which every decision so far is durable. */
    public long getAppendedPosition() {
        return appendedPosition;
    }

    /** Returns the times of the segment that made the durable position so, or null before the first. */
    public @Nullable SegmentTimes getLastSegmentTimes() {
        return lastSegmentTimes;
    }

    public WriteWindow getWindow() {
        return stream.getWindow();
    }

    public boolean isLinkSaturated() {
        return stream.isLinkSaturated();
    }

    /** Returns when the stream's oldest unconfirmed write started. Any thread may call this. */
    public OptionalLong getOldestWriteNanos() {
        return stream.getOldestWriteNanos();
    }

    public void appendDecision(ByteString records, StreamChannel.InlineBlocks blocks) {
        channel.appendDecision(records, blocks);
        appendedPosition++;
    }

    /** See {@link StreamChannel#appendPackEnd}. */
    public void appendPackEnd(ByteString records, long packPosition) {
        channel.appendPackEnd(records, packPosition);
        appendedPosition++;
    }

    /** Appends the release that ends the epoch (S3), unless that has been done. */
    public void appendRelease() {
        if (!isReleased) {
            isReleased = true;
            channel.appendRelease();
            appendedPosition++;
        }
    }

    /** Prepares a checkpoint at the appended position, and returns the slot at which its extent starts. */
    public long startCheckpoint() {
        return channel.endSection();
    }

    /** Lets the stream trim the sections up to {@code position}, which a confirmed root covers (S5). */
    public void recordCheckpoint(long position) {
        channel.recordCheckpoint(position);
    }

    /** Returns the number of slots that the stream keeps for this epoch. */
    public long countRetainedSlots() {
        return channel.countRetainedSlots();
    }

    /** Returns a section without decisions, which tells a standby the slots that it need not read. */
    public LogSection describeProgress() {
        return channel.describeProgress();
    }

    /** Returns whether the epoch is certain to have had no successor when this was called, unless it was released (S6). */
    public CompletableFuture<Boolean> confirmLeadership() {
        return stream.confirmOpen().whenCompleteAsync((isOpen, error) -> {}, eventLoop);
    }

    /**
     * Returns a future that completes when the decisions so far, up to {@code position}, are durable, or fails with {@link
     * LeadershipLostException}.
     */
    public CompletableFuture<Void> awaitDurable(long position) {
        long requiredPosition = Math.min(position, appendedPosition);
        if (requiredPosition <= durablePosition) {
            return CompletableFuture.completedFuture(null);
        }
        return closeCause == null
                ? waiters.getOrAddWaiter(requiredPosition)
                : CompletableFuture.failedFuture(closeCause);
    }

    /** Releases the epoch, and fails every wait for a decision that is not durable yet. */
    public void close(LeadershipLostException cause) {
        closeCause = cause;
        appendRelease();
        waiters.removeWaiters(appendedPosition, waiter -> waiter.completeExceptionally(cause));
    }

    private void advanceDurablePosition(LogSection section) {
        durablePosition = section.getEndPosition();
        listener.onDurable(section);
        waiters.removeWaiters(durablePosition, waiter -> waiter.complete(null));
    }

    private record DurableSection(LogSection section, SegmentTimes times) {}

    private final class ChannelListener implements StreamChannel.Listener {
        private final Queue<DurableSection> sections = new ConcurrentLinkedQueue<>();
        private final AtomicInteger sectionCount = new AtomicInteger();

        /** A late event loop gets one task for all sections that became durable meanwhile. */
        @Override
        public void onDurable(LogSection section, SegmentTimes times) {
            sections.add(new DurableSection(section, times));
            if (sectionCount.getAndIncrement() == 0) {
                eventLoop.execute(this::drainSections);
            }
        }

        private void drainSections() {
            for (int count = sectionCount.getAndSet(0); count > 0; count--) {
                DurableSection durable = sections.remove();
                lastSegmentTimes = durable.times();
                advanceDurablePosition(durable.section());
            }
        }

        @Override
        public void onStreamStopped(String reason) {
            eventLoop.execute(() -> listener.onWriteFailed(reason));
        }

        @Override
        public void onStreamRetired() {
            eventLoop.execute(listener::onStreamRetired);
        }
    }
}
