package io.varve.sql.internal.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.varve.client.Snapshot;
import io.varve.client.TableInfo;
import io.varve.table.ScanFilter;
import io.varve.table.ScanPlanner;
import io.varve.table.TableException;
import io.varve.table.TableSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Makes the typed tables of one version visible to one query, with only the blocks that it may need. */
final class SnapshotViews {
    private final Map<String, TableSnapshot> namedTables = new HashMap<>();
    private final Map<String, ScanPlanner> planners = new ConcurrentHashMap<>();
    private final String query;
    private long earlierScannedBytes;

    /** Leaves {@code session} in a transaction, in which the caller runs {@link #getQuery} and no other query of the tables. */
    SnapshotViews(SqlSession session, Snapshot snapshot, String sql) {
        ParsedQuery parsed = new ParsedQuery(session, sql);
        createViews(session, snapshot, parsed);
        query = parsed.hasNode("CONJUNCTION_OR")
                ? JoinConditions.extractEqualities(
                        session,
                        sql,
                        namedTables.values().stream()
                                .map(TableSnapshot::getSchema)
                                .toList())
                : sql;
        Optimizers.enableOnly(session, Optimizers.QUERY);
        if (!namedTables.isEmpty()) {
            session.beginTransaction(() -> {
                earlierScannedBytes = getScannedBytes();
                planners.clear();
                FilterFinder.findFilters(session, query, namedTables.keySet(), namedTables, Optimizers.QUERY_PLAN)
                        .forEach((name, filter) ->
                                planners.put(name, new ScanPlanner(requireNonNull(namedTables.get(name)), filter)));
                Optimizers.enableOnly(session, Optimizers.QUERY);
            });
        }
    }

    /** Returns the form of the constructor's {@code sql} that the views were planned for. */
    String getQuery() {
        return query;
    }

    /** Returns the stored bytes that the query has fetched so far. */
    long getScannedBytes() {
        return earlierScannedBytes
                + planners.values().stream()
                        .mapToLong(ScanPlanner::getScannedBytes)
                        .sum();
    }

    private RowSource createSource(TableSnapshot table) {
        return columns -> RowSource.ofBlocks(
                        planners.computeIfAbsent(table.getName(), name -> new ScanPlanner(table, ScanFilter.ALL_ROWS))
                                .scanBlocks(columns))
                .scanColumns(columns);
    }

    private void createViews(SqlSession session, Snapshot snapshot, ParsedQuery query) {
        List<String> references = query.listTableReferences();
        // DuckDB compares names regardless of ASCII case, and Varve does not.
        Map<String, List<TableInfo>> tablesByName = snapshot.listTables().stream()
                .collect(Collectors.groupingBy(table -> Ascii.toLowerCase(table.getName())));
        boolean mayReadCatalog = query.hasNode("SHOW_REF")
                || query.hasNode("TABLE_FUNCTION")
                || references.stream()
                        .anyMatch(name ->
                                !tablesByName.containsKey(Ascii.toLowerCase(name)) && !query.definesCommonTable(name));
        tablesByName.forEach((name, candidates) -> {
            List<String> spellings = references.stream()
                    .filter(reference -> Ascii.equalsIgnoreCase(reference, name))
                    .distinct()
                    .toList();
            if (spellings.isEmpty() && (!mayReadCatalog || candidates.size() > 1)) {
                return;
            }
            TableInfo info = selectTable(candidates, spellings);
            try {
                TableSnapshot table = new TableSnapshot(snapshot, info).withCachedListing();
                long rowEstimate = references.size() > 1 && !spellings.isEmpty()
                        ? table.computeSize().rowCount()
                        : 0;
                session.createTableView(table.getName(), table.getSchema(), createSource(table), rowEstimate);
                if (!spellings.isEmpty()) {
                    namedTables.put(table.getName(), table);
                }
            } catch (TableException e) {
                // A raw or invalid table fails only the queries that name it.
                if (!spellings.isEmpty() && !query.definesCommonTable(name)) {
                    throw e;
                }
            }
        });
    }

    private static TableInfo selectTable(List<TableInfo> candidates, List<String> spellings) {
        return candidates.stream()
                .filter(table -> candidates.size() == 1 || spellings.equals(List.of(table.getName())))
                .findFirst()
                .orElseThrow(() -> new TableException(
                        "The names of %s differ only in case; a query may use one of them, in its exact spelling"
                                .formatted(candidates)));
    }
}
