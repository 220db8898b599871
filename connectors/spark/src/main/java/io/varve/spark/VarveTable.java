package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * The table behind a DataFrame, a view or a write. All of its scans read one version, so that a self-join is consistent. Immutable.
 */
final class VarveTable implements SupportsRead, SupportsWrite {
    private final Map<String, String> properties;
    private final StructType schema;
    private final boolean isMissing;
    private final boolean isLoaded;

    private final Supplier<SourceTable> source;

    VarveTable(
            Map<String, String> properties,
            StructType schema,
            Supplier<SourceTable> source,
            boolean isMissing,
            boolean isLoaded) {
        this.properties = properties;
        this.schema = schema;
        this.source = source;
        this.isMissing = isMissing;
        this.isLoaded = isLoaded;
    }

    @Override
    public String name() {
        SourceOptions options = parseOptions();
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
                // Spark's own casts would round and truncate values. See WriteSchema.
                TableCapability.ACCEPT_ANY_SCHEMA,
                TableCapability.BATCH_READ,
                TableCapability.MICRO_BATCH_READ,
                TableCapability.BATCH_WRITE,
                TableCapability.STREAMING_WRITE,
                TableCapability.TRUNCATE);
    }

    @Override
    public ScanBuilder newScanBuilder(CaseInsensitiveStringMap statementOptions) {
        SourceOptions options = SourceOptions.parse(properties, statementOptions);
        checkArgument(
                !options.readsChanges()
                        || Arrays.stream(schema.fieldNames()).anyMatch(ChangeColumn.CHANGE.getName()::equalsIgnoreCase),
                "The option 'changes' needs the column '_change', which tells deleted rows from inserted ones."
                        + " Add it to the given schema, or set the option in CREATE TABLE");
        return new VarveScanBuilder(options.equals(parseOptions()) ? source.get() : SourceTable.open(options), schema);
    }

    @Override
    public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
        if (properties.containsKey(TableCatalog.PROP_PROVIDER)) {
            WriteSchema.checkNoConstraints(schema);
        }
        return new VarveWrite(
                SourceOptions.parse(properties, info.options()),
                new VarveWrite.Target(schema, isMissing, isLoaded),
                info,
                false);
    }

    private SourceOptions parseOptions() {
        return SourceOptions.parse(properties, CaseInsensitiveStringMap.empty());
    }
}
