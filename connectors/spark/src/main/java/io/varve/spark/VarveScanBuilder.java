package io.varve.spark;

import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsPushDownLimit;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.connector.read.SupportsPushDownV2Filters;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** Collects what a query needs of a table. Predicates and limits only skip blocks, so Spark still applies them. */
final class VarveScanBuilder
        implements SupportsPushDownRequiredColumns, SupportsPushDownV2Filters, SupportsPushDownLimit {
    private final SourceTable table;
    private final ScanFilters filters;
    private StructType schema;
    private List<Predicate> predicates = List.of();
    private long rowLimit = Long.MAX_VALUE;

    VarveScanBuilder(SourceTable table, StructType schema) {
        this.table = table;
        this.schema = schema;
        filters = new ScanFilters(table.snapshot().getSchema(), schema);
    }

    /** A block stores a nested column as a whole, so its fields are not pruned. */
    @Override
    public void pruneColumns(StructType requiredSchema) {
        schema = new StructType(
                Arrays.stream(requiredSchema.fieldNames()).map(schema::apply).toArray(StructField[]::new));
    }

    @Override
    public Predicate[] pushPredicates(Predicate[] candidates) {
        predicates = Arrays.stream(candidates).filter(filters::canSkipBlocks).toList();
        return candidates;
    }

    @Override
    public Predicate[] pushedPredicates() {
        return predicates.toArray(Predicate[]::new);
    }

    /** Spark pushes a limit only to a scan after which no predicate remains. */
    @Override
    public boolean pushLimit(int limit) {
        rowLimit = limit;
        return true;
    }

    @Override
    public Scan build() {
        return new VarveScan(table, schema, filters, predicates, rowLimit);
    }
}
