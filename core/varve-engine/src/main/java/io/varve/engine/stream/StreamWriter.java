package io.varve.engine.stream;

import io.varve.engine.flow.WriteWindow;
import io.varve.engine.format.LogSection;
import io.varve.engine.format.SegmentFooter;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ObjectBody;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Groups the decisions of all shards that a process leads into segments, and pipelines their writes. Thread-safe.
 * Shards append under its lock, and all other work runs on its event loop.
 *
 * <p>A segment is open while shards append to it, in flight once it has a slot, confirmed when the store holds it, and
 * durable when all earlier segments are confirmed too. The writer itself is current, retired (its epochs are asked for
 * their releases, and no new one should start), or stopped.
 *
 * <p>Invariant: slots are assigned without gaps, and sections are reported as durable in slot order (S1). A write that
 * fails or finds a seal stops the writer for good, because no later segment could become durable.
 *
 * <p>For example, slots 41 and 42 are in flight, and the store confirms 42 first. No shard is told. When it confirms
 * 41, the sections of both are reported, in that order. If slot 41 is sealed instead, every epoch of the stream ends,
 * and its unconfirmed requests are uncertain (R5).
 */
public final class StreamWriter {
    /** For this long after most store requests have failed, only a full segment joins one that is in flight. */
    private static final long SERIAL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Spreads the takeovers of a retired stream's shards, so that each finds CPU time. */
    private static final long RELEASE_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long RELEASE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long MIN_WINDOW_BYTES = 1 << 20;

    /** Allows 2 GB/s with the default segments. About half of them only wait for an earlier one, and hold no connection. */
    private static final int MAX_UNCONFIRMED_SEGMENT_COUNT = 512;

    private final StoreClient store;
    private final Environment environment;
    private final long streamId;
    private final Slots slots;
    private final WriteWindow window;

    private volatile long durableSlot = StreamLayout.FIRST_SLOT;
    private volatile OptionalLong oldestWriteNanos = OptionalLong.empty();
    private volatile @Nullable String stopReason;
    private volatile boolean isRetired;

    // Guarded by this.
    private final Set<StreamChannel> channels = new LinkedHashSet<>();
    private final Queue<PendingSegment> fullSegments = new ArrayDeque<>();
    private PendingSegment openSegment = new PendingSegment();
    private boolean needsWakeup = true;

    // Confined to the event loop.
    private final SegmentPacer pacer;
    private final SharedBarrier openBarrier;
    private final Deque<PendingSegment> inFlight = new ArrayDeque<>();
    /** The waits for proof that the next segment will end. */
    private final Deque<CompletableFuture<Void>> unsentProofs = new ArrayDeque<>();

    private @Nullable CompletableFuture<Void> lastCheck;
    private @Nullable Cancellable cutTimer;
    private Runnable progressListener = () -> {};

    /** Writes the stream {@code streamId}, whose record exists. It closes {@code store} when it stops. */
    public StreamWriter(StoreClient store, long streamId, StreamOptions options) {
        this(store, streamId, options, store.getHedgePolicy()::getWriteLatencyNanos);
    }

    /** {@code writeLatencyNanos} supplies the median latency of a small segment's write. */
    StreamWriter(StoreClient store, long streamId, StreamOptions options, LongSupplier writeLatencyNanos) {
        this.store = store;
        this.environment = store.getEnvironment();
        this.streamId = streamId;
        this.slots = Slots.open(store, streamId);
        this.window = new WriteWindow(
                MIN_WINDOW_BYTES,
                Math.max(MIN_WINDOW_BYTES, options.maxUnconfirmedBytes()),
                MAX_UNCONFIRMED_SEGMENT_COUNT,
                environment);

        this.pacer = new SegmentPacer(
                options.writePolicy(),
                options.segmentBytes(),
                store.getHedgePolicy(),
                environment.getThreadPressure(),
                writeLatencyNanos);
        this.openBarrier = SharedBarrier.newPipelinedBarrier(store, this::checkRecord);
    }

    /** Adds an epoch whose first decision follows {@code position}. A confirmed root must name its extent (S2). */
    public synchronized StreamChannel openChannel(
            int shard, long epoch, long position, StreamChannel.Listener listener) {
        StreamChannel channel = new StreamChannel(this, shard, epoch, position, listener);
        channels.add(channel);
        String reason = stopReason;
        if (reason != null) {
            store.getEventLoop().execute(() -> listener.onStreamStopped(reason));
        }
        return channel;
    }

    /** Releases an epoch that a confirmed root names, but that cannot start (S3). */
    public void releaseUnusedEpoch(int shard, long epoch, long position) {
        openChannel(shard, epoch, position, new StreamChannel.Listener() {}).appendRelease();
    }

