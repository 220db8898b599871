package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;

import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.SupportsTruncate;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;
import org.apache.spark.sql.types.StructType;

/** The settings of a batch write, or of one epoch of a stream. */
record VarveWrite(SourceOptions options, Target target, LogicalWriteInfo info, boolean truncatesTable)
        implements SupportsTruncate, Write {
    /**
     * The table as Spark knows it.
     *
     * @param isMissing whether the write will create it
     * @param isLoaded whether it is that of a DataFrame, which keeps its version and the default options of its load
     */
    record Target(StructType schema, boolean isMissing, boolean isLoaded) {}

    VarveWrite {
        checkArgument(
                options.version() == null && options.fromVersion() == null && !options.readsChanges(),
                "A write takes none of the options 'version', 'fromVersion' and 'changes'");
    }

    @Override
    public WriteBuilder truncate() {
        return new VarveWrite(options, target, info, true);
    }

    @Override
    public Write build() {
        return this;
    }

    @Override
    public BatchWrite toBatch() {
        checkArgument(
                !target.isLoaded(),
                "A view of a DataFrame reads one version, so it takes no INSERT. Name the table with CREATE TABLE, or use save()");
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
