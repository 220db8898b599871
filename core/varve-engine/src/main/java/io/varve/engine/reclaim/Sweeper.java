package io.varve.engine.reclaim;

import io.varve.engine.block.BlockRegistry;
import io.varve.engine.block.SweepSchedule;
import io.varve.engine.index.IndexView;
import io.varve.engine.log.EpochId;
import io.varve.engine.log.LeadershipLostException;
import io.varve.engine.log.Root;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.ShardLog;
import io.varve.engine.state.Decision;
import io.varve.engine.state.StateMachine;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ListPage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Lists directories of a shard and deletes the objects that the leader's durable state proves to be garbage (R14). */
public final class Sweeper {
    /** What the leader has published. */
    public interface Checkpoints {
        /** Returns the last root that this leader is known to have written. */
        Root getRoot();

        /** Returns the index files that this root, an unsettled swap or a future swap can name. */
        Set<String> getNeededFiles();

        /** Returns a root, written soon, whose index files hold all records so far and all finished rewrites. */
        CompletableFuture<Root> requestCheckpoint();
    }

    private final ShardLog log;
    private final StoreClient store;
    private final String shardPrefix;
    private final StateMachine stateMachine;
    private final Checkpoints checkpoints;
    private final Duration interval;

    /** Replaced index files stay for one more round, so that readers of the previous checkpoint rarely lose them. */
    private Set<String> replacedFiles = new HashSet<>();

    private long sweptRevision = -1;
    private long idleRoundCount;

    public Sweeper(ShardLog log, StateMachine stateMachine, Checkpoints checkpoints, Duration interval) {
        this.log = log;
        this.store = log.store();
        this.shardPrefix = ShardLayout.getShardPrefix(log.shard());
        this.stateMachine = stateMachine;
        this.checkpoints = checkpoints;
        this.interval = interval;
    }

    /** Runs the queued sweeps that are due. A sweep that fails stays due. */
    public CompletableFuture<Void> sweepDueDirectories() {
        return stateMachine
                .runDecision(decision -> SweepSchedule.findDueSweeps(decision, this::mustWaitForCheckpoint))
                .thenCompose(sweeps -> sweeps.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : Futures.collectResults(
                                        sweeps.stream().map(this::runSweep).toList())
                                .thenCompose(ignored -> sweepDueDirectories()));
    }

    /** Sweeps the index: after each checkpoint, and at doubling ages without one. */
    public CompletableFuture<Void> sweepBehindCheckpoint() {
        Root root = checkpoints.getRoot();
        idleRoundCount = root.revision() == sweptRevision && replacedFiles.isEmpty() ? idleRoundCount + 1 : 0;
        if (Long.bitCount(idleRoundCount) > 1) {
            return CompletableFuture.completedFuture(null);
        }
        return sweepIndex().thenRun(() -> sweptRevision = root.revision());
    }

    /** Deletes the index files that the current root does not need. */
    CompletableFuture<Void> sweepCheckpoint() {
        return sweepCheckpoint(/* waitsForReaders= */ true);
    }

    /** Without {@code waitsForReaders}, a reader of the previous checkpoint must read the root again. */
    CompletableFuture<Void> sweepCheckpoint(boolean waitsForReaders) {
        List<String> garbage = new ArrayList<>();
        return store.listPages(
                        shardPrefix + ShardLayout.INDEX_DIRECTORY,
                        page -> findReplacedFiles(page).thenAccept(garbage::addAll))
                .thenComposeAsync(
                        ignored -> deleteNames(garbage),
                        task -> store.getEventLoop().schedule(waitsForReaders ? interval.toNanos() : 0, task));
    }

    /** An erasure relies on the first sweep of a log directory to find all of its slots behind the checkpoint. */
    private boolean mustWaitForCheckpoint(String directory) {
        return directory.startsWith("log/") && checkpoints.getRoot().legacyCheckpoint() != null;
    }

