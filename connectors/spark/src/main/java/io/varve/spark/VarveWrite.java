package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;

import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.SupportsTruncate;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;
import org.apache.spark.sql.types.StructType;

/**
 * The settings of a batch write, or of one epoch of a stream.
 *
 * @param tableSchema the columns that Spark knows of the table
 * @param commitListener runs after a batch write has committed
 */
record VarveWrite(
        SourceOptions options,
        StructType tableSchema,
        LogicalWriteInfo info,
        boolean truncatesTable,
        Runnable commitListener)
        implements SupportsTruncate, Write {
    VarveWrite {
        checkArgument(
                options.version() == null && options.fromVersion() == null && !options.readsChanges(),
                "A write takes none of the options 'version', 'fromVersion' and 'changes'");
    }

    @Override
    public WriteBuilder truncate() {
        return new VarveWrite(options, tableSchema, info, true, commitListener);
    }

    @Override
    public Write build() {
        return this;
    }

    @Override
    public BatchWrite toBatch() {
        return new JobWrite(this);
    }

    @Override
    public StreamingWrite toStreaming() {
        checkArgument(
                options.idempotencyKey() == null,
                "A stream does not take the option 'idempotencyKey'. Its checkpoint makes each epoch apply once");
        return new EpochWrite(this);
    }

    @Override
    public String toString() {
        return "varve:" + options.database() + "." + options.table();
    }
}
