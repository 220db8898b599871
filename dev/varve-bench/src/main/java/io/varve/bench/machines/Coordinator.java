package io.varve.bench.machines;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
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
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Barriers and data exchange between machines, through the simulators. Thread-safe.
 *
 * <p>A machine completes a phase by creating the object {@code PHASE/INDEX} in the first simulator. Only {@link BarrierKeeper} lists
 * those. It then creates {@code released/PHASE} with the machines that remain in the run, and all others poll that one small object.
 * Hosts start their load when they see it, so their windows differ by about one polling interval, whatever their clocks show.
 */
final class Coordinator implements AutoCloseable {
    enum Phase {
        /** A store's simulator listens, or a host can reach the first one. */
        STARTED,
        /** A host's node has joined, its databases exist, and its workers wait for the start. */
        READY,
        /** A host's window has ended. */
        DRAINING,
        /** A host's workers have stopped. */
        LOADED,
        /** A host's node is killed, and its records are in the simulators. */
        PUBLISHED,
        /** A machine needs the simulators no longer, after a success or a failure. */
        FINISHED,
        FAILED
    }

    static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private static final String ABORT_PREFIX = "Aborted: ";

    private final MachinePlan plan;
    private final ObjectStore barriers;
    private final ObjectStore exchange;

    Coordinator(MachinePlan plan) {
        this.plan = plan;
        barriers = openBucket("coordination", plan.machines().getStores().subList(0, 1));
        exchange = openBucket("exchange", plan.machines().getStores());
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
                writeTextIfAbsent(getOwnKey(phase), token).equals(token),
                "Another process has used --index %s in this run",
                plan.machineIndex());
    }

    /** Makes one attempt, because the first simulator may be what failed. If it is lost, the other machines time out. */
    void tryCompletePhase(Phase phase) {
        barriers.putIfAbsent(getOwnKey(phase), ByteBuffer.allocate(0)).join();
    }

    /** Completes {@code phase}, and returns the machines that did so in time. Fails unless this one is among them. */
    List<Machine> passBarrier(Phase phase) {
        completePhase(phase);
        List<Machine> members = waitForRelease(phase);
        checkState(
                members.contains(plan.getMachine()),
                "The run continued without this machine, which was %s too late",
                phase);
        return members;
    }

    List<Machine> waitForRelease(Phase phase) {
        long startNanos = System.nanoTime();
        Optional<List<Machine>> members = readRelease(phase);
        while (members.isEmpty()) {
            pauseOrTimeOut(startNanos, "all machines to be " + phase);
            members = readRelease(phase);
        }
        return members.get();
    }

    /** Throws {@link IllegalStateException} if the run was aborted. */
    Optional<List<Machine>> readRelease(Phase phase) {
        return readText(getReleaseKey(phase)).map(text -> {
            checkState(!text.startsWith(ABORT_PREFIX), text);
            return Splitter.on(',')
                    .omitEmptyStrings()
                    .splitToStream(text)
                    .map(index -> plan.machines().all().get(Integer.parseInt(index)))
                    .toList();
        });
    }

    void releasePhase(Phase phase, List<Machine> members) {
        writeTextIfAbsent(
                getReleaseKey(phase),
                members.stream().map(member -> Integer.toString(member.index())).collect(Collectors.joining(",")));
    }

    /** Fails the waits for each phase that is not released yet. */
    void abortRun(String reason) {
        for (Phase phase : Phase.values()) {
            writeTextIfAbsent(getReleaseKey(phase), ABORT_PREFIX + reason);
        }
    }

    /** Returns the indexes of the machines that have completed {@code phase}. */
    Set<Integer> listArrivals(Phase phase) {
        String prefix = phase + "/";
        Set<Integer> indexes = new TreeSet<>();
        String continuation = null;
        do {
            String pageStart = continuation;
            ListPage page = retryRequest(() -> barriers.list(prefix, pageStart));
            page.entries()
                    .forEach(entry -> indexes.add(Integer.parseInt(entry.key().substring(prefix.length()))));
            continuation = page.continuation();
        } while (continuation != null);
        return indexes;
    }

    /** Polls {@code pendingCondition}, which describes what is still missing, until it returns the empty string. */
    void waitUntil(Supplier<String> pendingCondition) {
        long startNanos = System.nanoTime();
        for (String pending = pendingCondition.get(); !pending.isEmpty(); pending = pendingCondition.get()) {
            pauseOrTimeOut(startNanos, pending);
        }
    }

    void writeRecords(String key, ByteBuffer bytes) {
        writeIfAbsent(exchange, key, bytes);
    }

    ByteBuffer readRecords(String key) {
        return readObject(exchange, key).orElseThrow(() -> describeLoss(key));
    }

    @Override
    public void close() {
        barriers.close();
        exchange.close();
    }

    /** Returns the text of the first writer. */
    private String writeTextIfAbsent(String key, String text) {
        writeIfAbsent(barriers, key, ByteBuffer.wrap(text.getBytes(UTF_8)));
        return readText(key).orElseThrow(() -> describeLoss(key));
    }

    private Optional<String> readText(String key) {
        return readObject(barriers, key).map(bytes -> UTF_8.decode(bytes).toString());
    }

    private void writeIfAbsent(ObjectStore bucket, String key, ByteBuffer bytes) {
        retryRequest(() -> bucket.putIfAbsent(key, bytes).thenApply(result -> {
            if (result instanceof WriteResult.Unknown unknown) {
                throw unknown.toException();
            }
            return result;
        }));
    }

    private Optional<ByteBuffer> readObject(ObjectStore bucket, String key) {
        return retryRequest(() -> bucket.get(key, ByteRange.all()))
                .map(object -> object.bytes().duplicate());
    }

    private <T> T retryRequest(Supplier<CompletableFuture<T>> request) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return request.get().join();
            } catch (CompletionException e) {
                pauseOrTimeOut(
                        startNanos, "a simulator: " + Futures.unwrapCause(e).getMessage());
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

    private String getOwnKey(Phase phase) {
        return phase + "/" + plan.machineIndex();
    }

    private static String getReleaseKey(Phase phase) {
        return "released/" + phase;
    }

    private static IllegalStateException describeLoss(String key) {
        return new IllegalStateException("A simulator has lost the object " + key);
    }

    private static ObjectStore openBucket(String name, List<Machine> stores) {
        return S3ObjectStoreProvider.open(
                MachineList.createBucketUri(name, stores), "coordinator", SimulatedStore.SECRET_ACCESS_KEY);
    }
}
