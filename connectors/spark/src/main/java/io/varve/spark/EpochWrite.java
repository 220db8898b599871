package io.varve.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.varve.client.Database;
import io.varve.client.OffsetConflictException;
import io.varve.client.Snapshot;
import io.varve.client.VarveException;
import io.varve.protocol.v1.OffsetChange;
import io.varve.table.TableException;
import io.varve.table.WriteOptions;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;
import org.jspecify.annotations.Nullable;

/**
 * One epoch of a stream. Its commit also advances an offset from the epoch's number to the next, so only one attempt of an epoch applies,
 * whichever drivers run it. The offset is named after the query's id, which Spark creates with a checkpoint and keeps there. A second
 * offset holds the digest of the last epoch's rows, and a third the hash of its table's name. A repeated epoch must match both.
 */
final class EpochWrite implements StreamingWrite {
    private final VarveWrite write;
    private final String offsetName;
    private final String digestOffsetName;
    private final String tableOffsetName;
    private @Nullable OpenWrite open;

    EpochWrite(VarveWrite write) {
        this.write = write;
        offsetName = "spark/" + write.info().queryId();
        digestOffsetName = "spark-rows/" + write.info().queryId();
        tableOffsetName = "spark-table/" + write.info().queryId();
    }

    @Override
    public StreamingDataWriterFactory createStreamingWriterFactory(PhysicalWriteInfo info) {
        try {
            open = new OpenWrite(write, write.info().schema());
        } catch (VarveException | TableException e) {
            throw Interrupts.convertException(e);
        }
        return open.createWriterFactory(/* hashesRows= */ true);
    }

    @Override
    public boolean useCommitCoordinator() {
        return false;
    }

    /** An uncertain outcome ends the query, and its restart repeats the epoch. */
    @Override
    public void commit(long epochId, WriterCommitMessage[] results) {
        try (OpenWrite committed = requireNonNull(open)) {
            Database database = committed.getDatabase();
            long digest = computeDigest(results);
            Snapshot snapshot = database.getSnapshot();
            List<OffsetChange> evidence = List.of(
                    resetOffset(snapshot, digestOffsetName, digest),
                    resetOffset(snapshot, tableOffsetName, hashTableName()));
            try {
                committed.commitResults(
                        results,
                        new WriteOptions("", null, null, evidence).withOffset(offsetName, epochId, epochId + 1));
            } catch (OffsetConflictException e) {
                checkRepeatedEpoch(database, epochId, digest);
            }
        } catch (VarveException | TableException e) {
            throw Interrupts.convertException(e);
        }
    }

    @Override
    public void abort(long epochId, WriterCommitMessage[] results) {
        if (open != null) {
            open.close();
        }
    }

    private static OffsetChange resetOffset(Snapshot snapshot, String name, long value) {
        return OffsetChange.newBuilder()
                .setName(name)
                .setExpectedValue(snapshot.getOffset(name))
                .setValue(value)
                .setReset(true)
                .build();
    }

    /** Returns a positive number, which an offset can hold. */
    private long hashTableName() {
        return Hashing.sha256().hashString(write.options().table(), UTF_8).asLong() >>> 1 | 1;
    }

    /** Returns a positive number that depends on neither the order of the rows nor their partitions. */
    private static long computeDigest(WriterCommitMessage[] results) {
        long rowHash = Arrays.stream(results)
                .mapToLong(result -> ((TaskWriter.Result) result).getPart().rowHash())
                .sum();
        return Math.max(1, rowHash >>> 1);
    }

    /**
     * Spark repeats only the last epoch. With any other offset, to continue would lose or repeat records. It plans other input for that
     * epoch if the checkpoint lacks the epoch's file in {@code offsets/}, which a different {@code digest} reveals.
     */
    private void checkRepeatedEpoch(Database database, long epochId, long digest) {
        Snapshot snapshot = database.getSnapshot();
        long epochCount = snapshot.getOffset(offsetName);
        if (epochCount > epochId + 1) {
            throw new TableException(
                    "Epoch %d was not stored, because database '%s' already has %d epochs of this query. Another driver runs it, or its checkpoint is an outdated copy"
                            .formatted(epochId, database.getName(), epochCount));
        }
        if (epochCount <= epochId) {
            throw new TableException(
                    ("Epoch %1$d was not stored, because database '%2$s' has only %3$d epochs of this query. It was restored, or the"
                                    + " query had another sink. To continue without the missing epochs, run 'varve offset set %2$s %4$s %1$d'")
                            .formatted(epochId, database.getName(), epochCount, offsetName));
        }
        // Releases before 0.6.0 stored no hash.
        long storedTableHash = snapshot.getOffset(tableOffsetName);
        if (storedTableHash != 0 && storedTableHash != hashTableName()) {
            throw new TableException(
                    ("Epoch %1$d was not stored in table '%4$s', because database '%2$s' already has it in another table. Two queries"
                                    + " use copies of one checkpoint, so give one of them a new checkpoint. To continue this one, run"
                                    + " 'varve offset set %2$s %3$s %1$d'")
                            .formatted(
                                    epochId,
                                    database.getName(),
                                    offsetName,
                                    write.options().table()));
        }
        // A query that is not deterministic has another digest in each attempt, so the user skips its epoch with a
        // zero.
        long storedDigest = snapshot.getOffset(digestOffsetName);
        if (storedDigest != 0 && storedDigest != digest) {
            throw new TableException(
                    ("Epoch %1$d was not stored, because database '%2$s' already has it with other rows. The checkpoint is an"
                                    + " outdated copy, or the query is not deterministic. To store the rows as well, run"
                                    + " 'varve offset set %2$s %3$s %1$d'. To skip them, run 'varve offset set %2$s %4$s 0'")
                            .formatted(epochId, database.getName(), offsetName, digestOffsetName));
        }
    }

    @Override
    public String toString() {
        return write.toString();
    }
}
