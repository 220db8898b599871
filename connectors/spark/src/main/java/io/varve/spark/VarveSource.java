package io.varve.spark;

import io.varve.client.NotFoundException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.catalog.SessionConfigSupport;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.sources.DataSourceRegister;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;

/** The entry point of {@code format("varve")}. Spark creates one for each load or save. */
public final class VarveSource implements DataSourceRegister, SessionConfigSupport {
    /** Keeps a commit between {@link #inferSchema} and {@link #getTable} from changing the schema. */
    private @Nullable SourceTable inferredTable;

    private boolean isLoaded;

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
        inferredTable = SourceTable.open(SourceOptions.parse(addSessionDefaults(options.asCaseSensitiveMap())));
        return inferredTable.describeSchema();
    }

    /** Spark calls this for a load, even with a given schema, and for neither a save nor a table that its catalog has. */
    @Override
    public Transform[] inferPartitioning(CaseInsensitiveStringMap options) {
        isLoaded = true;
        return new Transform[0];
    }

    @Override
    public Table getTable(StructType schema, Transform[] partitioning, Map<String, String> properties) {
        CaseInsensitiveStringMap allProperties = addSessionDefaults(properties);
        SourceOptions options = SourceOptions.parse(allProperties);
        if (partitioning.length > 0) {
            throw new IllegalArgumentException(
                    "A Varve table has no partitions or buckets. Sort the rows instead, so that reads skip blocks");
        }
        Map<String, String> tableProperties = allProperties.asCaseSensitiveMap();
        try {
            SourceTable source =
                    inferredTable != null && inferredTable.options().equals(options)
                            ? inferredTable
                            : SourceTable.open(options);
            return new VarveTable(tableProperties, schema, () -> source, /* isMissing= */ false, isLoaded);
        } catch (RuntimeException e) {
            // Only a scan reports this, because a write can create the table, and DROP TABLE needs none.
            Supplier<SourceTable> failure = () -> {
                throw e;
            };
            return new VarveTable(
                    tableProperties, schema, failure, /* isMissing= */ e instanceof NotFoundException, isLoaded);
        }
    }

    /** Spark applies {@link SessionConfigSupport} to a load or a save, but not to a table of its catalog, which has a provider. */
    private CaseInsensitiveStringMap addSessionDefaults(Map<String, String> properties) {
        Map<String, String> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        if (properties.containsKey(TableCatalog.PROP_PROVIDER)) {
            String prefix = "spark.datasource." + keyPrefix() + ".";
            CollectionConverters.asJava(SparkSession.active().conf().getAll()).forEach((name, value) -> {
                if (name.startsWith(prefix)) {
                    options.put(name.substring(prefix.length()), value);
                }
            });
        }
        options.putAll(properties);
        return new CaseInsensitiveStringMap(options);
    }
}
