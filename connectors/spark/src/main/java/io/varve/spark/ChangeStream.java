package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.client.ChangeFeed;
import io.varve.client.Database;
import io.varve.client.VarveException;
import io.varve.client.VersionExpiredException;
import io.varve.client.VersionInfo;
import io.varve.table.ChangeSplit;
import io.varve.table.ChangeSplitPlanner;
import io.varve.table.TableException;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.streaming.MicroBatchStream;
import org.apache.spark.sql.connector.read.streaming.Offset;
import org.apache.spark.sql.connector.read.streaming.ReadLimit;
import org.apache.spark.sql.connector.read.streaming.ReadMaxFiles;
import org.apache.spark.sql.connector.read.streaming.SupportsTriggerAvailableNow;

/**
 * Follows the changes of a table. A micro-batch is a range of versions, and so has the same rows whenever Spark repeats it.
 *
 * <p>A version that does not change the table starts no batch. Otherwise a query that writes to the same database would run forever,
 * because each of its epochs makes a version. Confined to the query's thread.
 */
final class ChangeStream implements MicroBatchStream, SupportsTriggerAvailableNow {
    /** Bounds the driver's memory for a backlog. */
    private static final int MAX_CHANGING_VERSION_COUNT = 10_000;

    /** The checkpoint of an unchanged table still moves this often, so that its version has not expired at a restart. */
    private static final Duration IDLE_BATCH_INTERVAL = Duration.ofMinutes(1);

    /** Spark asks an idle source every 10 ms, and each read of the latest version can cost a store request. */
    private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(200);

    private final SourceTable table;

    private final ScanReaderFactory readerFactory;
    private final ClientLease lease;
    private final Database database;

    /** No version between the last batch and this one changed the table. */
    private long unchangedVersion = -1;

    /** That of the last version that the feed returned. */
    private Instant lastCommitTime = Instant.EPOCH;

    private long lastBatchNanos = System.nanoTime();
    private long nextPollNanos = System.nanoTime();

    /** The last version of a query with the trigger AvailableNow. */
    private long finalVersion = Long.MAX_VALUE;

    /** The client stays with one cluster, so only the offset from the checkpoint can belong to another history. */
    private boolean isCheckpointVerified;

    ChangeStream(SourceTable table, ScanReaderFactory readerFactory) {
        checkArgument(
                table.options().version() == null,
                "A stream does not take the option 'version'. With 'fromVersion', it starts after a version");
        this.table = table;
        this.readerFactory = readerFactory;
        lease = ClientLease.acquire(table.options().connection());
        database = lease.getDatabase(table.options());
    }

    @Override
    public Offset initialOffset() {
        Long fromVersion = table.options().fromVersion();
        return fromVersion == null ? ChangeOffset.BEFORE_TABLE : new ChangeOffset(fromVersion, fromVersion, null);
    }

    @Override
    public Offset deserializeOffset(String json) {
        return ChangeOffset.parseJson(json);
    }

    @Override
    public void prepareForTriggerAvailableNow() {
        try {
            finalVersion = database.getSnapshot().getVersion();
        } catch (VarveException e) {
            throw Interrupts.convertException(e);
        }
    }

    /** Spark has no limit of versions. This one only differs from that of the trigger Once, which reads everything. */
    @Override
    public ReadLimit getDefaultReadLimit() {
        return ReadLimit.maxFiles(MAX_CHANGING_VERSION_COUNT);
    }

    @Override
    public Offset latestOffset() {
        throw new UnsupportedOperationException("Spark calls latestOffset with a start and a limit instead");
    }

    @Override
    public Offset latestOffset(Offset startOffset, ReadLimit limit) {
        try {
            return findNextOffset((ChangeOffset) startOffset, limit);
        } catch (VarveException e) {
            throw Interrupts.convertException(e);
        }
    }

