package io.varve.engine.shard;

import io.varve.engine.block.Packer;
import io.varve.engine.format.LogSection;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.log.EpochHistory;
import io.varve.engine.log.EpochId;
import io.varve.engine.log.LeadershipLostException;
import io.varve.engine.log.LegacyWalk;
import io.varve.engine.log.LogWriter;
import io.varve.engine.log.Root;
import io.varve.engine.log.ShardLog;
import io.varve.engine.reclaim.LogRetention;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Query;
import io.varve.engine.state.ShardCounter;
import io.varve.engine.state.StateMachine;
import io.varve.engine.state.WallTime;
import io.varve.engine.stream.StreamChannel;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.v1.LogStatus;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one leader's epoch: it applies each decision to the index at once, appends it to the log, and
 * tells when a result may be sent. Confined to the shard's event loop.
 *
 * <p>An epoch is active, released or ended, in that order, and can skip the second state. Only an active one starts
 * decisions and reads. A released one has appended its last section (S3), and waits for its writes. An ended one has
 * failed all waits for durability.
 *
 * <p>Invariant: the index holds exactly the decisions that were appended to the log, including those that are not
 * durable yet. So a result must wait for {@link #awaitDurable} (R3), and an error that could make the two differ ends
 * the epoch.
 *
 * <p>For example, the decision at position 101 makes version 8, and the one at 102 reads it and makes version 9.
 * Neither is durable when the stream stops. The epoch ends, and both callers get a {@link LeadershipLostException},
 * which says nothing about their commits (R5). The successor answers their re-sends from what the log really holds.
 */
final class Epoch implements StateMachine, LogWriter.Listener {
    /** Receives what became durable, and the end of the epoch. */
    interface Listener {
        void onSectionDurable(LogSection section);

        /** Offers the result of {@link LogWriter#describeProgress}, at each tick of the shard clock. */
        void onProgress(LogSection progress);

        void onRootSwapped(Root root);

        /** The active epoch should be released, so that the next can use a newer stream. */
        void onStreamRetired();

        void onEpochEnded(EpochId id);

        /** Returns the heap size of the durable sections that no confirmed root covers. */
        long getTailBytes();
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(Epoch.class);

    private final EpochId id;
    private final EpochHistory history;
    private final ShardLog log;
    private final Index index;
    private final LogWriter writer;
    private final ShardClock clock;
    private final WallClock wallClock;
    private final BootClock bootClock;
    private final DelayRecorder delays = new DelayRecorder();
    private final DurabilityRecorder durability;
    private final ReadLease readLease;
    private final CompletableFuture<Void> previousLeasesEnded;
    private final Packer packer;
    private final CheckpointTimer checkpointTimer;
    private final ShardLoop eventLoop;
    private final Listener listener;
    private final int stepBytes;
    private long savedClockMillis;
    private long savedStoppedMillis;

    /** Set from the release or the end on, when no further decision or read may start (S3, S6). */
    private @Nullable LeadershipLostException stopCause;

    private boolean hasEnded;
    private CompletableFuture<Void> leaseRenewal = CompletableFuture.completedFuture(null);

    Epoch(
            ShardLog shardLog,
            ShardLoop eventLoop,
            EpochStart start,
            SavedCounters saved,
            EngineOptions options,
            Listener listener) {
        this.id = start.root().epoch();
        this.history = start.root().history();
        ShardLog guardedLog = shardLog.newGuardedChild(id);
        this.log = guardedLog.newChild();
        this.eventLoop = eventLoop;
        this.checkpointTimer = new CheckpointTimer(log.store().getEnvironment());
        this.index = start.index();
        this.listener = listener;
        this.savedClockMillis = saved.time().timeMillis();
        this.savedStoppedMillis = saved.time().stoppedMillis();
        this.stepBytes = options.index().getStepBytes();
        this.writer =
                new LogWriter(start.claim().getWriter(), log.shard(), id.number(), start.position(), eventLoop, this);
        // Its writes outlast the epoch, so that a successor need not rebuild the last pack after a handover.
        this.packer = new Packer(
                guardedLog, writer, index, start.blocks(), options.index().fileBytes());
        this.clock = new ShardClock(log.store().getEnvironment(), saved.time(), writer::getOldestWriteNanos);
        this.bootClock = new BootClock(
                log.store().getEnvironment(),
                saved.bootTime(),
                log.store().getStoreClock().getOffset() != null);
        this.wallClock = new WallClock(log.store().getEnvironment(), log.store().getStoreClock(), bootClock);
        WallTime startTime = wallClock.readTime(OptionalLong.empty());
        this.durability = new DurabilityRecorder(start, saved, startTime.getMaxMillis());
        this.readLease = new ReadLease(log.store().getEnvironment(), ReadLease.LEADER_DURATION_NANOS);
        readLease.recordProof(start.takeoverStart());
        this.previousLeasesEnded = ReadLease.awaitExpiry(eventLoop, ReadLease.LEADER_DURATION_NANOS);
        // Only removals wait for this read. If it fails, the timer applies.
        index.read(ShardCounter.RELEASED_EPOCH::get).thenAccept(releasedEpoch -> {
            if (releasedEpoch == id.number() - 1) {
                previousLeasesEnded.complete(null);
            }
        });
    }

    @Override
    public CompletableFuture<Void> flushPacks() {
        return CompletableFuture.allOf(packer.flushInheritedPacks(), packer.awaitOwnPacks());
    }

    @Override
    public <T> CompletableFuture<T> runDecision(Function<Decision, T> decider) {
        return runDecider(decider, result -> awaitDurable(Long.MAX_VALUE).thenApply(ignored -> result));
    }

    @Override
    public <T> CompletableFuture<T> runDecisionWithoutWaiting(Function<Decision, T> decider) {
        return runDecider(decider, CompletableFuture::completedFuture);
    }

    private <T> CompletableFuture<T> runDecider(
            Function<Decision, T> decider, Function<T, CompletableFuture<T>> completer) {
        return readState(view -> {
            Decision decision = newDecision(view, OptionalLong.empty());
            T result = decider.apply(decision);
            applyDecision(decision);
            return completer.apply(result);
        });
    }

    <T> CompletableFuture<T> readState(Function<IndexView, CompletableFuture<T>> reader) {
        return readState(reader, null);
    }

    /** Runs {@code reader} once its pages are cached, unless the epoch has ended by then. */
    <T> CompletableFuture<T> readState(
            Function<IndexView, CompletableFuture<T>> reader, @Nullable IndexView previousView) {
        eventLoop.checkOwnership();
        CompletableFuture<CompletableFuture<T>> read = index.read(
                view -> stopCause == null ? reader.apply(view) : CompletableFuture.<T>failedFuture(stopCause),
                previousView);
        return read.isDone() && !read.isCompletedExceptionally() ? read.join() : read.thenCompose(Function.identity());
    }

    Decision newDecision(IndexView view, OptionalLong clientTimeMillis) {
        return new Decision(
                view,
                writer.getAppendedPosition() + 1,
                packer,
                wallClock.readTime(clientTimeMillis),
                clock.getTimeMillis(),
                clock.getUptimeMicros(),
                getEnvironment()::readHostUptime,
                stepBytes);
    }

    Query newQuery(IndexView view, OptionalLong clientTimeMillis, byte @Nullable [] resumeKey) {
        long timeMillis = clock.getTimeMillis();
        WallTime now = wallClock.readTime(clientTimeMillis);
        return new Query(
                view, timeMillis, now, resumeKey, log.store().getZoneOwnership().findAdoptionToSweep());
    }

    /** Returns whether no successor can have removed a version yet (R34), and renews the lease for the next reads. */
    boolean useReadLease() {
        if (readLease.hasExpired()) {
            return false;
        }
        if (readLease.needsRenewal() && leaseRenewal.isDone()) {
            leaseRenewal = confirmLeadership();
        }
        return true;
    }

    /** Waits until no earlier leader serves a version without a proof of leadership (R34). */
    CompletableFuture<Void> awaitPreviousLeases() {
        return previousLeasesEnded;
    }

    void applyDecision(Decision decision) {
        eventLoop.checkOwnership();
        try {
            if (!decision.getInlineBlocks().isEmpty()) {
                applyBatch(decision.getBatch(), decision.getLeaseTimeMillis(), packer.addBlocks(decision));
                packer.closePackIfFull(decision);
            } else if (!decision.getBatch().isEmpty()) {
                applyBatch(decision.getBatch(), decision.getLeaseTimeMillis(), StreamChannel.InlineBlocks.NONE);
            }
            if (!decision.getBatch().isEmpty()) {
                delays.recordDecision(
                        writer.getAppendedPosition(),
                        decision.getWallTime(),
                        getEnvironment().nanoTime());
            }
            if (decision.closesPacks()) {
                packer.closePacks();
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            // The index may now differ from the log.
            throw endAfterError("applying a decision", e);
        }
    }

    /** Records the seals in a log of format version 1, so that they are never deleted (R4). */
    void recordSeals(List<LegacyWalk.Seal> seals) {
        if (!seals.isEmpty()) {
            WriteBatch batch = new WriteBatch();
            seals.forEach(seal -> LogRetention.recordSeal(batch, seal, savedClockMillis));
            applyBatch(batch, savedClockMillis, StreamChannel.InlineBlocks.NONE);
        }
    }

    /** Returns the durable position and the clock reading from which a call computes its start. Any thread may call this. */
    LogStatus.Builder describeLog() {
        return LogStatus.newBuilder()
                .setLogPosition(writer.getDurablePosition())
                .setShardTimeUs(clock.getUptimeMicros());
    }

    void saveClock() {
        if (isActive()) {
            applyBatch(new WriteBatch(), clock.getTimeMillis(), StreamChannel.InlineBlocks.NONE);
        }
    }

    /** Keeps a successor from dating the last commits of an idle shard by its takeover. */
    void saveDurablePosition() {
        if (durability.hasUnsavedCommit(writer.getDurablePosition())) {
            saveClock();
        }
    }

    /** Declares that the last decision may have made a version. */
    void recordCommit() {
        durability.recordCommit(writer.getAppendedPosition());
    }

    /** Logs {@code batch} without an index read. */
    void saveUndecidedRenewals(WriteBatch batch) {
        if (isActive()) {
            applyBatch(batch, clock.getTimeMillis(), StreamChannel.InlineBlocks.NONE);
        }
    }

    /** Returns how far a successor would set the clock back. */
    long getUnsavedClockMillis() {
        return clock.getTimeMillis() - savedClockMillis;
    }

    /** Waits until the records appended so far, up to {@code logPosition}, are durable (R3). */
    CompletableFuture<Void> awaitDurable(long logPosition) {
        return writer.awaitDurable(logPosition);
    }

    /** Waits for proof that this epoch had no successor when this was called (R12). */
    CompletableFuture<Void> confirmLeadership() {
        if (stopCause != null) {
            return CompletableFuture.failedFuture(stopCause);
        }
        ReadLease.Timestamp proofStart = readLease.readClocks();
        return writer.confirmLeadership().thenAccept(isLeader -> {
            if (!isLeader) {
                throw newLossException("it may have a successor");
            }
            readLease.recordProof(proofStart);
        });
    }

    /** Appends the last decision (S3). The future completes when it is durable. */
    CompletableFuture<Void> appendRelease() {
        if (isActive()) {
            WriteBatch batch = new WriteBatch();
            if (previousLeasesEnded.isDone()) {
                ShardCounter.RELEASED_EPOCH.set(batch, id.number());
            }
            applyBatch(batch, clock.getTimeMillis(), StreamChannel.InlineBlocks.NONE);
        }
        stopCause = newLossException("the shard is handed over");
        packer.closePacks();
        writer.appendRelease();
        return awaitDurable(Long.MAX_VALUE);
    }

    /** Ends the epoch without a verdict on unconfirmed records (R5). Returns the exception that their waiters get. */
    LeadershipLostException endLeadership(String reason) {
        eventLoop.checkOwnership();
        LeadershipLostException cause = stopCause == null ? newLossException(reason) : stopCause;
        if (!hasEnded) {
            LOGGER.info("Shard {} left epoch {}: {}", log.shard(), id, reason);
            hasEnded = true;
            stopCause = cause;
            log.store().close();
            listener.onEpochEnded(id);
            writer.close(cause);
        }
        return cause;
    }

    /** Ends the epoch after an unexpected {@code error} in {@code activity}, because its state can no longer be trusted. */
    LeadershipLostException endAfterError(String activity, Throwable error) {
        LOGGER.error("Shard {} failed unexpectedly in {}", log.shard(), activity, error);
        return endLeadership(activity + " failed: " + error);
    }

    /** Appends the records from which an expiry by age learns when the latest commits became visible (R15). */
    void prepareExpiry() {
        if (durability.hasUnsavedTakeover()) {
            saveClock();
        }
        recordDelay();
    }

    /** Appends a record if a decision is waiting long for the log, or has just done so. */
    private void recordDelay() {
        WriteBatch batch =
                delays.pollRecords(writer.getDurablePosition(), getEnvironment().nanoTime());
        if (batch != null && isActive()) {
            applyBatch(batch, clock.getTimeMillis(), StreamChannel.InlineBlocks.NONE);
        }
    }

    boolean hasEnded() {
        return hasEnded;
    }

    /** Returns whether the epoch can still append decisions. */
    boolean isActive() {
        return stopCause == null;
    }

    /** Any thread may call this. */
    ShardStatus getStatus() {
        long nowNanos = getEnvironment().nanoTime();
        return new ShardStatus(
                true,
                id.number(),
                writer.getDurablePosition(),
                Math.max(0, nowNanos - writer.getOldestWriteNanos().orElse(nowNanos)));
    }

    @Override
    public void onDurable(LogSection section) {
        clock.recordWriteProgress();
        recordDelay();
        listener.onSectionDurable(section);
    }

    @Override
    public void onWriteFailed(String reason) {
        endLeadership(reason);
    }

    @Override
    public void onStreamRetired() {
        if (isActive()) {
            listener.onStreamRetired();
        }
    }

    private void applyBatch(WriteBatch batch, long clockMillis, StreamChannel.InlineBlocks blocks) {
        if (clockMillis > savedClockMillis) {
            savedClockMillis = clockMillis;
            ShardCounter.CLOCK.set(batch, clockMillis);
        }
        if (clock.getStoppedMillis() > savedStoppedMillis) {
            savedStoppedMillis = clock.getStoppedMillis();
            ShardCounter.STOPPED_TIME.set(batch, savedStoppedMillis);
        }
        bootClock.addRecords(batch);
        durability.addRecords(batch, writer.getDurablePosition());
        index.applyBatch(batch);
        writer.appendDecision(batch.toRecords(), blocks);
    }

    private LeadershipLostException newLossException(String reason) {
        return new LeadershipLostException("Epoch " + id + " of shard " + log.shard() + " ended: " + reason);
    }

    EpochHistory getHistory() {
        return history;
    }

    CheckpointTimer getCheckpointTimer() {
        return checkpointTimer;
    }

    Packer getPacker() {
        return packer;
    }

    Environment getEnvironment() {
        return log.store().getEnvironment();
    }

    ShardClock getClock() {
        return clock;
    }

    ShardLog getLog() {
        return log;
    }

    Index getIndex() {
        return index;
    }

    LogWriter getWriter() {
        return writer;
    }

    Listener getListener() {
        return listener;
    }
}
