package io.varve.tools.demo;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.varve.client.Block;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The differences between what workers were told and what the databases hold.
 *
 * @param duplicateCount copies of a block beyond the first
 * @param lostCount acknowledged commits whose block is not in the acknowledged version
 * @param unexpectedCount blocks of rejected commits, and blocks that no worker sent
 */
public record Verification(long duplicateCount, long lostCount, long unexpectedCount) {
    public static final Verification NO_VIOLATIONS = new Verification(0, 0, 0);

    /** Reads every block of the databases that {@code records} name, and compares its content and version. */
    public static Verification verifyCommits(VarveClient client, List<CommitRecord> records) {
        return records.stream().collect(Collectors.groupingBy(CommitRecord::database)).entrySet().parallelStream()
                .map(entry -> verifyDatabase(client.getDatabase(entry.getKey()), entry.getValue()))
                .reduce(NO_VIOLATIONS, Verification::addCounts);
    }

    private static Verification verifyDatabase(Database database, List<CommitRecord> records) {
        ListMultimap<HashCode, Long> versionsByContent = ArrayListMultimap.create();
        for (Block block : database.getSnapshot().scanBlocks(CommitWorker.TABLE)) {
            versionsByContent.put(
                    hashContent(block.getContent()), block.getInfo().getAddedVersion());
        }
        int duplicateCount =
                versionsByContent.size() - versionsByContent.keySet().size();
        long lostCount = 0;
        for (CommitRecord record : records) {
            if (record.state() != CommitRecord.State.REJECTED) {
                List<Long> versions =
                        versionsByContent.removeAll(hashContent(CommitWorker.createContent(record.label())));
                if (record.isAcknowledged() && !versions.contains(record.version())) {
                    lostCount++;
                }
            }
        }
        return new Verification(
                duplicateCount, lostCount, versionsByContent.keySet().size());
    }

    private static HashCode hashContent(byte[] content) {
        return Hashing.sha256().hashBytes(content);
    }

    private Verification addCounts(Verification other) {
        return new Verification(
                duplicateCount + other.duplicateCount,
                lostCount + other.lostCount,
                unexpectedCount + other.unexpectedCount);
    }
}
