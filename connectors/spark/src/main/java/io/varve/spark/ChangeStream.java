package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.client.ChangeFeed;
import io.varve.client.Database;
import io.varve.client.VersionInfo;
import io.varve.table.ChangeSplit;
import io.varve.table.ChangeSplitPlanner;
import io.varve.table.TableException;
import java.time.Duration;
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

    private long lastBatchNanos = System.nanoTime();
    private long nextPollNanos = System.nanoTime();

    /** The last version of a query with the trigger AvailableNow. */
    private long finalVersion = Long.MAX_VALUE;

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
        return fromVersion == null ? ChangeOffset.BEFORE_TABLE : new ChangeOffset(fromVersion, fromVersion);
    }

    @Override
    public Offset deserializeOffset(String json) {
        return ChangeOffset.parseJson(json);
    }

    @Override
    public void prepareForTriggerAvailableNow() {
        finalVersion = database.getSnapshot().getVersion();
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
        ChangeOffset start = (ChangeOffset) startOffset;
        LockSupport.parkNanos(nextPollNanos - System.nanoTime());
        long latestVersion = Math.min(finalVersion, database.getSnapshot().getVersion());
        if (start.equals(ChangeOffset.BEFORE_TABLE)) {
            return new ChangeOffset(start.version, latestVersion);
        }
        if (latestVersion < start.version) {
            throw new TableException(
                    "The checkpoint is at version %d, but database '%s' ends at version %d, so it is not the one that the stream has read"
                            .formatted(start.version, database.getName(), latestVersion));
        }
        unchangedVersion = Math.max(unchangedVersion, start.version);
        int maxCount = limit instanceof ReadMaxFiles files ? files.maxFiles() : Integer.MAX_VALUE;
        int changingCount = 0;
        ChangeFeed feed = database.watch(unchangedVersion);
        for (Iterator<VersionInfo> versions = feed.iterator();
                feed.getLastVersion() < latestVersion && changingCount < maxCount; ) {
            if (changesTable(versions.next())) {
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
        return new ChangeOffset(unchangedVersion, feed.getLastVersion());
    }

    @Override
    public InputPartition[] planInputPartitions(Offset startOffset, Offset endOffset) {
        ChangeOffset end = (ChangeOffset) endOffset;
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
