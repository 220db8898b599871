package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.catalog.SessionCatalog;
import org.apache.spark.sql.catalyst.catalog.TemporaryViewRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The table behind a DataFrame, a view or a write. All of its scans read one version, so that a self-join is consistent. Immutable.
 */
final class VarveTable implements SupportsRead, SupportsWrite {
    private final Map<String, String> properties;
    private final StructType schema;
    private final boolean isMissing;

    private final Supplier<SourceTable> source;

    VarveTable(Map<String, String> properties, StructType schema, Supplier<SourceTable> source, boolean isMissing) {
        this.properties = properties;
        this.schema = schema;
        this.source = source;
        this.isMissing = isMissing;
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
        Set<TableCapability> capabilities = EnumSet.of(
                TableCapability.BATCH_READ,
                TableCapability.MICRO_BATCH_READ,
                TableCapability.BATCH_WRITE,
                TableCapability.STREAMING_WRITE,
                TableCapability.TRUNCATE);
        // Spark's casts would round and truncate values. They only give a new table the types of its CREATE TABLE.
        if (!isMissing) {
            capabilities.add(TableCapability.ACCEPT_ANY_SCHEMA);
        }
        return capabilities;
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
        return new VarveWrite(SourceOptions.parse(properties, info.options()), schema, info, false, this::reloadViews);
    }

    /** After {@code INSERT INTO} a temporary view, the view shows the new rows. The frames that share this object keep their version. */
    private void reloadViews() {
        SparkSession session = SparkSession.active();
        SessionCatalog catalog = session.sessionState().catalog();
        for (TableIdentifier view : CollectionConverters.asJava(catalog.listViews(catalog.globalTempDatabase(), "*"))) {
            if (catalog.getRawLocalOrGlobalTempView(view.nameParts())
                    .flatMap(TemporaryViewRelation::plan)
                    .exists(this::isOwnRelation)) {
                Dataset<Row> frame = session.read()
                        .format("varve")
                        .schema(schema)
                        .options(properties)
                        .load();
                if (view.database().isDefined()) {
                    frame.createOrReplaceGlobalTempView(QuotingUtils.quoteIdentifier(view.table()));
                } else {
                    frame.createOrReplaceTempView(QuotingUtils.quoteIdentifier(view.table()));
                }
            }
        }
    }

    private boolean isOwnRelation(LogicalPlan plan) {
        return plan instanceof SubqueryAlias alias
                ? isOwnRelation(alias.child())
                : plan instanceof DataSourceV2Relation relation && equals(relation.table());
    }

    private SourceOptions parseOptions() {
        return SourceOptions.parse(properties, CaseInsensitiveStringMap.empty());
    }
}
