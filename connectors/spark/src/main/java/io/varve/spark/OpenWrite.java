package io.varve.spark;

import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.table.DistributedAppend;
import io.varve.table.WriteOptions;
import java.util.Arrays;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.types.StructType;

/** The transaction of one Spark job, on the driver, which renews its lease. Closing it before the commit discards all rows. */
final class OpenWrite implements AutoCloseable {
    private final VarveWrite write;
    private final StructType schema;
    private final ClientLease lease;
    private final DistributedAppend append;

    /** {@code schema} names the column of each value in a row. */
    OpenWrite(VarveWrite write, StructType schema) {
        this.write = write;
        this.schema = schema;
        lease = ClientLease.acquire(write.options().connection());
        try {
            append = DistributedAppend.begin(
                    getDatabase(),
                    write.options().table(),
                    WriteTypes.mapSchema(schema),
                    write.options().idempotencyKey());
        } catch (RuntimeException e) {
            lease.close();
            throw e;
        }
    }

    Database getDatabase() {
        return lease.getDatabase(write.options());
    }

    TaskWriter.Factory createWriterFactory(boolean hashesRows) {
        return new TaskWriter.Factory(write.options().connection(), schema, append.getPlan(hashesRows));
    }

    /** Spark passes one of {@code results} for each partition: that of its first successful attempt. */
    CommitResult commitResults(WriterCommitMessage[] results, WriteOptions options) {
        return append.commit(
                Arrays.stream(results)
                        .map(result -> ((TaskWriter.Result) result).getPart())
                        .toList(),
                write.truncatesTable(),
                options.withMessage(write.options().message()));
    }

    @Override
    public void close() {
        try (lease) {
            append.close();
        }
    }
}
