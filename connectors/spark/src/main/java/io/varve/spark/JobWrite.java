package io.varve.spark;

import static java.util.Objects.requireNonNull;

import io.varve.client.CommitResult;
import io.varve.client.UncertainOutcomeException;
import io.varve.table.WriteOptions;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A batch write, which makes one version. Any failure but {@link UncertainOutcomeException} means that it had no effect. */
final class JobWrite implements BatchWrite {
    private static final Logger LOGGER = LoggerFactory.getLogger(JobWrite.class);

    private final VarveWrite write;
    private @Nullable OpenWrite open;

    JobWrite(VarveWrite write) {
        this.write = write;
    }

    @Override
    public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo info) {
        open = new OpenWrite(write, WriteSchema.resolveColumns(write));
        return open.createWriterFactory(/* hashesRows= */ false);
    }

    /** Any number of attempts of a task may finish, because the commit names one. */
    @Override
    public boolean useCommitCoordinator() {
        return false;
    }

    @Override
    public void commit(WriterCommitMessage[] results) {
        try (OpenWrite committed = requireNonNull(open)) {
            CommitResult result = committed.commitResults(results, WriteOptions.DEFAULT);
            if (result.undone()) {
                LOGGER.warn(
                        "The write to {} was committed as version {}, but a restore, a drop or a truncation has removed its rows since",
                        write,
                        result.version());
            } else {
                LOGGER.info("The write to {} was committed as version {}", write, result.version());
            }
        }
    }

    @Override
    public void abort(WriterCommitMessage[] results) {
        if (open != null) {
            open.close();
        }
    }

    @Override
    public String toString() {
        return write.toString();
    }
}
