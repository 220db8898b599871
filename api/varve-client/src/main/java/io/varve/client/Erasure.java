package io.varve.client;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.varve.protocol.v1.ErasureStatus;
import io.varve.protocol.v1.GetErasure;
import io.varve.protocol.v1.Request;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The removal from the object store of the versions that were expired or dropped before {@link Database#getErasure}.
 * Later expiries do not extend it. Thread-safe.
 */
public final class Erasure {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final Database database;
    private final ErasureStatus initialStatus;

    private Erasure(Database database, ErasureStatus initialStatus) {
        this.database = database;
        this.initialStatus = initialStatus;
    }

    static Call<Erasure> startRead(Database database) {
        return database.startRead(
                Request.newBuilder().setGetErasure(GetErasure.newBuilder().setWithRetained(true)),
                response -> new Erasure(database, response.getErasure()));
    }

    /**
     * Returns the versions that existed at {@link Database#getErasure}, whose content this erasure does not remove. The
     * result is empty if the database was dropped.
     *
     * @throws IllegalStateException if the node is of a release that does not report them
     */
    public Optional<RetainedVersions> getRetainedVersions() {
        return switch (initialStatus.getRemainderCase()) {
            case RETAINED -> Optional.of(RetainedVersions.fromDescriptor(initialStatus.getRetained()));
            case IS_DROPPED -> Optional.empty();
            case REMAINDER_NOT_SET ->
                throw new IllegalStateException(
                        "Nodes of release 0.2.0 do not report the retained versions; upgrade the cluster");
        };
    }

    /** Asks the cluster whether the store is free of the blocks, metadata and messages of those versions. That excludes backups, writes that the store applies late, and the other copies that docs/history.md lists. See also {@link #getRetainedVersions}. */
    public boolean isComplete() {
        return startCheck(GetErasure.newBuilder()).awaitResult();
    }

    public CompletableFuture<Boolean> isCompleteAsync() {
        return startCheck(GetErasure.newBuilder()).toFuture();
    }

    /**
     * Like {@link #isComplete}, and also asks the shard's leader to erase now what a retention policy has expired. Such blocks
     * otherwise stay for up to a day in objects that they share with retained ones. A call that no leader answers expedites nothing,
     * so repeat it until it returns true.
     */
    public boolean expediteAndCheck() {
        return startExpeditingCheck().awaitResult();
    }

    public CompletableFuture<Boolean> expediteAndCheckAsync() {
        return startExpeditingCheck().toFuture();
    }

    /**
     * Asks the cluster for up to 100 tables that keep the erasure from completing. Each has a retained block with a {@linkplain
     * BlockInfo#getMarkedRows marked row} that only expired versions show. Rewrite those blocks with {@code io.varve.table.MarkedRows}, and expire
     * the versions that have them.
     */
    public List<String> listBlockingTables() {
        return startQuery(GetErasure.newBuilder(), status -> List.copyOf(status.getBlockingTablesList()))
                .awaitResult();
    }

    /** Asks the cluster for the branches that keep the erasure from completing, because they retain an expired version. Drop them. */
    public List<String> listBlockingBranches() {
        return startQuery(GetErasure.newBuilder(), status -> List.copyOf(status.getBlockingBranchesList()))
                .awaitResult();
    }

    /**
     * Polls {@link #expediteAndCheck}, and returns false if {@code timeout} passes first.
     *
     * @throws UnavailableException if the cluster is unavailable at the end of {@code timeout}
     */
    public boolean awaitCompletion(Duration timeout) throws InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (Duration remaining = timeout;
                remaining.compareTo(Duration.ZERO) > 0;
                remaining = timeout.minus(stopwatch.elapsed())) {
            try {
                if (expediteAndCheck()) {
                    return true;
                }
            } catch (UnavailableException e) {
                // The erasure continues after an outage, and the last check reports one that persists.
            }
            Thread.sleep(Comparators.min(remaining, POLL_INTERVAL).toMillis());
        }
        return expediteAndCheck();
    }

    private Call<Boolean> startExpeditingCheck() {
        return startCheck(GetErasure.newBuilder().setExpeditedPosition(initialStatus.getLogPosition()));
    }

    private Call<Boolean> startCheck(GetErasure.Builder check) {
        return startQuery(
                check,
                status -> status.getBlockingTablesCount() == 0
                        && (!status.hasPendingPosition()
                                || status.getPendingPosition() > initialStatus.getLogPosition()));
    }

    private <T> Call<T> startQuery(GetErasure.Builder query, Function<ErasureStatus, T> decoder) {
        // A node of release 0.5.0 reports no horizon, and a later leader must not take that for zero.
        if (initialStatus.hasHorizon()) {
            query.getScopeBuilder()
                    .setLogPosition(initialStatus.getLogPosition())
                    .setHorizon(initialStatus.getHorizon());
        }
        return database.startRead(
                Request.newBuilder().setGetErasure(query), response -> decoder.apply(response.getErasure()));
    }
}
