package io.varve.bench.machines;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import io.varve.bench.machines.MachineList.Machine;
import io.varve.localcluster.SimulatedStore;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.WriteResult;
import io.varve.storage.s3.S3ObjectStoreProvider;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * Barriers and data exchange between machines, through a bucket of the first simulator. Thread-safe.
 *
 * <p>A machine completes a phase by creating the object {@code PHASE/INDEX}, and waits for the others by listing {@code PHASE/}.
 * No timestamp leaves a machine. Hosts start their load when they see the last {@code READY/} object, so their windows differ
 * by about one polling interval, whatever their clocks show. An object under {@code FAILED/} aborts the waits of all machines.
 */
final class Coordinator implements AutoCloseable {
    enum Phase {
        /** A store's simulator listens, or a host can reach the first one. */
        STARTED,
        /** A host's node has joined, its databases exist, and its workers wait for the start. */
        READY,
        /** A host's workers have stopped. */
        LOADED,
        /** A host's node is killed, and its commits are in the bucket. */
        PUBLISHED,
        FAILED,
        /** A machine needs the simulators no longer, after a success or a failure. */
        FINISHED
    }

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final MachinePlan plan;
    private final ObjectStore bucket;

    Coordinator(MachinePlan plan) {
        this.plan = plan;
        bucket = S3ObjectStoreProvider.open(
                MachineList.createBucketUri(
                        "coordination", plan.machines().getStores().subList(0, 1)),
                "coordinator",
                SimulatedStore.SECRET_ACCESS_KEY);
    }

    /** Returns the run's random id. Fails unless the first caller had the same {@code settings}. */
    String joinRun(String settings) {
        String expectedSettings = writeTextIfAbsent("settings", settings);
        checkState(
                settings.equals(expectedSettings),
                "This machine has the settings %s, but another has %s",
                settings,
                expectedSettings);
        return writeTextIfAbsent("run-id", UUID.randomUUID().toString());
    }

    void completePhase(Phase phase) {
        String token = UUID.randomUUID().toString();
        checkState(
                writeTextIfAbsent(getKey(phase, plan.getMachine()), token).equals(token),
                "Another process has used --index %s in this run",
                plan.machineIndex());
    }

    /** Makes one attempt, because the first simulator may be what failed. If it is lost, the other machines time out. */
    void tryCompletePhase(Phase phase) {
        bucket.putIfAbsent(getKey(phase, plan.getMachine()), ByteBuffer.allocate(0))
                .join();
    }

    void waitForPhase(Phase phase, List<Machine> machines) {
        waitUntil(
                /* abortsOnFailure= */ phase != Phase.FINISHED, () -> {
                    Set<String> keys = listKeys(phase);
                    List<Integer> missingIndexes = machines.stream()
                            .filter(machine -> !keys.contains(getKey(phase, machine)))
                            .map(Machine::index)
                            .toList();
                    return missingIndexes.isEmpty() ? "" : "the machines " + missingIndexes + " to be " + phase;
                });
    }

    /** Polls {@code pendingCondition}, which describes what is still missing, until it returns the empty string. */
    void waitUntil(boolean abortsOnFailure, Supplier<String> pendingCondition) {
        long startNanos = System.nanoTime();
        for (String pending = pendingCondition.get(); !pending.isEmpty(); pending = pendingCondition.get()) {
            Set<String> failures = abortsOnFailure ? listKeys(Phase.FAILED) : Set.of();
            checkState(failures.isEmpty(), "Aborted, because other machines reported %s", failures);
            pauseOrTimeOut(startNanos, pending);
        }
    }

    void writeIfAbsent(String key, ByteBuffer bytes) {
        retryRequest(() -> bucket.putIfAbsent(key, bytes).thenApply(result -> {
            if (result instanceof WriteResult.Unknown unknown) {
                throw unknown.toException();
            }
            return result;
        }));
    }

    ByteBuffer readObject(String key) {
        return retryRequest(() -> bucket.get(key, ByteRange.all()))
                .orElseThrow(() -> new IllegalStateException("The first simulator has lost the object " + key))
                .bytes()
                .duplicate();
    }

    @Override
    public void close() {
        bucket.close();
    }

    /** Returns the text of the first writer. */
    private String writeTextIfAbsent(String key, String text) {
        writeIfAbsent(key, ByteBuffer.wrap(text.getBytes(UTF_8)));
        return UTF_8.decode(readObject(key)).toString();
    }

    private Set<String> listKeys(Phase phase) {
        Set<String> keys = new TreeSet<>();
        String continuation = null;
        do {
            String pageStart = continuation;
            ListPage page = retryRequest(() -> bucket.list(phase + "/", pageStart));
            page.entries().forEach(entry -> keys.add(entry.key()));
            continuation = page.continuation();
        } while (continuation != null);
        return keys;
    }

    private <T> T retryRequest(Supplier<CompletableFuture<T>> request) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return request.get().join();
            } catch (CompletionException e) {
                pauseOrTimeOut(
                        startNanos,
                        "the first simulator: " + Futures.unwrapCause(e).getMessage());
            }
        }
    }

    private void pauseOrTimeOut(long startNanos, String pending) {
        checkState(
                System.nanoTime() - startNanos < plan.phaseTimeout().toNanos(),
                "Timed out after %s s waiting for %s",
                plan.phaseTimeout().toSeconds(),
                pending);
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }

    private static String getKey(Phase phase, Machine machine) {
        return phase + "/" + machine.index();
    }
}
