package io.varve.trino;

import static io.varve.trino.VarveErrorCode.convertErrors;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.AggregateFunction;
import io.trino.spi.connector.AggregationApplicationResult;
import io.trino.spi.connector.Assignment;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.ConnectorTableVersion;
import io.trino.spi.connector.Constraint;
import io.trino.spi.connector.ConstraintApplicationResult;
import io.trino.spi.connector.LimitApplicationResult;
import io.trino.spi.connector.RelationColumnsMetadata;
import io.trino.spi.connector.RelationCommentMetadata;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.connector.SortItem;
import io.trino.spi.connector.SortOrder;
import io.trino.spi.connector.TopNApplicationResult;
import io.trino.spi.expression.Variable;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.statistics.Estimate;
import io.trino.spi.statistics.TableStatistics;
import io.trino.spi.type.BigintType;
import io.varve.client.TableInfo;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.ScanPlanner;
import io.varve.table.ScanSplit;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Presents databases as schemas and typed tables as tables, and accepts what a scan can use to skip blocks. */
final class VarveMetadata implements ConnectorMetadata {
    /** An estimate lists at most this many splits. Beyond them, a table is too large to broadcast in any case. */
    private static final int MAX_ESTIMATED_SPLIT_COUNT = 16;

    private static final VarveColumnHandle ROW_COUNT_COLUMN =
            VarveColumnHandle.ofColumn(new Column("count(*)", ColumnType.BIGINT));

    private final VarveTransaction transaction;
    private final TypeMapper types;
    private final ListingLimit listingLimit = new ListingLimit();
    private final Map<VarveTableHandle, TableStatistics> statistics = new ConcurrentHashMap<>();

    VarveMetadata(VarveTransaction transaction, TypeMapper types) {
        this.transaction = transaction;
        this.types = types;
    }

    @Override
    public List<String> listSchemaNames(ConnectorSession session) {
        listingLimit.recordListing(session);
        return convertErrors(
                () -> List.copyOf(transaction.listDatabases(session).getNames()));
    }

    @Override
    public boolean schemaExists(ConnectorSession session, String schema) {
        return convertErrors(
                () -> transaction.listDatabases(session).findValue(schema).isPresent());
    }

    @Override
    public List<SchemaTableName> listTables(ConnectorSession session, Optional<String> schema) {
        return List.copyOf(listTableSchemas(session, schema).keySet());
    }

    @Override
    public Iterator<RelationColumnsMetadata> streamRelationColumns(
            ConnectorSession session, Optional<String> schema, UnaryOperator<Set<SchemaTableName>> relationFilter) {
        Map<SchemaTableName, TableSchema> tables = listTableSchemas(session, schema);
        return relationFilter.apply(tables.keySet()).stream()
                .map(name -> RelationColumnsMetadata.forTable(name, describeColumns(requireNonNull(tables.get(name)))))
                .iterator();
    }

    @Override
    public Iterator<RelationCommentMetadata> streamRelationComments(
            ConnectorSession session, Optional<String> schema, UnaryOperator<Set<SchemaTableName>> relationFilter) {
        return relationFilter.apply(listTableSchemas(session, schema).keySet()).stream()
                .map(name -> RelationCommentMetadata.forRelation(name, Optional.empty()))
                .iterator();
    }

    @Override
    public @Nullable ConnectorTableHandle getTableHandle(
            ConnectorSession session,
            SchemaTableName name,
            Optional<ConnectorTableVersion> startVersion,
            Optional<ConnectorTableVersion> endVersion) {
        if (startVersion.isPresent()) {
            throw new TrinoException(StandardErrorCode.NOT_SUPPORTED, "A range of versions is not supported");
        }
        VersionSelector selector = endVersion
                .map(clause -> VersionSelector.ofClause(
                        clause, session.getTimeZoneKey().getZoneId()))
                .orElse(new VersionSelector.Latest());
        return convertErrors(() -> transaction
                        .listDatabases(session)
                        .findValue(name.getSchemaName())
                        .flatMap(database -> transaction.findSnapshot(session, database, selector))
                        .flatMap(snapshot -> transaction
                                .listTables(session, snapshot)
                                .findValue(name.getTableName())
                                .map(table -> VarveTableHandle.ofTable(
                                        snapshot.getDatabaseName(), table.getName(), snapshot.getVersion()))))
                .orElse(null);
    }

