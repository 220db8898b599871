package io.varve.verify.simulation;

import io.varve.client.CommitResult;
import io.varve.client.Snapshot;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.client.VarveException;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.testkit.Sampler;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.StoreImage;
import io.varve.testkit.Trace;
import io.varve.testkit.VirtualEnvironment;
import io.varve.testkit.VirtualStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The last phase: all stores return to an earlier image, which loses commits. That is outside the failure model, and R44 defines
 * the result. A client that has seen a lost version gets {@code HISTORY_LOST} from every call on that database. A client that has
 * seen only what the image holds, and a new one, continue.
 */
final class StoreRollback implements Runnable {
    private static final List<String> DATABASES = List.of("rollback-0", "rollback-1", "rollback-2");
    /** Lets the store requests of the killed nodes land, so that the image is exact. */
    private static final Duration DRAIN_DURATION = Duration.ofSeconds(60);

    private static final Duration START_DURATION = Duration.ofSeconds(3);

    private static final int MAX_CREATION_COUNT = 20;

    private final SimulatedCluster cluster;
    private final VirtualEnvironment environment;
    private final Sampler sampler;
    private final Trace trace;

    StoreRollback(SimulatedCluster cluster) {
        this.cluster = cluster;
        environment = cluster.getEnvironment();
        sampler = new Sampler(environment.getRandom());
        trace = cluster.getTrace();
    }

    @Override
    public void run() {
        Caller early = new Caller("early");
        Caller writer = new Caller("writer");
        Caller reader = new Caller("observer");
        for (String database : DATABASES) {
            // A clock that was ahead can have left the ledger horizon in the future, below which a new id does not run.
            for (int attempt = 0; attempt < MAX_CREATION_COUNT && early.createDatabase(database) != null; attempt++) {
                environment.runFor(START_DURATION);
            }
            early.commitBlock(database);
        }
        makeProgress(writer, reader);

        // A commit is in flight, so the image is that of a crash.
        CompletableFuture<Long> pending = writer.startCommit(DATABASES.get(0));
        environment.runFor(sampler.drawDuration(1, 100));
        List<StoreImage> images = cluster.getStores().stream()
                .map(store -> StoreImage.capture(store.getObjects()))
                .toList();
        writer.awaitCall(DATABASES.get(0), pending);
        makeProgress(writer, reader);
        restoreImages(images);

        Caller late = new Caller("late");
        DATABASES.forEach(database -> requireSuccess(late, database, late.readVersion(database)));
        Map<String, Long> survivingVersions = Map.copyOf(late.seenVersions);
        // The new log may pass the lost positions, in one epoch or in several.
        for (int round = sampler.chooseValue(0, 1, 4); round > 0; round--) {
            makeProgress(late, late);
        }
        survivingVersions.keySet().stream().sorted().forEach(database -> {
            for (Caller caller : List.of(writer, reader)) {
                if (caller.seenVersions.getOrDefault(database, 0L) > survivingVersions.getOrDefault(database, 0L)) {
                    requireDetection(caller, database);
                }
            }
            requireSuccess(early, database, early.readVersion(database));
            requireSuccess(late, database, late.readVersion(database));
        });
    }

    /** Commits and reads, at times across a failover or a handover. */
    private void makeProgress(Caller writer, Caller reader) {
        for (int step = sampler.chooseValue(1, 3, 8); step > 0; step--) {
            writer.commitBlock(sampler.chooseItem(DATABASES));
            if (sampler.drawBoolean(0.15)) {
                SimulatedProcess node = sampler.chooseItem(cluster.getNodes());
                if (sampler.drawBoolean(0.5)) {
                    node.kill();
                } else {
                    node.terminate();
                }
                environment.runUntil(() -> !node.isAlive(), DRAIN_DURATION);
                cluster.restartNodes();
            }
            reader.readVersion(sampler.chooseItem(DATABASES));
        }
    }

    private void restoreImages(List<StoreImage> images) {
        cluster.getNodes().forEach(SimulatedProcess::kill);
        environment.runFor(DRAIN_DURATION);
        // The invariants of the store assume that it keeps its writes.
        cluster.getStores().forEach(store -> store.setObserver(new VirtualStore.Observer() {}));
        images.forEach(StoreImage::restoreObjects);
        trace.recordEvent(0, () -> "The stores returned to their images");
        trace.addCount(FailureInvariant.ROLLBACK_COUNTER, 1);
        cluster.restartNodes();
        environment.runFor(sampler.drawBoolean(0.5) ? START_DURATION : Duration.ZERO);
    }

    private void requireDetection(Caller caller, String database) {
        long seenVersion = caller.seenVersions.getOrDefault(database, 0L);
        for (int call = 0; call < 3; call++) {
            boolean isCommit = sampler.drawBoolean(0.5);
            Throwable error = isCommit ? caller.commitBlock(database) : caller.readVersion(database);
            if (!(error instanceof VarveException failure && failure.getCode() == FailureCode.HISTORY_LOST)
                    || isCommit != (error instanceof UncertainOutcomeException)) {
                trace.addViolation(
                        "UNWITNESSED_ROLLBACK",
                        "%s had seen the lost version %d of '%s', but its %s ended with %s"
                                .formatted(
                                        caller.name,
                                        seenVersion,
                                        database,
                                        isCommit ? "commit" : "read",
                                        error == null ? "a result" : error));
                return;
            }
        }
        trace.addCount("run.witnessed_losses", 1);
        if (!cluster.reportsLostHistory(database)) {
            trace.addViolation("UNWITNESSED_ROLLBACK", "No node reports the loss in the shard of '" + database + "'");
        }
    }

    private void requireSuccess(Caller caller, String database, @Nullable Throwable error) {
        if (error != null) {
            trace.addViolation(
                    "FALSE_HISTORY_LOSS",
                    caller.name + " has seen nothing that was lost, but cannot read '" + database + "': " + error);
        }
    }

    /** A client, and the highest version that it has seen of each database. Its calls return their error, or null. */
    private final class Caller {
        final String name;
        final VarveClient client;
        final Map<String, Long> seenVersions = new HashMap<>();

        Caller(String name) {
            this.name = name;
            client = cluster.newClient(cluster.startProcess(name), sampler.chooseValue(0, 1, 2))
                    .connectTimeout(DRAIN_DURATION)
                    .build();
        }

        @Nullable
        Throwable createDatabase(String database) {
            return awaitCall(database, client.createDatabaseAsync(database).thenApply(CommitResult::version));
        }

        CompletableFuture<Long> startCommit(String database) {
            return client.getDatabase(database)
                    .newCommit()
                    .addBlock("events", new byte[] {1})
                    .commitAsync()
                    .thenApply(CommitResult::version);
        }

        @Nullable
        Throwable commitBlock(String database) {
            return awaitCall(database, startCommit(database));
        }

        @Nullable
        Throwable readVersion(String database) {
            return awaitCall(
                    database, client.getDatabase(database).getSnapshotAsync().thenApply(Snapshot::getVersion));
        }

        @Nullable
        Throwable awaitCall(String database, CompletableFuture<Long> call) {
            return environment.await(call.handle((version, error) -> {
                if (error != null) {
                    return Futures.unwrapCause(error);
                }
                seenVersions.merge(database, version, Math::max);
                return null;
            }));
        }
    }
}
