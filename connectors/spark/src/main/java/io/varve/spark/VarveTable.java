package io.varve.spark;

import java.util.Map;
import java.util.Set;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/**
 * The table behind a DataFrame, a view or a write. All of its scans read one version, so that a self-join is consistent. Only a write
 * through the same object, as by {@code INSERT INTO} a view, moves it to a later one. Thread-safe.
 */
final class VarveTable implements SupportsRead, SupportsWrite {
    private final Map<String, String> properties;
    private final StructType schema;

    /** Null until the first scan, if Spark was given the schema. */
    private @Nullable SourceTable source;

    VarveTable(Map<String, String> properties, StructType schema, @Nullable SourceTable source) {
        this.properties = properties;
        this.schema = schema;
        this.source = source;
    }

    @Override
    public String name() {
        SourceOptions options = SourceOptions.parse(properties, CaseInsensitiveStringMap.empty());
        return "varve:" + options.database() + "." + options.table();
    }

    @Override
    @SuppressWarnings("deprecation") // Spark derives columns() from it.
    public StructType schema() {
        return schema;
    }

    @Override
    public Set<TableCapability> capabilities() {
        return Set.of(
                TableCapability.BATCH_READ,
                TableCapability.MICRO_BATCH_READ,
                TableCapability.BATCH_WRITE,
                TableCapability.STREAMING_WRITE,
                TableCapability.TRUNCATE);
    }

    @Override
    public synchronized ScanBuilder newScanBuilder(CaseInsensitiveStringMap statementOptions) {
        SourceOptions options = SourceOptions.parse(properties, statementOptions);
        if (source == null) {
            source = SourceTable.open(SourceOptions.parse(properties, CaseInsensitiveStringMap.empty()));
        }
        return new VarveScanBuilder(source.options().equals(options) ? source : SourceTable.open(options), schema);
    }

    @Override
    public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
        return new VarveWrite(SourceOptions.parse(properties, info.options()), info, false, this::forgetVersion);
    }

    private synchronized void forgetVersion() {
        source = null;
    }
}