    @Override
    public ConnectorTableMetadata getTableMetadata(ConnectorSession session, ConnectorTableHandle handle) {
        VarveTableHandle table = (VarveTableHandle) handle;
        return new ConnectorTableMetadata(
                new SchemaTableName(table.database(), table.table()), describeColumns(getSchema(session, table)));
    }

    @Override
    public Map<String, ColumnHandle> getColumnHandles(ConnectorSession session, ConnectorTableHandle handle) {
        Map<String, ColumnHandle> handles = new LinkedHashMap<>();
        for (Column column : getSchema(session, (VarveTableHandle) handle).columns()) {
            handles.put(column.name().toLowerCase(Locale.ENGLISH), VarveColumnHandle.ofColumn(column));
        }
        return handles;
    }

    @Override
    public ColumnMetadata getColumnMetadata(ConnectorSession session, ConnectorTableHandle table, ColumnHandle column) {
        return describeColumn(((VarveColumnHandle) column).toColumn());
    }

    /** Estimates the rows of the blocks that the predicate selects, from which Trino chooses the order and the distribution of joins. */
    @Override
    public TableStatistics getTableStatistics(ConnectorSession session, ConnectorTableHandle handle) {
        return statistics.computeIfAbsent(
                (VarveTableHandle) handle,
                table -> TableStatistics.builder()
                        .setRowCount(Estimate.of(table.isRowCount() ? 1 : (double) estimateRowCount(session, table)))
                        .build());
    }

    @Override
    public Optional<ConstraintApplicationResult<ConnectorTableHandle>> applyFilter(
            ConnectorSession session, ConnectorTableHandle handle, Constraint constraint) {
        VarveTableHandle table = (VarveTableHandle) handle;
        TupleDomain<ColumnHandle> predicate = table.predicate()
                .intersect(constraint.getSummary().filter((_, domain) -> ScanFilters.hasRanges(domain)));
        if (!table.acceptsPredicate() || predicate.equals(table.predicate())) {
            return Optional.empty();
        }
        return Optional.of(new ConstraintApplicationResult<>(
                table.withPredicate(predicate),
                constraint.getSummary(),
                constraint.getExpression(),
                /* precalculateStatistics= */ false));
    }

    @Override
    public Optional<LimitApplicationResult<ConnectorTableHandle>> applyLimit(
            ConnectorSession session, ConnectorTableHandle handle, long limit) {
        return Optional.of((VarveTableHandle) handle)
                .filter(VarveTableHandle::selectsAllRows)
                .map(table -> new LimitApplicationResult<>(
                        table.withLimit(limit, Optional.empty()),
                        /* limitGuaranteed= */ false,
                        /* precalculateStatistics= */ false));
    }

    @Override
    public Optional<TopNApplicationResult<ConnectorTableHandle>> applyTopN(
            ConnectorSession session,
            ConnectorTableHandle handle,
            long rowCount,
            List<SortItem> sortItems,
            Map<String, ColumnHandle> assignments) {
        VarveTableHandle table = (VarveTableHandle) handle;
        SortOrder order = sortItems.getFirst().getSortOrder();
        Column column = ((VarveColumnHandle)
                        requireNonNull(assignments.get(sortItems.getFirst().getName())))
                .toColumn();
        // Trino sorts NaN next to the nulls, and Varve as the greatest number.
        if (!table.selectsAllRows()
                || rowCount == 0
                || order.isNullsFirst()
                || column.type().getKind() == ColumnType.Kind.FLOATING_POINT) {
            return Optional.empty();
        }
        return Optional.of(new TopNApplicationResult<>(
                table.withLimit(
                        rowCount, Optional.of(new VarveTableHandle.SortColumn(column.name(), !order.isAscending()))),
                /* topNGuaranteed= */ false,
                /* precalculateStatistics= */ false));
    }

