package io.varve.engine.log;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.engine.flow.WriteWindow;
import io.varve.engine.store.Priority;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.Futures;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Groups a leader's records into segments, pipelines their writes and reports durability in slot order (R3). */
public final class LogWriter {
    /** Receives the writer's events on the shard's event loop. */
    public interface Listener {
        /** Returns the last records of the segment at {@code position}, which holds {@code blocks}. */
        ByteString finishSegment(LogPosition position, List<ByteString> blocks);

        void onDurable(LogEntry.Segment segment);

        /** A segment can never become durable, usually because another writer has its slot. */
        void onWriteFailed(String reason);
    }

    /** For this long after most store requests have failed, only a full segment joins one that is in flight. */
    private static final long SERIAL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long MIN_WINDOW_BYTES = 1 << 20;

    private final WriteWindow window;
    private final SegmentPacer pacer;
    private final ShardLog log;
    private final Environment environment;
    private final Listener listener;
    private final Deque<PendingSegment> inFlight = new ArrayDeque<>();
    private PendingSegment open;
    private @Nullable Cancellable cutTimer;
    private @Nullable LeadershipLostException closeCause;

    public LogWriter(ShardLog log, LogPosition start, WritePolicy policy, Listener listener) {
        this.log = log;
        this.environment = log.store().getEnvironment();
        this.pacer = new SegmentPacer(
                policy, log.store().getHedgePolicy(), log.store().getCpuMonitor(), environment.nanoTime());
        this.window = new WriteWindow(MIN_WINDOW_BYTES, environment);
        this.listener = listener;
        this.open = new PendingSegment(start);
    }

    /** Returns the position of the segment that the next {@link #append} joins. */
    public LogPosition getOpenPosition() {
        return open.position;
    }

    /** Returns the object name of the open segment. */
    public String getOpenName() {
        return open.name;
    }

    /** Returns the offset in the open segment of the next inline block. */
    public long getOpenBlockOffset() {
        return open.blockBytes;
    }

    /** Returns the number of durable segments in all epochs. */
    public long getDurableSequence() {
        return (inFlight.isEmpty() ? open : inFlight.element()).position.sequence();
    }

    /** Returns the sequence at which every record appended so far is durable. */
    public long getAppendedSequence() {
        return open.position.sequence() + (open.records.isEmpty() ? 0 : 1);
    }

    public WriteWindow getWindow() {
        return window;
    }

    /** Returns when the oldest unconfirmed write started. */
    public OptionalLong getOldestWriteNanos() {
        return inFlight.isEmpty() ? OptionalLong.empty() : OptionalLong.of(inFlight.element().startNanos);
    }

    /** Adds the records and inline blocks of one decision to the open segment. */
    public void append(ByteString records, List<ByteString> blocks) {
        open.records.add(records);
        open.recordBytes += records.size();
        for (ByteString block : blocks) {
            open.blocks.add(block);
            open.blockBytes += block.size();
        }
        scheduleCut();
    }

    /**
     * Returns a future that completes when {@code sequence} segments are durable, or fails with {@link
     * LeadershipLostException}. {@code sequence} is at most {@link #getAppendedSequence}.
     */
    public CompletableFuture<Void> awaitDurable(long sequence) {
        if (sequence > open.position.sequence()) {
            return open.durable;
        }
        for (PendingSegment segment : inFlight) {
            if (segment.position.sequence() + 1 == sequence) {
                return segment.durable;
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    /** Starts the write of the open segment, unless it is empty. */
    public void cutSegment() {
        if (cutTimer != null) {
            cutTimer.cancel();
            cutTimer = null;
        }
        if (open.records.isEmpty() || closeCause != null) {
            return;
        }
        PendingSegment pending = open;
        open = new PendingSegment(pending.position.getNext(pacer.getKeyCount(environment.nanoTime())));
        pending.startNanos = environment.nanoTime();
        inFlight.add(pending);
        window.addWrite(pending.getSize(), pending.durable);
        // Composing routes a failure to encode the segment to the listener too: a gap would stall the log forever.
        CompletableFuture.completedFuture(pending)
                .thenCompose(this::writeSegment)
                .exceptionally(error -> {
                    listener.onWriteFailed(
                            "writing slot " + pending.position.slot() + " failed: " + Futures.unwrapCause(error));
                    return null;
                });
    }

    private CompletableFuture<Void> writeSegment(PendingSegment pending) {
        LogEntry.Segment segment = pending.toSegment(
                listener.finishSegment(pending.position, pending.blocks)
                        .concat(HoleCheck.encodeDurableSequence(getDurableSequence())),
                open.position.keyCount());
        Priority priority = pacer.recordCut(pending.records.size(), pending.getSize(), pending.startNanos);
        // Each collection during the write would otherwise copy the decisions' buffers.
        pending.records.clear();
        return log.writeSegment(segment, pending.blocks, priority).thenAccept(isOwn -> {
            if (isOwn) {
                pacer.recordWrite(pending.getSize(), pending.startNanos, environment.nanoTime());
                pending.confirmed = segment;
                advanceDurablePosition();
            } else {
                listener.onWriteFailed("another writer has slot " + pending.position.slot());
            }
        });
    }

    /** Fails every wait for a segment that is not durable yet. */
    public void close(LeadershipLostException cause) {
        closeCause = cause;
        inFlight.forEach(segment -> segment.durable.completeExceptionally(cause));
        open.durable.completeExceptionally(cause);
    }

    private void advanceDurablePosition() {
        while (closeCause == null && !inFlight.isEmpty() && inFlight.element().confirmed != null) {
            PendingSegment pending = inFlight.remove();

            listener.onDurable(requireNonNull(pending.confirmed));
            pending.durable.complete(null);
        }
        if (inFlight.isEmpty()) {
            cutSegment();
        } else {
            scheduleCut();
        }
    }

    private void scheduleCut() {
        if (open.records.isEmpty() || !pacer.mayCut(open.getSize(), inFlight.size())) {
            return;
        }
        if (SegmentPacer.isFull(open.getSize())) {
            cutSegment();
        } else if (cutTimer == null
                && (inFlight.isEmpty() || !log.store().getRetryBudget().wasExhaustedWithin(SERIAL_PERIOD_NANOS))) {
            long delayNanos = pacer.getCutDelayNanos(inFlight.size(), environment.nanoTime());
            cutTimer = log.store().getEventLoop().schedule(delayNanos, this::cutSegment);
        }
    }

    private static final class PendingSegment {
        final LogPosition position;
        final String name;
        final List<ByteString> records = new ArrayList<>();
        final List<ByteString> blocks = new ArrayList<>();
        final CompletableFuture<Void> durable = new CompletableFuture<>();
        int recordBytes;
        long blockBytes;
        long startNanos;
        LogEntry.@Nullable Segment confirmed;

        PendingSegment(LogPosition position) {
            this.position = position;
            this.name = ShardLayout.getSlotName(position);
        }

        long getSize() {
            return recordBytes + blockBytes;
        }

        LogEntry.Segment toSegment(ByteString lastRecords, int nextKeyCount) {
            ByteBuffer joined = ByteBuffer.allocate(recordBytes + lastRecords.size());
            records.forEach(part -> part.copyTo(joined));
            lastRecords.copyTo(joined);
            return new LogEntry.Segment(position, UnsafeByteOperations.unsafeWrap(joined.array()), nextKeyCount);
        }
    }
}
