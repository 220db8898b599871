package io.varve.table;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a table that a query needs, in the plan that DuckDB's optimizer made for it. The optimizer has folded the
 * constants and has moved each predicate as near to its table as joins, views and common table expressions allow. Java calls
 * this directly, and other clients through a node.
 *
 * <p>DuckDB passes no filters to a table function of its C API, and cannot serialize a plan that has one. So the query is planned
 * against a <em>stub</em>: an empty table whose first column's name identifies it, and whose other columns are the table's. The query sees a view of
 * those with the limit {@link #STUB_LIMIT}, which keeps filters out of the scan operator. The plan is the result of {@code
 * json_serialize_plan(query, optimize := true)} without the {@link #DISABLED_OPTIMIZERS}, in the time zone UTC and in the
 * transaction that then runs the query, because {@code now()} is folded too.
 *
 * <p>This reads the formats of DuckDB 1.5 and 2.0. Whatever it does not recognize selects all rows (journal/scan-filters.md).
 */
public final class DuckDbPlan {
    public static final long STUB_LIMIT = 1L << 61;

    /** They would exploit that the stub is empty, turn a filter or a limit into a join, or leave a plan that 1.5 cannot serialize. */
    public static final String DISABLED_OPTIMIZERS =
            "statistics_propagation,in_clause,late_materialization,join_filter_pushdown,build_side_probe_side,column_lifetime";

    /** Another table function might read the table without a scan in the plan. */
    private static final Set<String> KNOWN_FUNCTIONS = Set.of("seq_scan", "range", "generate_series", "unnest");

    private static final ObjectMapper JSON =
            new ObjectMapper().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS.mappedFeature());

    private final JsonNode plans;

    /** An operator, and the one that consumes its rows. */
    private record Operator(JsonNode node, @Nullable Operator parent) {}

    public DuckDbPlan(String json) {
        JsonNode tree;
        try {
            tree = JSON.readTree(json);
        } catch (JsonProcessingException e) {
            // DuckDB 2.0 writes a constant NaN as no JSON parser accepts it.
            tree = MissingNode.getInstance();
        }
        plans = tree.path("plans");
    }

    /** Returns the rows that can affect the result, of the table whose stub has the first column {@code stubName}. */
    public ScanFilter findFilter(String stubName) {
        List<Operator> scans = new ArrayList<>();
        plans.forEach(plan -> collectScans(new Operator(plan, null), scans));
        List<ScanFilter> filters = new ArrayList<>();
        for (Operator scan : scans) {
            if (!KNOWN_FUNCTIONS.contains(PlanExpressions.getFunctionName(scan.node()))) {
                return ScanFilter.ALL_ROWS;
            }
            if (scan.node().at("/names/0").asText().equals(stubName)) {
                filters.add(findScanFilter(scan));
            }
        }
        long scanCount = plans.findValuesAsText("type").stream()
                .filter("LOGICAL_GET"::equals)
                .count();
        // One source serves all references to the table.
        return filters.isEmpty() || scanCount != scans.size()
                ? ScanFilter.ALL_ROWS
                : PlanExpressions.uniteFilters(filters);
    }

    private static void collectScans(Operator operator, List<Operator> scans) {
        if (hasType(operator.node(), "LOGICAL_GET")) {
            scans.add(operator);
        }
        operator.node().path("children").forEach(child -> collectScans(new Operator(child, operator), scans));
    }

    /** Follows the operators above {@code scan} that handle each row by itself, and so cannot notice a skipped one. */
    private static ScanFilter findScanFilter(Operator scan) {
        List<ScanFilter> filters = new ArrayList<>();
        boolean removesRows = false;
        Operator input = scan;
        for (Operator operator = scan.parent(); operator != null; input = operator, operator = operator.parent()) {
            JsonNode node = operator.node();
            if (hasType(node, "LOGICAL_FILTER")) {
                removesRows = true;
                for (JsonNode predicate : node.path("expressions")) {
                    filters.add(PlanExpressions.translatePredicate(predicate, input.node()));
                }
            } else if (!hasType(node, "LOGICAL_PROJECTION") && !isStubLimit(node)) {
                Optional<ScanFilter> topRows = removesRows ? Optional.empty() : findTopRows(node, input.node());
                topRows.ifPresent(filters::add);
                break;
            }
        }
        return PlanExpressions.intersectFilters(filters);
    }

    private static boolean isStubLimit(JsonNode node) {
        return hasType(node, "LOGICAL_LIMIT")
                && node.at("/limit_val/type").asText().equals("CONSTANT_VALUE")
                && node.at("/limit_val/constant_integer").asLong() == STUB_LIMIT
                && node.at("/offset_val/type").asText().equals("UNSET");
    }

    /** Recognizes {@code ORDER BY column LIMIT n}, and a query of only {@code min(column)} or {@code max(column)}. */
    private static Optional<ScanFilter> findTopRows(JsonNode node, JsonNode input) {
        if (hasType(node, "LOGICAL_TOP_N")) {
            JsonNode order = node.at("/orders/0");
            long rowCount = node.path("limit")
                    .bigIntegerValue()
                    .add(node.path("offset").bigIntegerValue())
                    .min(BigInteger.valueOf(STUB_LIMIT))
                    .longValue();
            return PlanExpressions.findColumn(order.path("expression"), input)
                    .filter(column -> rowCount > 0
                            && order.path("null_order").asText().equals("NULLS LAST")
                            && (hasType(order, "ASCENDING") || hasType(order, "DESCENDING")))
                    .map(column -> new ScanFilter.TopRows(column, hasType(order, "DESCENDING"), rowCount));
        }
        if (!hasType(node, "LOGICAL_AGGREGATE_AND_GROUP_BY")
                || !node.path("groups").isEmpty()
                || node.path("expressions").isEmpty()) {
            return Optional.empty();
        }
        List<ScanFilter> filters = new ArrayList<>();
        for (JsonNode aggregate : node.path("expressions")) {
            String name = PlanExpressions.getFunctionName(aggregate);
            Optional<String> column = PlanExpressions.findColumn(aggregate.at("/children/0"), input);
            if (!(name.equals("min") || name.equals("max"))
                    || aggregate.path("children").size() != 1
                    || aggregate.hasNonNull("filter")
                    || column.isEmpty()) {
                return Optional.empty();
            }
            filters.add(new ScanFilter.TopRows(column.get(), name.equals("max"), 1));
        }
        return Optional.of(PlanExpressions.uniteFilters(filters));
    }

    static boolean hasType(JsonNode node, String type) {
        return node.path("type").asText().equals(type);
    }
}