    @Override
    public Optional<AggregationApplicationResult<ConnectorTableHandle>> applyAggregation(
            ConnectorSession session,
            ConnectorTableHandle handle,
            List<AggregateFunction> aggregates,
            Map<String, ColumnHandle> assignments,
            List<List<ColumnHandle>> groupingSets) {
        VarveTableHandle table = (VarveTableHandle) handle;
        if (!table.selectsAllRows()
                || !groupingSets.equals(List.of(List.of()))
                || aggregates.size() != 1
                || !isRowCount(aggregates.getFirst())) {
            return Optional.empty();
        }
        return Optional.of(new AggregationApplicationResult<>(
                table.withRowCount(),
                List.of(new Variable(ROW_COUNT_COLUMN.name(), BigintType.BIGINT)),
                List.of(new Assignment(ROW_COUNT_COLUMN.name(), ROW_COUNT_COLUMN, BigintType.BIGINT)),
                Map.of(),
                /* precalculateStatistics= */ false));
    }

    private static boolean isRowCount(AggregateFunction aggregate) {
        return aggregate.getFunctionName().equals("count")
                && aggregate.getArguments().isEmpty()
                && aggregate.getFilter().isEmpty();
    }

    private long estimateRowCount(ConnectorSession session, VarveTableHandle table) {
        return convertErrors(() -> Streams.stream(new ScanPlanner(
                                transaction.getTable(session, table), ScanFilters.convertPredicate(table.predicate()))
                        .planSplits(Long.MAX_VALUE))
                .limit(MAX_ESTIMATED_SPLIT_COUNT)
                .mapToLong(ScanSplit::getRowCount)
                .sum());
    }

    /** Omits what no query can read: tables of raw blocks, invalid schemas and ambiguous names. */
    private Map<SchemaTableName, TableSchema> listTableSchemas(ConnectorSession session, Optional<String> schema) {
        return convertErrors(() -> {
            Map<SchemaTableName, TableSchema> schemas = new LinkedHashMap<>();
            for (String database : selectDatabases(session, schema)) {
                transaction
                        .findSnapshot(session, database, new VersionSelector.Latest())
                        .ifPresent(snapshot -> {
                            LowerCaseIndex<TableInfo> tables = transaction.listTables(session, snapshot);
                            for (String table : tables.getNames()) {
                                tables.findUniqueValue(table)
                                        .flatMap(VarveMetadata::findValidSchema)
                                        .ifPresent(found -> schemas.put(new SchemaTableName(database, table), found));
                            }
                        });
            }
            return schemas;
        });
    }

    private List<String> selectDatabases(ConnectorSession session, Optional<String> schema) {
        LowerCaseIndex<String> databases = transaction.listDatabases(session);
        if (schema.isPresent()) {
            listingLimit.recordOpening(session, Set.of(schema.get()));
            return databases.findValue(schema.get()).stream().toList();
        }
        listingLimit.recordListing(session);
        listingLimit.recordOpening(session, databases.getNames());
        return databases.getNames().stream()
                .flatMap(name -> databases.findUniqueValue(name).stream())
                .toList();
    }

    private static Optional<TableSchema> findValidSchema(TableInfo table) {
        try {
            return TableSchema.fromTable(table);
        } catch (TableException e) {
            // A query of that table reports the reason.
            return Optional.empty();
        }
    }

    private TableSchema getSchema(ConnectorSession session, VarveTableHandle table) {
        return transaction.getTable(session, table).getSchema();
    }

    private List<ColumnMetadata> describeColumns(TableSchema schema) {
        return schema.columns().stream().map(this::describeColumn).toList();
    }

    private ColumnMetadata describeColumn(Column column) {
        return new ColumnMetadata(column.name(), types.mapType(column.type()).trinoType());
    }
}
