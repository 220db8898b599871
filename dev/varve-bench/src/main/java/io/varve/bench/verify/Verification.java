package io.varve.bench.verify;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.LoggedOperation.Result;
import io.varve.bench.load.OperationLog;
import io.varve.bench.report.Report;
import io.varve.client.VarveClient;
import io.varve.client.VarveException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares every database with the replies that the workers got, those of the warm-up included. */
public final class Verification {
    private static final int THREAD_COUNT = 64;
    private static final int MAX_MESSAGE_COUNT = 20;

    /** One damaged database must not hide the others. */
    private static final int MAX_MESSAGE_COUNT_PER_DATABASE = 5;

    private final Queue<String> messages = new ConcurrentLinkedQueue<>();
    final ExecutorService readExecutor = Executors.newFixedThreadPool(THREAD_COUNT);
    private final Queue<CompletableFuture<Void>> samples = new ConcurrentLinkedQueue<>();
    private final Map<String, Integer> violationCountsByDatabase = new ConcurrentHashMap<>();
    private final AtomicLong violationCount = new AtomicLong();
    final LongAdder versionCount = new LongAdder();
    final LongAdder unattributedVersionCount = new LongAdder();
    final LongAdder orderedReplyCount = new LongAdder();
    final LongAdder expiredVersionCount = new LongAdder();
    final LongAdder sampledBlockCount = new LongAdder();
    final LongAdder discardedBlockCount = new LongAdder();
    final LongAdder unverifiedTableCount = new LongAdder();
    final LongAdder storedBytes = new LongAdder();
    final LongAdder nominalBytes = new LongAdder();

    private interface DatabaseCheck {
        void verifyDatabase(
                Verification verification,
                int databaseIndex,
                List<LoggedOperation> commits,
                List<LoggedOperation> reads);
    }

    private Verification() {}

    public static Verification verifyDatabases(VarveClient reader, LoadSpec spec, List<OperationLog> logs) {
        return verifyDatabases(reader, spec, logs, BlockSource.ALL);
    }

    public static Verification verifyDatabases(
            VarveClient reader, LoadSpec spec, List<OperationLog> logs, BlockSource blocks) {
        return verifyDatabases(reader, spec, logs, blocks, index -> true, /* hasLostLogs= */ false);
    }

    /**
     * Verifies only the databases whose index satisfies {@code isSelected}.
     *
     * @param hasLostLogs whether some workers' logs are missing. A version whose content no known worker sent then counts as theirs
     */
    public static Verification verifyDatabases(
            VarveClient reader,
            LoadSpec spec,
            List<OperationLog> logs,
            BlockSource blocks,
            IntPredicate isSelected,
            boolean hasLostLogs) {
        long[] baseVersions = spec.traffic().computeBaseVersions();
        return runChecks(
                spec,
                logs,
                isSelected,
                (verification, index, commits, reads) -> new DatabaseVerifier(
                                verification,
                                spec.traffic(),
                                spec.getDatabaseName(index),
                                commits,
                                reads,
                                blocks,
                                hasLostLogs)
                        .verifyDatabase(reader, baseVersions[index]));
    }

    /**
     * Verifies typed tables that were compacted and truncated beside the load.
     *
     * @param truncations by database, the version of its last truncation, or 0
     */
    public static Verification verifyCompactedTables(
            VarveClient reader, LoadSpec spec, List<OperationLog> logs, long[] truncations) {
        return runChecks(
                spec,
                logs,
                index -> true,
                (verification, index, commits, reads) -> new CompactedTableVerifier(
                                verification, spec.traffic(), spec.getDatabaseName(index), commits)
                        .verifyTable(reader, truncations[index]));
    }

    private static Verification runChecks(
            LoadSpec spec, List<OperationLog> logs, IntPredicate isSelected, DatabaseCheck check) {
        Verification verification = new Verification();
        List<List<LoggedOperation>> commits = createListsByDatabase(spec);
        List<List<LoggedOperation>> reads = createListsByDatabase(spec);
        for (OperationLog log : logs) {
            for (LoggedOperation operation : log) {
                if (operation.isCommit()) {
                    commits.get(operation.getDatabaseIndex()).add(operation);
                } else if (operation.showsVersion()) {
                    reads.get(operation.getDatabaseIndex()).add(operation);
                } else if (operation.getResult() == Result.INCORRECT) {
                    verification.addViolation(
                            spec.getDatabaseName(operation.getDatabaseIndex()),
                            "a " + operation.getKind() + " contradicted an earlier reply");
                }
            }
        }
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
        try {
            IntStream.range(0, commits.size())
                    .filter(isSelected)
                    .mapToObj(index -> CompletableFuture.runAsync(
                            () -> check.verifyDatabase(verification, index, commits.get(index), reads.get(index)),
                            executor))
                    .toList()
                    .forEach(CompletableFuture::join);
            verification.samples.forEach(CompletableFuture::join);
        } finally {
            verification.readExecutor.shutdownNow();
            executor.shutdownNow();
        }
        return verification;
    }

    private static List<List<LoggedOperation>> createListsByDatabase(LoadSpec spec) {
        return Stream.<List<LoggedOperation>>generate(ArrayList::new)
                .limit(spec.traffic().databaseCount())
                .toList();
    }

    /** Describes the first few violations. */
    public List<String> getMessages() {
        return List.copyOf(messages);
    }

    /** Returns the measured compressed size of the live blocks, divided by the size that the workload specifies. */
    public double getStoredToNominalRatio() {
        return storedBytes.doubleValue() / nominalBytes.doubleValue();
    }

    public Report toReport() {
        return new Report()
                .put("violation_count", violationCount.get())
                .put("verified_version_count", versionCount.sum())
                .put("unattributed_version_count", unattributedVersionCount.sum())
                .put("ordered_reply_count", orderedReplyCount.sum())
                .put("expired_version_count", expiredVersionCount.sum())
                .put("sampled_block_count", sampledBlockCount.sum())
                .put("discarded_block_count", discardedBlockCount.sum())
                .put("unverified_table_count", unverifiedTableCount.sum())
                .put("stored_to_nominal_size_ratio", getStoredToNominalRatio());
    }

    /** A sample takes several store requests in sequence, and the busiest database has thousands. */
    void startSample(String database, Runnable check) {
        samples.add(CompletableFuture.runAsync(
                () -> {
                    try {
                        check.run();
                    } catch (VarveException e) {
                        addViolation(database, "a read failed: " + e.getMessage());
                    }
                },
                readExecutor));
    }

    void addViolation(String database, String message) {
        violationCount.incrementAndGet();
        if (violationCountsByDatabase.merge(database, 1, Integer::sum) <= MAX_MESSAGE_COUNT_PER_DATABASE
                && messages.size() < MAX_MESSAGE_COUNT) {
            messages.add("Database " + database + ": " + message);
        }
    }
}
