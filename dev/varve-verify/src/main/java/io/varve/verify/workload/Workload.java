package io.varve.verify.workload;

import io.varve.client.VarveClient;
import io.varve.protocol.runtime.Environment;
import io.varve.verify.history.AsyncLoop;
import io.varve.verify.history.Recorder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One worker's random calls, each recorded. It uses only the client's asynchronous API and the {@link Environment}, so
 * it runs alike in a real process and in a deterministic simulation.
 */
public final class Workload {
    private final Worker worker;
    private final List<Tenant> tenants = new ArrayList<>();
    private final List<Action> weightedActions = new ArrayList<>();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private int sessionCount;
    private volatile boolean isStopping;

    /** Each worker of a run needs its own {@code seed}. */
    public Workload(
            WorkloadOptions options, VarveClient client, Environment environment, Recorder recorder, long seed) {
        worker = new Worker(options, client, environment, recorder, seed);
        sessionCount = options.concurrency();
        options.getDatabaseNames().forEach(name -> tenants.add(new Tenant(worker, tenants.size(), name)));
        for (Action action : Action.values()) {
            weightedActions.addAll(Collections.nCopies(options.mix().getWeight(action), action));
        }
    }

    public void start() {
        for (int index = 0; index < worker.options.concurrency(); index++) {
            worker.loop.execute(this::runSession);
        }
    }

    /** Starts no more actions. The future completes when the running ones have ended. */
    public CompletableFuture<Void> stop() {
        isStopping = true;
        return completion;
    }

    /** Appends once to every database, which shows after the faults that every shard makes progress. */
    public CompletableFuture<Void> commitToEachDatabase() {
        return CompletableFuture.allOf()
                .thenComposeAsync(
                        started -> AsyncLoop.forEach(
                                tenants,
                                worker.options.concurrency(),
                                tenant -> ReadActions.readLatestVersion(tenant)
                                        .thenCompose(unused -> CommitActions.appendBlocks(tenant))),
                        worker.loop);
    }

    private void runSession() {
        if (isStopping) {
            if (--sessionCount == 0) {
                completion.complete(null);
            }
            return;
        }
        worker.delayRandomly(worker.options.thinkTime().multipliedBy(2))
                .thenCompose(unused -> runAction())
                .whenCompleteAsync(
                        (unused, error) -> {
                            if (error == null) {
                                runSession();
                            } else {
                                completion.completeExceptionally(error);
                            }
                        },
                        worker.loop);
    }

    private CompletableFuture<?> runAction() {
        // The skew gives some databases contention and leaves others quiet enough for preconditions to hold.
        Tenant tenant =
                tenants.get(Math.min(worker.random.nextInt(tenants.size()), worker.random.nextInt(tenants.size())));
        return tenant.getKnownVersion() < 0
                ? ReadActions.readLatestVersion(tenant)
                : worker.selectFrom(weightedActions).runOn(tenant);
    }
}