    private CompletableFuture<Boolean> runSweep(SweepSchedule.Sweep sweep) {
        String directory = sweep.entry().getDirectory();
        // A released pack whose write is still in progress would outlast the sweep.
        CompletableFuture<Void> packsStored = directory.startsWith(ShardLayout.PACK_DIRECTORY)
                ? stateMachine.flushPacks()
                : CompletableFuture.completedFuture(null);
        return packsStored
                .thenCompose(ignored -> sweepDirectory(directory))
                .thenCompose(ignored ->
                        stateMachine.runDecision(decision -> SweepSchedule.completeSweep(decision, sweep, interval)));
    }

    CompletableFuture<Void> sweepDirectory(String directory) {
        DuplicateFinder duplicateFinder = new DuplicateFinder(shardPrefix);
        return store.listPages(shardPrefix + directory, page -> {
            Set<String> duplicates = duplicateFinder.findDuplicates(page);
            List<String> names = Stream.concat(getNames(page).stream(), duplicates.stream())
                    .distinct()
                    .toList();
            // The judgement is a decision without records, so it waits until the state that it read is durable.
            return stateMachine
                    .runDecision(decision -> findGarbage(decision, names, duplicates))
                    .thenCompose(this::deleteNames);
        });
    }

    private List<String> findGarbage(Decision decision, List<String> names, Set<String> duplicates) {
        decision.getView()
                .prefetch(names.stream()
                        .<Runnable>map(name -> () -> isGarbage(decision, name, duplicates))
                        .toList());
        return names.stream()
                .filter(name -> isGarbage(decision, name, duplicates))
                .toList();
    }

    private boolean isGarbage(Decision decision, String name, Set<String> duplicates) {
        IndexView view = decision.getView();
        return LogRetention.isGarbage(view, checkpoints.getRoot(), name, duplicates.contains(name))
                || UploadGenerations.isGarbage(view, name)
                || BlockRegistry.isReleasedPack(view, name, decision.getClosedPacks());
    }

    private CompletableFuture<Void> sweepIndex() {
        Set<String> previouslyReplaced = replacedFiles;
        replacedFiles = new HashSet<>();
        return store.listPages(
                shardPrefix + ShardLayout.INDEX_DIRECTORY,
                page -> findReplacedFiles(page).thenCompose(names -> {
                    List<String> garbage = new ArrayList<>();
                    names.forEach(name -> (previouslyReplaced.contains(name) ? garbage : replacedFiles).add(name));
                    return deleteNames(garbage);
                }));
    }

    /** R14: if the root still names this epoch after the listing, a file with a later epoch in its name came from a backup. */
    private CompletableFuture<List<String>> findReplacedFiles(ListPage page) {
        Set<String> neededFiles = checkpoints.getNeededFiles();
        List<String> names = getNames(page).stream()
                .filter(name -> ShardLayout.parseIndexEpoch(name).isPresent() && !neededFiles.contains(name))
                .toList();
        List<String> earlierNames =
                names.stream().filter(this::isOwnOrEarlierFile).toList();
        return earlierNames.size() == names.size()
                ? CompletableFuture.completedFuture(names)
                : log.readRoot()
                        .thenApply(stored -> stored.getLatestEpoch()
                                        .equals(checkpoints.getRoot().epoch())
                                ? names
                                : earlierNames);
    }

    /** Fails unless a read of the root shows that no later epoch has begun. */
    CompletableFuture<Void> requireOwnRoot() {
        return log.readRoot().thenAccept(stored -> {
            if (!stored.getLatestEpoch().equals(checkpoints.getRoot().epoch())) {
                throw new LeadershipLostException("The root names epoch " + stored.getLatestEpoch());
            }
        });
    }

    private boolean isOwnOrEarlierFile(String name) {
        EpochId ownEpoch = checkpoints.getRoot().epoch();
        return ShardLayout.parseIndexEpoch(name)
                .filter(epoch -> epoch.equals(ownEpoch) || epoch.number() < ownEpoch.number())
                .isPresent();
    }

    private List<String> getNames(ListPage page) {
        return page.entries().stream()
                .map(entry -> entry.key().substring(shardPrefix.length()))
                .toList();
    }

    private CompletableFuture<Void> deleteNames(List<String> names) {
        return store.deleteObjects(
                names.stream().map(name -> shardPrefix + name).toList());
    }
}
