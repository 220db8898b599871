package io.varve.verify.workload;

import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.RequestIdentity;
import io.varve.client.Snapshot;
import io.varve.client.UncertainOutcomeException;
import io.varve.protocol.RequestId;
import io.varve.protocol.runtime.Futures;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.CallResults;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.RecordingReader;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One worker's recorded access to one database, and what it last learned about it. */
final class Tenant {
    final Worker worker;
    final RandomGenerator random;
    final Database database;
    final RecordingReader reader;
    final int index;
    /** The highest expiry horizon that this worker has seen. */
    long knownHorizon;

    private long knownVersion = -1;

    Tenant(Worker worker, int index, String name) {
        this.worker = worker;
        this.index = index;
        random = worker.random;
        database = worker.client.getDatabase(name);
        reader = new RecordingReader(database, worker.recorder);
    }

    /** Returns the highest version that this worker has seen, or -1. */
    long getKnownVersion() {
        return knownVersion;
    }

    /** Returns a version up to the known one, usually a recent one. */
    long selectPastVersion() {
        return Math.max(0, knownVersion - random.nextLong(1L << random.nextInt(10)));
    }

    <T> CompletableFuture<Optional<T>> recordCall(
            ClientCall call, Supplier<CompletableFuture<T>> action, Function<T, CallResult> converter) {
        return worker.recorder.recordCall(database.getName(), call, action, converter);
    }

    CompletableFuture<Optional<Snapshot>> openLatest() {
        return reader.openSnapshot(null).thenApply(snapshot -> {
            snapshot.ifPresent(value -> knownVersion = Math.max(knownVersion, value.getVersion()));
            return snapshot;
        });
    }

    CompletableFuture<?> createDatabase(RequestId id) {
        return sendWrite(
                new ClientCall.Create(id.toString()), () -> worker.client.createDatabaseAsync(database.getName(), id));
    }

    /** Returns the argument of a removal: null for one by name, the known version, or an earlier one, perhaps of a dropped namesake. */
    @Nullable
    Long selectObservedVersion() {
        return switch (knownVersion < 0 ? 0 : random.nextInt(3)) {
            case 0 -> null;
            case 1 -> Long.valueOf(knownVersion);
            default -> Long.valueOf(selectPastVersion());
        };
    }

    CompletableFuture<?> dropDatabase(RequestId id, @Nullable Long observedVersion) {
        return sendWrite(
                new ClientCall.Drop(id.toString(), observedVersion),
                () -> observedVersion == null
                        ? worker.client.forceDropDatabaseAsync(database.getName(), id)
                        : worker.client.forceDropDatabaseAsync(database.getName(), observedVersion, id));
    }

    /** Sends {@code plan}, and resolves half of the uncertain outcomes. The others may still take effect. */
    CompletableFuture<?> sendCommit(CommitPlan plan) {
        CompletableFuture<RequestIdentity> uncertain = new CompletableFuture<>();
        return sendWrite(
                        plan.toCall(),
                        () -> plan.copyTo(database.newCommit()).commitAsync().whenComplete((result, error) -> {
                            if (error != null
                                    && Futures.unwrapCause(error) instanceof UncertainOutcomeException exception) {
                                uncertain.complete(exception.request());
                            }
                        }))
                .thenCompose(result -> uncertain.isDone() && random.nextBoolean()
                        ? lookUpOutcome(uncertain.join(), true)
                        : CompletableFuture.allOf());
    }

    CompletableFuture<Void> lookUpOutcome(RequestIdentity identity, boolean resolve) {
        return lookUpOutcome(identity, resolve, "");
    }

    CompletableFuture<Void> lookUpOutcome(RequestIdentity identity, boolean resolve, String transactionId) {
        return CompletableFuture.allOf(recordCall(
                new ClientCall.LookUp(
                        resolve,
                        Objects.toString(identity.requestId(), ""),
                        Objects.toString(identity.idempotencyKey(), ""),
                        transactionId),
                () -> resolve ? database.resolveAsync(identity) : database.getOutcomeAsync(identity),
                CallResults::convertOutcome));
    }

    CompletableFuture<Optional<CommitResult>> sendWrite(
            ClientCall.Write write, Supplier<CompletableFuture<CommitResult>> action) {
        return recordCall(write, action, CallResults::convertCommit).thenApply(result -> {
            result.ifPresent(value -> knownVersion = Math.max(knownVersion, value.version()));
            return result;
        });
    }
}
