package io.varve.bench.summary;

import io.varve.bench.load.DatabaseDistribution;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.LoggedOperation.Result;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import java.util.List;

/** The latencies and counts of the requests that were scheduled in the measured window. */
public final class LoadSummary {
    private final Window window;
    private final long warmUpEndMicros;
    private final int firstQuietIndex;
    private final Latencies commits = new Latencies();
    private final Latencies quietCommits = new Latencies();
    private final Latencies reads = new Latencies();
    private final Latencies latestVersionReads = new Latencies();
    private final Latencies blockReads = new Latencies();
    private final Latencies uncachedReads = new Latencies();
    private final Latencies lostMessageCommits = new Latencies();
    private final Latencies lateness = new Latencies();
    private long acknowledgedCount;
    private long acknowledgedNominalBytes;
    private long conflictCount;
    private long failedCount;
    private long uncertainCount;
    private long failedReadCount;
    private long warmUpErrorCount;

    public LoadSummary(LoadSpec spec, List<OperationLog> logs) {
        this(spec, spec.window(), logs);
    }

    public LoadSummary(LoadSpec spec, Window window, List<OperationLog> logs) {
        this.window = window;
        warmUpEndMicros = spec.window().startMicros();
        firstQuietIndex = new DatabaseDistribution(spec.traffic().databaseCount()).getFirstQuietIndex();
        logs.forEach(log -> log.forEach(this::addOperation));
    }

    public Latencies getCommitLatencies() {
        return commits;
    }

    public Latencies getReadLatencies() {
        return reads;
    }

    /** Counts by the time of the reply, so that a backlog which drains after the window is not throughput. */
    public long getAcknowledgedCount() {
        return acknowledgedCount;
    }

    public long getAcknowledgedNominalBytes() {
        return acknowledgedNominalBytes;
    }

    public Report toReport() {
        Report report = new Report()
                .put("commits_per_second", acknowledgedCount / window.getSeconds())
                .putAll(commits.toReport("commit"))
                .put("commit_max_ms", commits.getMillis(100));
        if (quietCommits.getCount() > 0) {
            report.putAll(quietCommits.toReport("quiet_commit"));
        }
        if (reads.getCount() > 0) {
            report.putAll(reads.toReport("read"))
                    .put("read_max_ms", reads.getMillis(100))
                    .putAll(latestVersionReads.toReport("latest_version_read"))
                    .putAll(blockReads.toReport("block_read"));
        }
        if (uncachedReads.getCount() > 0) {
            report.putAll(uncachedReads.toReport("uncached_read")).put("uncached_read_count", uncachedReads.getCount());
        }
        if (lostMessageCommits.getCount() > 0) {
            report.putAll(lostMessageCommits.toReport("lost_message_commit"))
                    .put("lost_message_commit_count", lostMessageCommits.getCount());
        }
        return report.put("acknowledged_count", acknowledgedCount)
                .put("conflict_count", conflictCount)
                .put("failed_count", failedCount)
                .put("uncertain_count", uncertainCount)
                .put("failed_read_count", failedReadCount)
                .put("warmup_error_count", warmUpErrorCount)
                .putAll(lateness.toReport("generator_lateness"));
    }

    private void addOperation(LoggedOperation operation) {
        if (operation.isAcknowledgedCommit() && window.contains(operation.getCompletionMicros())) {
            acknowledgedCount++;
            acknowledgedNominalBytes += operation.getNominalBytes();
        }
        Result result = operation.getResult();
        if (!window.contains(operation.getScheduledMicros())) {
            boolean isError = result != Result.SUCCEEDED && result != Result.CONFLICT;
            warmUpErrorCount += isError && operation.getScheduledMicros() < warmUpEndMicros ? 1 : 0;
            return;
        }
        lateness.recordMicros(operation.getLatenessMicros());
        if (operation.isCommit()) {
            commits.recordOperation(operation);
            if (operation.getDatabaseIndex() >= firstQuietIndex) {
                quietCommits.recordOperation(operation);
            }
            if (operation.hasLostMessage()) {
                lostMessageCommits.recordOperation(operation);
            }
            conflictCount += result == Result.CONFLICT ? 1 : 0;
            failedCount += result == Result.FAILED ? 1 : 0;
            uncertainCount += operation.isUncertain() ? 1 : 0;
        } else {
            reads.recordOperation(operation);
            switch (operation.getKind()) {
                case BLOCK_READ, RECENT_BLOCK_READ, LIVE_BLOCK_READ -> blockReads.recordOperation(operation);
                case UNCACHED_READ -> uncachedReads.recordOperation(operation);
                default -> latestVersionReads.recordOperation(operation);
            }
            failedReadCount += result == Result.SUCCEEDED ? 0 : 1;
        }
    }
}
