package io.varve.spark;

import static java.util.Objects.requireNonNull;

import io.varve.client.Database;
import io.varve.client.OffsetConflictException;
import io.varve.client.Snapshot;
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
 * offset holds the last epoch's row count, which a repeated epoch must match.
 */
final class EpochWrite implements StreamingWrite {
    private final VarveWrite write;
    private final String offsetName;
    private final String rowCountOffsetName;
    private @Nullable OpenWrite open;

    EpochWrite(VarveWrite write) {
        this.write = write;
        offsetName = "spark/" + write.info().queryId();
        rowCountOffsetName = "spark-rows/" + write.info().queryId();
    }

    @Override
    public StreamingDataWriterFactory createStreamingWriterFactory(PhysicalWriteInfo info) {
        open = new OpenWrite(write);
        return open.createWriterFactory();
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
            long rowCount = Arrays.stream(results)
                    .mapToLong(result -> ((TaskWriter.Result) result).getPart().rowCount())
                    .sum();
            OffsetChange rowCountChange = OffsetChange.newBuilder()
                    .setName(rowCountOffsetName)
                    .setExpectedValue(database.getSnapshot().getOffset(rowCountOffsetName))
                    .setValue(rowCount)
                    .setReset(true)
                    .build();
            WriteOptions options = new WriteOptions("", null, null, List.of(rowCountChange));
            try {
                committed.commitResults(results, options.withOffset(offsetName, epochId, epochId + 1));
            } catch (OffsetConflictException e) {
                checkRepeatedEpoch(database, epochId, rowCount);
            }
        }
    }

    @Override
    public void abort(long epochId, WriterCommitMessage[] results) {
        if (open != null) {
            open.close();
        }
    }

    /**
     * Spark repeats only the last epoch. With any other offset, to continue would lose or repeat records. It plans other input for that
     * epoch if the checkpoint lacks the epoch's file in {@code offsets/}, which a different {@code rowCount} reveals.
     */
    private void checkRepeatedEpoch(Database database, long epochId, long rowCount) {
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
        long storedRowCount = snapshot.getOffset(rowCountOffsetName);
        if (storedRowCount != rowCount) {
            throw new TableException(
                    ("Epoch %1$d was not stored, because it has %3$d rows and database '%2$s' already has it with %4$d. The checkpoint is an"
                                    + " outdated copy, or the query is not deterministic. To store the rows as well, run"
                                    + " 'varve offset set %2$s %5$s %1$d'. To skip them, run 'varve offset set %2$s %6$s %3$d'")
                            .formatted(
                                    epochId,
                                    database.getName(),
                                    rowCount,
                                    storedRowCount,
                                    offsetName,
                                    rowCountOffsetName));
        }
    }

    @Override
    public String toString() {
        return write.toString();
    }
}
