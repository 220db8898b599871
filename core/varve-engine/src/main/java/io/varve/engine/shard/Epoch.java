package io.varve.engine.shard;

import com.google.protobuf.ByteString;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.log.EpochId;
import io.varve.engine.log.LeadershipLostException;
import io.varve.engine.log.LogEntry;
import io.varve.engine.log.LogPosition;
import io.varve.engine.log.LogWriter;
import io.varve.engine.log.Root;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.ShardLog;
import io.varve.engine.log.SharedBarrier;
import io.varve.engine.reclaim.LogRetention;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Query;
import io.varve.engine.state.ShardCounter;
import io.varve.engine.state.StateMachine;
import io.varve.protocol.runtime.Environment;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one leader's epoch: it applies each decision to the index at once, appends it to the log, and
 * tells when results may be released. Confined to the shard's event loop.
 */
final class Epoch implements StateMachine, LogWriter.Listener {
    /** Receives what became durable, and the end of the epoch. */
    interface Listener {
        void onSegmentDurable(LogEntry.Segment segment);

        void onRootSwapped(Root root);

        void onEpochEnded(EpochId id);
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(Epoch.class);

    private final EpochId id;
    private final ShardLog log;
    private final Index index;
    private final LogWriter writer;
    private final ShardClock clock;
    private final WallClock wallClock;
    private final SharedBarrier leadershipBarrier;
    private final Listener listener;
    private final int stepBytes;
    private volatile Progress progress;

    /** The sum of the checksums of the blocks in the open segment. */
    private int openChecksumSum;

    private @Nullable LeadershipLostException endCause;

    Epoch(
            ShardLog log,
            LogPosition start,
            Index index,
            long startTimeMillis,
            EngineOptions options,
            Listener listener) {
        this.id = start.epoch();
        this.log = log;
        this.index = index;
        this.listener = listener;
        this.progress = new Progress(start.sequence(), OptionalLong.empty());
        this.stepBytes = options.index().getStepBytes();
        this.writer = new LogWriter(log, start, options.writePolicy(), this);
        this.clock = new ShardClock(log.store().getEnvironment(), startTimeMillis, writer::getOldestWriteNanos);
        this.wallClock = new WallClock(log.store().getEnvironment(), log.store().getStoreClock());
        this.leadershipBarrier = SharedBarrier.newPipelinedBarrier(log.store(), this::checkRootEpoch);
    }

    @Override
    public <T> CompletableFuture<T> decide(Function<Decision, T> decider) {
        return readState(view -> {
            Decision decision = newDecision(view, OptionalLong.empty());
            T result = decider.apply(decision);
            applyDecision(decision);
            return awaitDurable(Long.MAX_VALUE).thenApply(ignored -> result);
        });
    }

    <T> CompletableFuture<T> readState(Function<IndexView, CompletableFuture<T>> reader) {
        return readState(reader, null);
    }

    /** Runs {@code reader} once its pages are cached, unless the epoch has ended by then. */
    <T> CompletableFuture<T> readState(
            Function<IndexView, CompletableFuture<T>> reader, @Nullable IndexView previousView) {
        CompletableFuture<CompletableFuture<T>> read = index.read(
                view -> endCause == null ? reader.apply(view) : CompletableFuture.<T>failedFuture(endCause),
                previousView);
        return read.isDone() && !read.isCompletedExceptionally() ? read.join() : read.thenCompose(Function.identity());
    }

    Decision newDecision(IndexView view, OptionalLong clientTimeMillis) {
        return new Decision(view, writer, wallClock.readTime(clientTimeMillis), clock.getTimeMillis(), stepBytes);
    }

    Query newQuery(IndexView view, OptionalLong clientTimeMillis, byte @Nullable [] resumeKey) {
        return new Query(view, clock.getTimeMillis(), wallClock.readTime(clientTimeMillis), resumeKey);
    }

