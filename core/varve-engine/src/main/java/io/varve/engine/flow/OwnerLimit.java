package io.varve.engine.flow;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Limits the number of turns or writes that one owner runs at once. Thread-safe. */
public final class OwnerLimit {
    private final IntSupplier maxTurnCount;

    @GuardedBy("this")
    private final Multiset<String> runningOwners = HashMultiset.create();

    @GuardedBy("this")
    private final Map<String, CompletableFuture<Void>> blockers = new HashMap<>();

    public OwnerLimit(IntSupplier maxTurnCount) {
        this.maxTurnCount = maxTurnCount;
    }

    /** Returns null if {@code owner} is below the limit, or else a future that completes when one of its turns ends. */
    synchronized @Nullable CompletableFuture<?> findBlocker(String owner) {
        return runningOwners.count(owner) < maxTurnCount.getAsInt()
                ? null
                : blockers.computeIfAbsent(owner, ignored -> new CompletableFuture<>());
    }

    synchronized int countRunningTurns() {
        return runningOwners.size();
    }

    synchronized boolean tryStartTurn(String owner) {
        return runningOwners.count(owner) < maxTurnCount.getAsInt() && runningOwners.add(owner);
    }

    /** Counts {@code write} until it completes, even beyond the limit. */
    void addWrite(String owner, CompletableFuture<?> write) {
        synchronized (this) {
            runningOwners.add(owner);
        }
        write.whenComplete((result, error) -> endTurn(owner));
    }

    void endTurn(String owner) {
        CompletableFuture<Void> blocker;
        synchronized (this) {
            runningOwners.remove(owner);
            blocker = blockers.remove(owner);
        }
        if (blocker != null) {
            blocker.complete(null);
        }
    }
}