    public long getStreamId() {
        return streamId;
    }

    /** Returns the first unconfirmed slot. */
    public long getDurableSlot() {
        return durableSlot;
    }

    public WriteWindow getWindow() {
        return window;
    }

    public boolean isLinkSaturated() {
        return store.getHedgePolicy().isLinkSaturated();
    }

    /** Returns when the oldest unconfirmed write started. */
    public OptionalLong getOldestWriteNanos() {
        return oldestWriteNanos;
    }

    /** Returns whether the stream had no published end when this was called (S6). */
    public CompletableFuture<Boolean> confirmOpen() {
        return CompletableFuture.supplyAsync(this::awaitProof, store.getEventLoop())
                .thenCompose(check -> check.exceptionallyCompose(error -> hasStopped()
                                ? CompletableFuture.completedFuture(null)
                                : CompletableFuture.failedFuture(error))
                        .thenApply(ignored -> !hasStopped()));
    }

    /** Completes with a read of the record that starts later, or with a segment that is sent later. Either key can be slow. */
    private CompletableFuture<Void> awaitProof() {
        CompletableFuture<Void> check = openBarrier.awaitCheck();
        if (check != lastCheck || unsentProofs.isEmpty()) {
            lastCheck = check;
            unsentProofs.removeIf(CompletableFuture::isDone);
            unsentProofs.add(check.copy());
        }
        return unsentProofs.getLast();
    }

    /** Runs on the event loop. See {@link Slots#deleteWrittenSlots}. */
    CompletableFuture<Void> deleteWrittenSlots(long endSlot) {
        return slots.deleteWrittenSlots(endSlot);
    }

    /** Runs {@code listener} on the event loop after each confirmed write. Call it before the first channel opens. */
    void setProgressListener(Runnable listener) {
        progressListener = listener;
    }

    public boolean hasStopped() {
        return stopReason != null;
    }

    /** Returns the first slot that is unconfirmed or holds a section that no confirmed root covers (S5). */
    synchronized long findFirstNeededSlot() {
        return channels.stream()
                .mapToLong(StreamChannel::getFirstNeededSlot)
                .min()
                .orElse(durableSlot);
    }

    synchronized List<StreamChannel> listReleasedChannels() {
        return channels.stream().filter(StreamChannel::isReleased).toList();
    }

    synchronized void removeChannel(StreamChannel channel) {
        channels.remove(channel);
    }

    synchronized void addSection(OpenSection section) {
        if (needsWakeup) {
            needsWakeup = false;
            store.getEventLoop().execute(this::sendSegments);
        }
        openSegment.openSections.add(section);
    }

    synchronized void recordAppend(int byteCount) {
        openSegment.decisionCount++;
        openSegment.byteCount += byteCount;
        if (pacer.isFull(openSegment.decisionCount, openSegment.byteCount)) {
            endOpenSegment();
            store.getEventLoop().execute(this::sendSegments);
        }
    }

    /** Returns whether new epochs may start in this stream. */
    boolean isCurrent() {
        return !isRetired && !hasStopped();
    }

    /** Asks each epoch in turn for its release, so that its successor needs no seal. Then it stops, and runs {@code stopListener}. */
    synchronized void retireStream(String cause, Runnable stopListener) {
        isRetired = true;
        long delayNanos = 0;
        for (StreamChannel channel : channels) {
            store.getEventLoop().schedule(delayNanos, channel.listener::onStreamRetired);
            delayNanos += RELEASE_SPACING_NANOS;
        }
        store.getEventLoop().schedule(delayNanos + RELEASE_TIMEOUT_NANOS, () -> {
            stopWriting(cause);
            stopListener.run();
        });
    }

    /** Ends all epochs of the stream without a verdict on their unconfirmed decisions (R5). */
    synchronized void stopWriting(String cause) {
        if (stopReason == null) {
            String reason = "its log stream '" + StreamLayout.getSlotPrefix(streamId) + "' stopped: " + cause;
            stopReason = reason;
            store.close();
            channels.forEach(channel -> channel.listener.onStreamStopped(reason));
            inFlight.forEach(segment -> segment.written.complete(null));
        }
    }

    private synchronized void endOpenSegment() {
        if (!openSegment.openSections.isEmpty()) {
            openSegment.openSections.forEach(section -> section.channel.endSection());
            fullSegments.add(openSegment);
            openSegment = new PendingSegment();
        }
    }

    private synchronized @Nullable PendingSegment pollFullSegment() {
        return fullSegments.poll();
    }

    /** Returns whether the open segment has a section. Otherwise its first section will wake the event loop. */
    private synchronized boolean checkOpenSections() {
        needsWakeup = openSegment.openSections.isEmpty();
        return !needsWakeup;
    }