    private ChangeOffset findNextOffset(ChangeOffset start, ReadLimit limit) {
        LockSupport.parkNanos(nextPollNanos - System.nanoTime());
        long latestVersion = Math.min(finalVersion, database.getSnapshot().getVersion());
        if (start.equals(ChangeOffset.BEFORE_TABLE)) {
            return createOffset(
                    start.version,
                    latestVersion,
                    database.getSnapshot(latestVersion).getCommitTime());
        }
        verifyCheckpoint(start);
        unchangedVersion = Math.max(unchangedVersion, start.version);
        int maxCount = limit instanceof ReadMaxFiles files ? files.maxFiles() : Integer.MAX_VALUE;
        int changingCount = 0;
        ChangeFeed feed = database.watch(unchangedVersion);
        for (Iterator<VersionInfo> versions = feed.iterator();
                feed.getLastVersion() < latestVersion && changingCount < maxCount; ) {
            VersionInfo version = versions.next();
            lastCommitTime = version.commitTime();
            if (changesTable(version)) {
                changingCount++;
            } else if (changingCount == 0) {
                unchangedVersion = feed.getLastVersion();
            }
        }
        boolean isBatchDue = changingCount > 0
                || finalVersion != Long.MAX_VALUE
                || System.nanoTime() - lastBatchNanos > IDLE_BATCH_INTERVAL.toNanos();
        if (!isBatchDue || feed.getLastVersion() == start.version) {
            nextPollNanos = System.nanoTime() + IDLE_POLL_INTERVAL.toNanos();
            return start;
        }
        lastBatchNanos = System.nanoTime();
        return createOffset(unchangedVersion, feed.getLastVersion(), lastCommitTime);
    }

    private ChangeOffset createOffset(long fromVersion, long version, Instant commitTime) {
        return new ChangeOffset(fromVersion, version, new ChangeOffset.Origin(getClusterId(), commitTime));
    }

    /** A cluster that is restored from a backup gives the later version numbers to other commits. A moved database keeps its history. */
    private void verifyCheckpoint(ChangeOffset offset) {
        if (isCheckpointVerified) {
            return;
        }
        long latestVersion = database.getSnapshot().getVersion();
        if (latestVersion < offset.version) {
            throw new TableException(
                    "The checkpoint is at version %d, but database '%s' ends at version %d, so it is not the one that the stream has read"
                            .formatted(offset.version, database.getName(), latestVersion));
        }
        if (offset.origin != null && !hasOrigin(offset.version, offset.origin)) {
            throw new TableException(
                    ("The checkpoint is at version %d, committed at %s in cluster %s, but database '%s' does not have that commit."
                                    + " Its cluster was restored from an earlier backup, or it is another database. Start with a new checkpoint")
                            .formatted(
                                    offset.version,
                                    offset.origin.commitTime(),
                                    offset.origin.clusterId(),
                                    database.getName()));
        }
        isCheckpointVerified = true;
    }

    private boolean hasOrigin(long version, ChangeOffset.Origin origin) {
        try {
            return database.getSnapshot(version).getCommitTime().equals(origin.commitTime());
        } catch (VersionExpiredException e) {
            // The stream needs only the later versions, and one cluster never reuses a number.
            if (!getClusterId().equals(origin.clusterId())) {
                throw e;
            }
            return true;
        }
    }

    /** The client knows the id after its first answer. */
    private String getClusterId() {
        return lease.getClient().generateRequestId().clusterId();
    }

    @Override
    public InputPartition[] planInputPartitions(Offset startOffset, Offset endOffset) {
        try {
            return planBatch(startOffset, (ChangeOffset) endOffset);
        } catch (VarveException e) {
            throw Interrupts.convertException(e);
        }
    }

    private InputPartition[] planBatch(Offset startOffset, ChangeOffset end) {
        verifyCheckpoint(end);
        ChangeSplitPlanner planner = table.createChangePlanner(database);
        if (end.equals(startOffset) || end.fromVersion == end.version) {
            return new InputPartition[0];
        }
        List<ChangeSplit> splits = end.fromVersion == ChangeOffset.BEFORE_TABLE.version
                ? planner.planTable(end.version)
                : planner.planChanges(end.fromVersion, end.version);
        if (!table.options().readsChanges()) {
            splits.forEach(split -> split.findDeletingVersion().ifPresent(version -> {
                throw new TableException(
                        "Version %d deleted or replaced rows of table '%s'. Set the option 'changes' to true, to read deletes and inserts"
                                .formatted(version, table.options().table()));
            }));
        }
        return ScanPartition.ofChanges(splits);
    }

    @Override
    public PartitionReaderFactory createReaderFactory() {
        return readerFactory;
    }

    @Override
    public void commit(Offset end) {}

    @Override
    public void stop() {
        lease.close();
    }

    /** Progress reports show this. */
    @Override
    public String toString() {
        return "varve:" + database.getName() + "." + table.options().table();
    }

    private boolean changesTable(VersionInfo version) {
        return version.restoresTable(table.options().table())
                || version.changes().stream()
                        .anyMatch(
                                change -> change.table().equals(table.options().table()) && !change.rowsUnchanged());
    }
}
