package io.varve.spark;

import java.util.Map;
import org.apache.spark.sql.connector.catalog.SessionConfigSupport;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.sources.DataSourceRegister;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/** The entry point of {@code format("varve")}. Spark creates one for each load or save. */
public final class VarveSource implements DataSourceRegister, SessionConfigSupport {
    /** Keeps a commit between {@link #inferSchema} and {@link #getTable} from changing the schema. */
    private @Nullable SourceTable inferredTable;

    @Override
    public String shortName() {
        return "varve";
    }

    @Override
    public String keyPrefix() {
        return "varve";
    }

    /** A write can then create the table, and its values are converted here, exactly, instead of by Spark's casts. */
    @Override
    public boolean supportsExternalMetadata() {
        return true;
    }

    @Override
    public StructType inferSchema(CaseInsensitiveStringMap options) {
        inferredTable = SourceTable.open(SourceOptions.parse(options));
        return inferredTable.describeSchema();
    }

    @Override
    public Table getTable(StructType schema, Transform[] partitioning, Map<String, String> properties) {
        SourceOptions options = SourceOptions.parse(new CaseInsensitiveStringMap(properties));
        if (partitioning.length > 0) {
            throw new IllegalArgumentException(
                    "A Varve table has no partitions or buckets. Sort the rows instead, so that reads skip blocks");
        }
        return new VarveTable(
                properties,
                schema,
                inferredTable != null && inferredTable.options().equals(options) ? inferredTable : null);
    }
}
