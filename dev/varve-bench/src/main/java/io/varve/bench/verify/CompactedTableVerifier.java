package io.varve.bench.verify;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.Traffic;
import io.varve.client.BlockInfo;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.client.VarveException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Checks that a typed table has exactly the rows of the commits since its last truncation. Compaction replaces the blocks
 * and retention the history, so this reads every row, and compares the sum of their hashes with that of the commits.
 */
final class CompactedTableVerifier {
    /** Any subset of the uncertain commits may have applied, and each subset is tried. */
    private static final int MAX_UNCERTAIN_COUNT = 20;

    private final Verification verification;
    private final Traffic traffic;
    private final String name;
    private final List<LoggedOperation> commits;

    CompactedTableVerifier(Verification verification, Traffic traffic, String name, List<LoggedOperation> commits) {
        this.verification = verification;
        this.traffic = traffic;
        this.name = name;
        this.commits = commits;
    }

    void verifyTable(VarveClient reader, long truncationVersion) {
        try {
            Snapshot head = reader.getDatabase(name).getSnapshot();
            long surplusHash = sumStoredRows(head) - sumAcknowledgedRows(head.getVersion(), truncationVersion);
            List<LoggedOperation> uncertain =
                    commits.stream().filter(LoggedOperation::isUncertain).toList();
            if (surplusHash != 0 && uncertain.size() > MAX_UNCERTAIN_COUNT) {
                verification.unverifiedTableCount.increment();
            } else if (!isSumOfSubset(surplusHash, uncertain)) {
                verification.addViolation(
                        name, "the rows are not those of the commits after version " + truncationVersion);
            }
        } catch (VarveException e) {
            verification.addViolation(name, "a read failed: " + e.getMessage());
        }
    }

    private long sumStoredRows(Snapshot head) {
        long sum = 0;
        if (head.listTables().stream().anyMatch(table -> table.getName().equals(LoadSpec.TABLE))) {
            for (BlockInfo block : head.listBlocks(LoadSpec.TABLE)) {
                sum += traffic.hashBlock(head.readBlock(LoadSpec.TABLE, block.getId()));
                verification.sampledBlockCount.increment();
                verification.storedBytes.add(block.getStoredSize());
            }
        }
        return sum;
    }

    private long sumAcknowledgedRows(long headVersion, long truncationVersion) {
        Set<Long> versions = new HashSet<>(Set.of(truncationVersion));
        long sum = 0;
        for (LoggedOperation commit :
                commits.stream().filter(LoggedOperation::isAcknowledgedCommit).toList()) {
            if (!versions.add(commit.getVersion())) {
                verification.addViolation(name, "version " + commit.getVersion() + " was acknowledged to two commits");
            } else if (commit.getVersion() > headVersion) {
                verification.addViolation(name, "acknowledged version " + commit.getVersion() + " is lost");
            } else if (commit.getVersion() < truncationVersion) {
                verification.expiredVersionCount.increment();
            } else {
                sum += commit.getContentHash();
                verification.versionCount.increment();
                verification.nominalBytes.add(commit.getNominalBytes());
            }
        }
        return sum;
    }

    private static boolean isSumOfSubset(long hash, List<LoggedOperation> candidates) {
        if (hash == 0 || candidates.isEmpty()) {
            return hash == 0;
        }
        List<LoggedOperation> others = candidates.subList(1, candidates.size());
        return isSumOfSubset(hash, others)
                || isSumOfSubset(hash - candidates.get(0).getContentHash(), others);
    }
}
