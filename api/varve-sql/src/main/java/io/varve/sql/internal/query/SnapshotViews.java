package io.varve.sql.internal.query;

import com.google.common.base.Ascii;
import io.varve.client.Snapshot;
import io.varve.client.TableInfo;
import io.varve.table.TableException;
import io.varve.table.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Makes the typed tables of one version visible to one query. */
final class SnapshotViews {
    private SnapshotViews() {}

    static void createViews(SqlSession session, Snapshot snapshot, ParsedQuery query) {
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
                TableSnapshot table = new TableSnapshot(snapshot, info);
                long rowEstimate = references.size() > 1 && !spellings.isEmpty()
                        ? table.computeSize().rowCount()
                        : 0;
                session.createView(
                        table.getName(),
                        table.getSchema(),
                        RowSource.ofTable(table, query.findRanges(name, table.getSchema())),
                        rowEstimate);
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