    private void cutSegment() {
        cutTimer = null;
        endOpenSegment();
        sendSegments();
    }

    private void sendSegments() {
        int earlierCount = inFlight.size();
        for (PendingSegment segment = pollFullSegment();
                segment != null && !hasStopped();
                segment = pollFullSegment()) {
            sendSegment(segment);
        }
        // A busy stream saves a wakeup if its next cut is scheduled at once.
        if (cutTimer == null
                && (inFlight.size() > earlierCount || checkOpenSections())
                && pacer.mayCut(inFlight.size())
                && (inFlight.isEmpty() || !store.getRetryPacer().wasExhaustedWithin(SERIAL_PERIOD_NANOS))) {
            cutTimer = store.getEventLoop()
                    .schedule(pacer.getCutDelayNanos(inFlight.size(), environment.nanoTime()), this::cutSegment);
        }
    }

    private void sendSegment(PendingSegment segment) {
        cancelCut();
        long slot = durableSlot + inFlight.size();
        segment.startNanos = environment.nanoTime();
        segment.proofs.addAll(unsentProofs);
        unsentProofs.clear();
        inFlight.add(segment);
        oldestWriteNanos = OptionalLong.of(inFlight.element().startNanos);
        window.addWrite(segment.byteCount, segment.written);
        // Composing also stops the stream after a failure to encode the segment: a gap would stall it forever.
        CompletableFuture.completedFuture(segment)
                .thenCompose(ignored -> writeSegment(slot, segment))
                .thenAccept(isOwn -> {
                    if (isOwn) {
                        segment.confirmedNanos = environment.nanoTime();
                        segment.isConfirmed = true;

                        advanceDurableSlot();
                    } else {
                        stopWriting("slot " + slot + " is sealed");
                    }
                })
                .exceptionally(error -> {
                    stopWriting("writing slot " + slot + " failed: " + Futures.unwrapCause(error));
                    return null;
                });
    }

    private CompletableFuture<Boolean> writeSegment(long slot, PendingSegment segment) {
        SegmentFooter.Builder footer = SegmentFooter.newBuilder().setDurableSlot(durableSlot);
        List<ObjectBody> blocks = new ArrayList<>();
        int bodyOffset = 0;
        for (OpenSection open : segment.openSections) {
            LogSection section = open.buildSection(slot, bodyOffset);
            footer.addSections(section);
            segment.sentSections.add(new SentSection(open.channel, section));
            blocks.addAll(open.getBlocks());
            bodyOffset += open.getBlockBytes();
        }
        // Each collection during the write would otherwise copy the decisions' buffers.
        segment.openSections.clear();
        return slots.writeSegment(
                slot,
                ObjectBody.concatenateBodies(blocks),
                footer.build(),
                pacer.recordCut(segment.decisionCount, segment.byteCount, segment.startNanos));
    }

    private void advanceDurableSlot() {
        while (!hasStopped() && !inFlight.isEmpty() && inFlight.element().isConfirmed) {
            PendingSegment segment = inFlight.remove();
            oldestWriteNanos =
                    inFlight.isEmpty() ? OptionalLong.empty() : OptionalLong.of(inFlight.element().startNanos);
            synchronized (this) {
                segment.sentSections.forEach(sent -> sent.channel().recordDurable(sent.section()));
                durableSlot++;
            }
            SegmentTimes times = new SegmentTimes(segment.startNanos, segment.confirmedNanos, environment.nanoTime());
            segment.sentSections.forEach(sent -> sent.channel().listener.onDurable(sent.section(), times));
            segment.proofs.forEach(proof -> proof.complete(null));
            segment.written.complete(null);
        }
        progressListener.run();
        if (inFlight.isEmpty()) {
            cancelCut();
        }
        sendSegments();
    }

    private void cancelCut() {
        if (cutTimer != null) {
            cutTimer.cancel();
            cutTimer = null;
        }
    }

    private CompletableFuture<Void> checkRecord() {
        return StreamRecord.readRecord(store, streamId).thenAccept(record -> {
            if (record.hasEnded()) {
                stopWriting("it ends at slot " + record.endSlot());
            }
        });
    }

    private record SentSection(StreamChannel channel, LogSection section) {}

    private static final class PendingSegment {
        final List<OpenSection> openSections = new ArrayList<>();
        final List<SentSection> sentSections = new ArrayList<>();
        final List<CompletableFuture<Void>> proofs = new ArrayList<>();
        final CompletableFuture<Void> written = new CompletableFuture<>();
        int decisionCount;
        long byteCount;
        long startNanos;
        long confirmedNanos;
        boolean isConfirmed;
    }
}
