package io.varve.spark;

import static java.util.Objects.requireNonNull;

import io.varve.client.Database;
import io.varve.client.OffsetConflictException;
import io.varve.table.TableException;
import io.varve.table.WriteOptions;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;
import org.jspecify.annotations.Nullable;

/**
 * One epoch of a stream. Its commit also advances an offset from the epoch's number to the next, so only one attempt of an epoch applies,
 * whichever drivers run it. The offset is named after the query's id, which Spark creates with a checkpoint and keeps there.
 */
final class EpochWrite implements StreamingWrite {
    private final VarveWrite write;
    private final String offsetName;
    private @Nullable OpenWrite open;

    EpochWrite(VarveWrite write) {
        this.write = write;
        offsetName = "spark/" + write.info().queryId();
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
            try {
                committed.commitResults(results, WriteOptions.DEFAULT.withOffset(offsetName, epochId, epochId + 1));
            } catch (OffsetConflictException e) {
                checkRepeatedEpoch(committed.getDatabase(), epochId);
            }
        }
    }

    @Override
    public void abort(long epochId, WriterCommitMessage[] results) {
        if (open != null) {
            open.close();
        }
    }

    /** Spark repeats only the last epoch, with the same input. With any other offset, to continue would lose or repeat records. */
    private void checkRepeatedEpoch(Database database, long epochId) {
        long epochCount = database.getSnapshot().getOffset(offsetName);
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
    }

    @Override
    public String toString() {
        return write.toString();
    }
}
