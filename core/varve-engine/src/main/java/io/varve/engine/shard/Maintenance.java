package io.varve.engine.shard;

import static com.google.common.collect.Comparators.min;

import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.ledger.RequestLedger;
import io.varve.engine.log.LeadershipLostException;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.reclaim.DatabaseTasks;
import io.varve.engine.reclaim.Eraser;
import io.varve.engine.reclaim.InheritedErasures;
import io.varve.engine.reclaim.LeftoverSweep;
import io.varve.engine.reclaim.ReclaimContext;
import io.varve.engine.reclaim.Reclaimer;
import io.varve.engine.reclaim.Sweeper;
import io.varve.engine.reclaim.UploadGenerations;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.transaction.RenewalAttempts;
import io.varve.engine.transaction.TransactionTimers;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.StorageException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a leader's periodic work until its epoch ends: checkpoints, ledger trimming, lease expiry and sweeps. */
final class Maintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(Maintenance.class);
    private static final Duration MIN_CHECKPOINT_SPACING = Duration.ofSeconds(1);
    private static final Duration MAX_TRIM_INTERVAL = Duration.ofMinutes(10);
    private static final int TRIMS_PER_RETENTION = 4;
    private static final Duration TIMER_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_CLOCK_SAVE_DELAY = Duration.ofSeconds(16);

    /** Only sweeps wait for the clock of most shards, and their writes would add to the load of a failover. */
    private static final Duration MIN_IDLE_CLOCK_SAVE_DELAY = Duration.ofSeconds(8);

    private final Epoch epoch;
    private final CompletableFuture<Void> revisionRecorded;
    private final IndexWriter indexWriter;
    private final IndexPressure pressure;
    private final Checkpointer checkpointer;

    Maintenance(
            Epoch epoch,
            EpochStart start,
            ShardContext context,
            UploadGenerations uploadGenerations,
            RenewalAttempts renewalAttempts,
            CompletableFuture<Void> revisionRecorded) {
        EngineOptions options = context.options();
        this.epoch = epoch;
        this.revisionRecorded = revisionRecorded;
        this.indexWriter = new IndexWriter(
                epoch.getIndex(),
                epoch.getLog().store(),
                ShardLayout.getIndexDirectory(start.root().epoch()),
                options.index());
        this.pressure = new IndexPressure(epoch, indexWriter, options.index(), context.memoryPool());
        pressure.measureMemoryBacklog();
        this.checkpointer = new Checkpointer(epoch, indexWriter, pressure, start, options.checkpointInterval());
        Sweeper sweeper = new Sweeper(epoch.getLog(), epoch, checkpointer, options.sweepInterval());
        Duration retention = options.ledgerRetention();

        repeatTask(
                "checkpoint",
                min(options.checkpointInterval(), MIN_CHECKPOINT_SPACING),
                () -> epoch.getCheckpointTimer().timeAttempt(checkpointer::checkpointIfDue));
        repeatTask(
                "ledger trim",
                min(retention.dividedBy(TRIMS_PER_RETENTION), MAX_TRIM_INTERVAL),
                () -> trimLedger(retention));
        TransactionTimers timers =
                new TransactionTimers(epoch, epoch.getClock()::getGraceMillis, retention, renewalAttempts);
        repeatTask("transaction timer", TIMER_INTERVAL, deferUntilRecorded(timers::runDueTimers));
        repeatTask("upload rotation", TIMER_INTERVAL, uploadGenerations::rotateIfDue);
        tickClock();
        saveClockAfter(ShardClock.TICK_INTERVAL);
        saveClockForLeases();
        ReclaimContext reclaimContext = new ReclaimContext(
                epoch.getLog(),
                context.streams(),
                epoch,
                uploadGenerations,
                indexWriter,
                options.index(),
                context.memoryPool(),
                () -> pressure.measureMemoryBacklog() >= 1);
        Reclaimer reclaimer = new Reclaimer(
                reclaimContext,
                new Eraser(reclaimContext, checkpointer, sweeper, timers::getFirstDueMillis, options.sweepInterval()));
        // Each round of the reclaimer repeats a failed migration.
        runTask("erasure migration", reclaimer::migrateShard);
        runTask("wait for erased segments", () -> InheritedErasures.awaitSegmentDeletion(reclaimContext));

        LeftoverSweep leftoverSweep = new LeftoverSweep(reclaimContext, sweeper, checkpointer);
        DatabaseTasks databaseTasks = new DatabaseTasks(reclaimContext);
        Supplier<CompletableFuture<Void>> release = deferUntilRecorded(() -> {
            // These can take hours, so the release does not wait for them.
            runTask("usage migration", databaseTasks::countOldBlocks);
            runTask("sweep for leftovers", leftoverSweep::sweepIfDue);
            return epoch.awaitPreviousLeases()
                    .thenRun(epoch::prepareExpiry)
                    .thenCompose(ignored -> runTask("expiry by policy", databaseTasks::expireByPolicies))
                    .thenCompose(ignored -> reclaimer.runRound());
        });
        // An inherited erasure continues at once, because this epoch may be shorter than the interval too.
        epoch.readState(view -> CompletableFuture.completedFuture(hasEntries(view, Family.RELEASES, Family.ERASURES)))
                .whenComplete((isUrgent, error) -> repeatTask(
                        "release",
                        Boolean.TRUE.equals(isUrgent)
                                ? min(TIMER_INTERVAL, options.sweepInterval())
                                : options.sweepInterval(),
                        options.sweepInterval(),
                        release));
        // The first round is early, so that leaders with short epochs still reclaim.
        repeatTask(
                "queued sweep",
                min(TIMER_INTERVAL, options.sweepInterval()),
                options.sweepInterval(),
                deferUntilRecorded(sweeper::sweepDueDirectories));
        repeatTask("checkpoint sweep", options.sweepInterval(), deferUntilRecorded(sweeper::sweepBehindCheckpoint));
    }

    Checkpointer getCheckpointer() {
        return checkpointer;
    }

    IndexPressure getPressure() {
        return pressure;
    }

    void close() {
        pressure.close();
        indexWriter.close();
    }

    private void tickClock() {
        if (!epoch.hasEnded()) {
            epoch.getClock().advanceTime();

            epoch.getListener().onProgress(epoch.getWriter().describeProgress());
            epoch.getLog().store().getEventLoop().schedule(ShardClock.TICK_INTERVAL.toNanos(), this::tickClock);
        }
    }

    /** Saves the clock at doubling ages of the epoch. Otherwise repeated failovers would stop an idle shard's time. */
    private void saveClockAfter(Duration delay) {
        if (epoch.hasEnded() || delay.compareTo(MAX_CLOCK_SAVE_DELAY) > 0) {
            return;
        }
        epoch.getLog().store().getEventLoop().schedule(delay.toNanos(), () -> {
            runTask(
                    "clock save",
                    () -> epoch.readState(view -> {
                        if (delay.compareTo(MIN_IDLE_CLOCK_SAVE_DELAY) >= 0 || hasTimedWork(view)) {
                            epoch.saveClock();
                        }
                        return CompletableFuture.completedFuture(null);
                    }));
            saveClockAfter(delay.multipliedBy(2));
        });
    }

    /** A successor continues from the saved clock, which would give each lease its elapsed time back. */
    private void saveClockForLeases() {
        if (!epoch.isActive()) {
            return;
        }
        runTask(
                        "clock save",
                        () -> epoch.readState(view -> {
                            if (epoch.getUnsavedClockMillis() >= MIN_IDLE_CLOCK_SAVE_DELAY.toMillis()
                                    && view.scan(Family.OPEN_TRANSACTIONS, new byte[0], Keys.getNamesEnd())
                                            .next()) {
                                epoch.saveClock();
                            }
                            return CompletableFuture.completedFuture(null);
                        }))
                .thenRun(() -> epoch.getLog()
                        .store()
                        .getEventLoop()
                        .schedule(MIN_IDLE_CLOCK_SAVE_DELAY.toNanos(), this::saveClockForLeases));
    }

    private static boolean hasTimedWork(IndexView view) {
        return hasEntries(view, Family.TRANSACTION_TIMERS, Family.ERASURES, Family.RELEASES);
    }

    private static boolean hasEntries(IndexView view, Family... families) {
        return Stream.of(families)
                .anyMatch(family ->
                        view.scan(family, new byte[0], Keys.getNamesEnd()).next());
    }

    private CompletableFuture<Void> trimLedger(Duration retention) {
        return epoch.runDecision(decision -> RequestLedger.trimEntries(decision, retention))
                // A checkpoint from before the new horizon must keep the entries below it (R8).
                .thenCompose(firstDeadKey -> checkpointer
                        .awaitCurrentCheckpoint()
                        .thenRun(() -> indexWriter.discardFrom(Family.LEDGER, firstDeadKey)));
    }

    /** S16: until then, an old copy of the root is accepted. It would undo an expiry, and need the objects that a sweep deletes. */
    private Supplier<CompletableFuture<Void>> deferUntilRecorded(Supplier<CompletableFuture<Void>> task) {
        return () -> revisionRecorded.thenCompose(ignored -> task.get());
    }

    private void repeatTask(String name, Duration interval, Supplier<CompletableFuture<Void>> task) {
        repeatTask(name, interval, interval, task);
    }

    private void repeatTask(String name, Duration delay, Duration interval, Supplier<CompletableFuture<Void>> task) {
        long jitterNanos = epoch.getEnvironment().getRandom().nextLong(delay.toNanos() / 4 + 1);
        epoch.getLog().store().getEventLoop().schedule(delay.toNanos() + jitterNanos, () -> {
            if (epoch.isActive()) {
                runTask(name, task).thenRun(() -> repeatTask(name, interval, task));
            }
        });
    }

    /** A failure of the store leaves {@code task} to its next round. Any other failure ends the epoch. */
    private CompletableFuture<Void> runTask(String name, Supplier<CompletableFuture<Void>> task) {
        return CompletableFuture.completedFuture(task)
                .thenCompose(Supplier::get)
                .exceptionally(error -> {
                    Throwable cause = Futures.unwrapCause(error);
                    if (!(cause instanceof StorageException
                            || cause instanceof CorruptObjectException
                            || cause instanceof LeadershipLostException
                            || cause instanceof FailureException)) {
                        epoch.getLog().store().getEventLoop().execute(() -> epoch.endAfterError("the " + name, cause));
                    } else if (epoch.isActive()) {
                        LOGGER.warn(
                                "Shard {} will retry a failed {}: {}",
                                epoch.getLog().shard(),
                                name,
                                cause.toString());
                    }
                    return null;
                });
    }
}
