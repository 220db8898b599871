package io.varve.verify.history;

import io.varve.client.VarveClient;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Records what remains in the store once all workers have stopped (P4). Each wait ends after five minutes. */
public final class StoreAuditor {
    private static final Duration RECLAMATION_TIMEOUT = Duration.ofMinutes(5);
    private static final int CONCURRENCY = 16;
    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(250);

    private final VarveClient client;
    private final List<String> databases;
    private final ObjectStore store;
    private final Environment environment;
    private final EventLoop loop;
    private final Recorder recorder;

    public StoreAuditor(
            VarveClient client, List<String> databases, ObjectStore store, Environment environment, Recorder recorder) {
        this.client = client;
        this.databases = databases;
        this.store = store;
        this.environment = environment;
        this.recorder = recorder;
        loop = environment.newEventLoop();
    }

    /**
     * Waits until abandoned transactions have expired and unreferenced objects are deleted. A {@link FinalRead} that
     * follows shows that reclamation deleted nothing else.
     */
    public CompletableFuture<Void> auditReclamation() {
        return AsyncLoop.forEach(databases, CONCURRENCY, this::waitForExpiry)
                .thenCompose(unused -> pollUntil(
                        () -> Fsck.checkStore(store, environment).thenApply(StoreAuditor::convertReport),
                        audit -> audit.leakedObjects().isEmpty()
                                || !audit.damagedObjects().isEmpty()))
                .thenAccept(recorder::recordAudit);
    }

    /**
     * Drops the databases, which must be the store's only ones, and waits until a listing shows no block object. Unlike
     * fsck, this trusts none of the engine's reference counts.
     */
    public CompletableFuture<Void> auditDrop() {
        return AsyncLoop.forEach(databases, CONCURRENCY, client::forceDropDatabaseAsync)
                .thenCompose(unused -> pollUntil(() -> listBlockObjects(null), List::isEmpty))
                .thenAccept(keys -> recorder.recordAudit(new StoreAudit(List.of(), keys)));
    }

    /** Returns the block objects of the first page that has any. */
    private CompletableFuture<List<String>> listBlockObjects(@Nullable String continuation) {
        return store.list("shards/", continuation)
                .thenComposeAsync(
                        page -> {
                            List<String> keys = page.entries().stream()
                                    .map(ListPage.Entry::key)
                                    .filter(key -> key.contains("/data/") || key.contains("/pack/"))
                                    .toList();
                            return keys.isEmpty() && page.continuation() != null
                                    ? listBlockObjects(page.continuation())
                                    : CompletableFuture.completedFuture(keys);
                        },
                        loop);
    }

    private CompletableFuture<?> waitForExpiry(String database) {
        return pollUntil(
                new RecordingReader(client.getDatabase(database), recorder)::listTransactions,
                transactions -> transactions.map(List::isEmpty).orElse(true));
    }

    private static StoreAudit convertReport(FsckReport report) {
        List<String> damaged = new ArrayList<>();
        List<String> leaked = new ArrayList<>();
        report.findings()
                .forEach(finding ->
                        (finding.kind() == FsckReport.Kind.ORPHAN ? leaked : damaged).add(finding.toString()));
        if (report.pendingUploadCount() > 0) {
            leaked.add(report.pendingUploadCount() + " uploads that were never registered");
        }
        return new StoreAudit(damaged, leaked);
    }

    /** Returns the first result of {@code query} that satisfies {@code condition}, or the last one. */
    private <T> CompletableFuture<T> pollUntil(Supplier<CompletableFuture<T>> query, Predicate<T> condition) {
        return pollUntil(query, condition, environment.nanoTime());
    }

    private <T> CompletableFuture<T> pollUntil(
            Supplier<CompletableFuture<T>> query, Predicate<T> condition, long startNanos) {
        return query.get().thenCompose(result -> {
            long elapsedNanos = environment.nanoTime() - startNanos;
            if (condition.test(result) || elapsedNanos > RECLAMATION_TIMEOUT.toNanos()) {
                return CompletableFuture.completedFuture(result);
            }
            CompletableFuture<Void> timer = new CompletableFuture<>();
            loop.schedule(Math.max(MIN_POLL_INTERVAL.toNanos(), elapsedNanos / 4), () -> timer.complete(null));
            return timer.thenCompose(unused -> pollUntil(query, condition, startNanos));
        });
    }
}
