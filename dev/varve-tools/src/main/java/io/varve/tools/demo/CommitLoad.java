package io.varve.tools.demo;

import static com.google.common.base.Preconditions.checkState;

import io.varve.localcluster.JavaProcess;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs {@link CommitWorker} processes and collects their records. The workers end with the cluster. */
public final class CommitLoad {
    private static final List<String> JVM_OPTIONS = List.of("-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private final List<JavaProcess> workers = new ArrayList<>();
    private final List<CompletableFuture<Void>> readers = new ArrayList<>();

    // Guarded by this.
    private final List<CommitRecord> records = new ArrayList<>();
    private final Map<String, Long> lastAcknowledgementNanos = new HashMap<>();
    private long acknowledgedCount;
    private long writeStallNanos;

    private CommitLoad() {}

    /** Starts workers that together offer {@code commitsPerSecond}, divided equally among {@code databases}. */
    public static CommitLoad start(
            LocalCluster cluster, int workerCount, int commitsPerSecond, List<String> databases) {
        CommitLoad load = new CommitLoad();
        for (int index = 0; index < workerCount; index++) {
            String name = "worker-" + index;
            List<String> arguments = new ArrayList<>(
                    List.of(cluster.getConnectionString(), name, Integer.toString(commitsPerSecond / workerCount)));
            arguments.addAll(databases);
            JavaProcess worker = cluster.startWorker(name, CommitWorker.class, JVM_OPTIONS, arguments);
            load.workers.add(worker);
            load.readers.add(
                    CompletableFuture.runAsync(() -> load.readRecords(worker), task -> new Thread(task, name).start()));
        }
        return load;
    }

    /** Waits until {@code commitCount} further commits are acknowledged. */
    public void waitForCommits(int commitCount) {
        long expectedCount = getAcknowledgedCount() + commitCount;
        Polling.waitUntil(commitCount + " acknowledged commits", TIMEOUT, () -> {
            workers.forEach(JavaProcess::checkAlive);
            return getAcknowledgedCount() >= expectedCount;
        });
    }

    /** Returns the longest time between two acknowledgements in one database since the previous call. */
    public synchronized Duration getAndResetWriteStall() {
        Duration writeStall = Duration.ofNanos(writeStallNanos);
        writeStallNanos = 0;
        return writeStall;
    }

    /** Lets pending commits finish, and returns a record for every commit that was sent. */
    public List<CommitRecord> stopWorkers() {
        workers.forEach(worker -> worker.writeLine("stop"));
        for (JavaProcess worker : workers) {
            int exitCode = worker.waitForExit(TIMEOUT);
            checkState(exitCode == 0, "A worker exited with code %s: %s", exitCode, worker.readLogTail());
        }
        readers.forEach(CompletableFuture::join);
        synchronized (this) {
            return List.copyOf(records);
        }
    }

    private synchronized long getAcknowledgedCount() {
        return acknowledgedCount;
    }

    private void readRecords(JavaProcess worker) {
        String line;
        while ((line = worker.readLine()) != null) {
            addRecord(CommitRecord.parseLine(line));
        }
    }

    private synchronized void addRecord(CommitRecord record) {
        records.add(record);
        if (record.isAcknowledged()) {
            acknowledgedCount++;
            long nowNanos = System.nanoTime();
            Long previousNanos = lastAcknowledgementNanos.put(record.database(), nowNanos);
            if (previousNanos != null) {
                writeStallNanos = Math.max(writeStallNanos, nowNanos - previousNanos);
            }
        }
    }
}
