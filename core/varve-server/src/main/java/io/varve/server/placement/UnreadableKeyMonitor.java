package io.varve.server.placement;

import io.varve.server.membership.ControlLoop;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Finds a key that this node keeps failing to read, and one that it keeps failing to write. Its log and heartbeat may still work, as when it has lost one of the
 * store's endpoints. A key that ends with a slash is a prefix to list. Thread-safe.
 */
final class UnreadableKeyMonitor {
    private static final long PROBE_INTERVAL_MILLIS = 1000;
    private static final long PROBE_TIMEOUT_MILLIS = 2000;

    /** A key that no node can read must not hide other keys for longer. */
    private static final long MAX_MONITOR_MILLIS = 60_000;

    private final ObjectStore store;
    private final ControlLoop loop;
    private final ProbeSequence objectProbes = new ProbeSequence(this::probeKey);
    private final ProbeSequence prefixProbes = new ProbeSequence(this::probeKey);
    private final ProbeSequence writeProbes = new ProbeSequence(this::probeWrite);
    private final AtomicLong writeFailureCount = new AtomicLong();

    UnreadableKeyMonitor(ObjectStore store, ControlLoop loop) {
        this.store = store;
        this.loop = loop;
    }

    /** Returns a key whose request and every later probe have failed, or else such a prefix, or the empty string. */
    String getUnreadableKey() {
        String key = objectProbes.failingKey;
        return key.isEmpty() ? prefixProbes.failingKey : key;
    }

    /** Returns a key for which every {@link #probeWrite} since a failed write has failed, or the empty string. */
    String getUnwritableKey() {
        return writeProbes.failingKey;
    }

    StoreFault getFault() {
        return new StoreFault(getUnreadableKey(), getUnwritableKey());
    }

    void recordWriteFailure(String key) {
        recordFailure(key);
        if (TrialWrites.isShardKey(key)) {
            writeProbes.startProbes(TrialWrites.selectTrialKey(key, writeFailureCount.incrementAndGet()));
        }
    }

    void recordFailure(String key) {
        (isPrefix(key) ? prefixProbes : objectProbes).startProbes(key);
    }

    static boolean isPrefix(String key) {
        return key.endsWith("/");
    }

    /** Returns whether the store answers one request for {@code key} in time. The future completes on the control loop. */
    CompletableFuture<Boolean> probeKey(String key) {
        return runProbe(key, this::sendProbe);
    }

    /** Like {@link #probeKey}, with a write that has no effect. */
    CompletableFuture<Boolean> probeWrite(String key) {
        return runProbe(key, trialKey -> TrialWrites.sendTrialWrite(store, trialKey));
    }

    private CompletableFuture<Boolean> runProbe(String key, Function<String, CompletableFuture<Void>> sender) {
        CompletableFuture<Boolean> isAnswered = new CompletableFuture<>();
        loop.schedule(PROBE_TIMEOUT_MILLIS, () -> isAnswered.complete(false));
        CompletableFuture.completedFuture(key)
                .thenCompose(sender)
                .whenCompleteAsync((ignored, error) -> isAnswered.complete(error == null), loop);
        return isAnswered;
    }

    private CompletableFuture<Void> sendProbe(String key) {
        return CompletableFuture.allOf(
                isPrefix(key) ? store.list(key, null) : store.get(key, new ByteRange.Slice(0, 1)));
    }

    /** Probes one key at a time, until a probe succeeds or a later failure replaces it. */
    private final class ProbeSequence {
        private final Function<String, CompletableFuture<Boolean>> probe;
        private final AtomicBoolean isMonitoring = new AtomicBoolean();
        private volatile String lastFailedKey = "";
        private volatile String failingKey = "";

        ProbeSequence(Function<String, CompletableFuture<Boolean>> probe) {
            this.probe = probe;
        }

        void startProbes(String key) {
            lastFailedKey = key;
            if (isMonitoring.compareAndSet(false, true)) {
                scheduleProbe(key, loop.getUptimeMillis() + MAX_MONITOR_MILLIS);
            }
        }

        private void scheduleProbe(String key, long endMillis) {
            loop.schedule(
                    PROBE_INTERVAL_MILLIS,
                    () -> probe.apply(key).thenAccept(isAnswered -> {
                        failingKey = isAnswered ? "" : key;
                        if (isAnswered) {
                            isMonitoring.set(false);
                        } else if (loop.getUptimeMillis() >= endMillis) {
                            scheduleProbe(lastFailedKey, loop.getUptimeMillis() + MAX_MONITOR_MILLIS);
                        } else {
                            scheduleProbe(key, endMillis);
                        }
                    }));
        }
    }
}