    void applyDecision(Decision decision) {
        openChecksumSum += decision.getInlineChecksumSum();
        applyBatch(decision.getBatch(), decision.getInlineBlocks());
    }

    /** Records the seals that the takeover followed (R4). They precede every other record of the epoch. */
    void recordSeals(List<LogEntry.Seal> seals) {
        WriteBatch batch = new WriteBatch();
        seals.forEach(seal -> LogRetention.recordSeal(batch, seal.position(), clock.getTimeMillis()));
        applyBatch(batch, List.of());
    }

    void saveClock() {
        if (endCause == null) {
            WriteBatch batch = new WriteBatch();
            ShardCounter.CLOCK.set(batch, clock.getTimeMillis());
            applyBatch(batch, List.of());
        }
    }

    /** Waits until the records appended so far, up to {@code logPosition}, are durable (R3). */
    CompletableFuture<Void> awaitDurable(long logPosition) {
        return writer.awaitDurable(Math.min(logPosition, writer.getAppendedSequence()));
    }

    /** Waits until a root read that starts after this call still names this epoch (R12). */
    CompletableFuture<Void> confirmLeadership() {
        return leadershipBarrier.awaitCheck();
    }

    /** Ends the epoch without a verdict on unconfirmed records (R5). Returns the exception that their waiters get. */
    LeadershipLostException end(String reason) {
        if (endCause == null) {
            LOGGER.info("Shard {} left epoch {}: {}", log.shard(), id, reason);
            endCause = new LeadershipLostException("Epoch " + id + " of shard " + log.shard() + " ended: " + reason);
            log.store().close();
            listener.onEpochEnded(id);
            writer.close(endCause);
        }
        return endCause;
    }

    boolean hasEnded() {
        return endCause != null;
    }

    /** Any thread may call this. */
    ShardStatus getStatus() {
        Progress current = progress;
        long nowNanos = getEnvironment().nanoTime();
        return new ShardStatus(
                true,
                id.number(),
                current.durablePosition(),
                nowNanos - current.oldestWriteNanos().orElse(nowNanos));
    }

    @Override
    public ByteString finishSegment(LogPosition position, List<ByteString> blocks) {
        WriteBatch batch = new WriteBatch();
        ShardCounter.CLOCK.set(batch, clock.getTimeMillis());
        LogRetention.recordSegment(batch, position, clock.getTimeMillis());
        if (!blocks.isEmpty()) {
            BlockRegistry.registerSegment(
                    batch,
                    ShardLayout.getSlotName(position),
                    blocks.stream().map(ByteString::size).toList(),
                    openChecksumSum);
            openChecksumSum = 0;
        }
        ByteString records = batch.toRecords();
        index.applyRecords(records);
        publishProgress();
        return records;
    }

    @Override
    public void onDurable(LogEntry.Segment segment) {
        clock.recordWriteProgress();
        publishProgress();
        listener.onSegmentDurable(segment);
    }

    @Override
    public void onWriteFailed(String reason) {
        end(reason);
    }

    private void applyBatch(WriteBatch batch, List<ByteString> inlineBlocks) {
        if (batch.isEmpty()) {
            return;
        }
        ByteString records = batch.toRecords();
        try {
            index.applyBatch(batch);
            writer.append(records, inlineBlocks);
        } catch (RuntimeException | OutOfMemoryError e) {
            // The index may now differ from the log.
            throw end("applying a decision failed: " + e);
        }
    }

    private void publishProgress() {
        progress = new Progress(writer.getDurableSequence(), writer.getOldestWriteNanos());
    }

    private CompletableFuture<Void> checkRootEpoch() {
        return log.readRootEpoch().thenAccept(rootEpoch -> {
            if (!rootEpoch.equals(id)) {
                throw end("the root names epoch " + rootEpoch);
            }
        });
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

    private record Progress(long durablePosition, OptionalLong oldestWriteNanos) {}
}
