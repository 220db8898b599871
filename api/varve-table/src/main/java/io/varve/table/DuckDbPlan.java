package io.varve.table;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Lists;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a table that a query needs, in the plan that DuckDB's optimizer made for it. The client has folded the
 * constants, and the optimizer has moved each predicate as near to its table as joins, views and common table expressions allow. Java calls
 * this directly, and other clients through a node.
 *
 * <p>DuckDB passes no filters to a table function of its C API, and cannot serialize a plan that has one. So the query is planned
 * against a <em>stub</em>: an empty table whose first column's name identifies it, and whose other columns are the table's. The query sees a view of
 * those with the limit {@link #STUB_LIMIT}, which keeps filters out of the scan operator. The plan is the result of {@code
 * json_serialize_plan(query, optimize := true)} without the {@link #DISABLED_OPTIMIZERS} and the rewrites of expressions, in the time zone UTC and in the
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
        return findFilter(stubName, Map.of());
    }

    /** Like {@link #findFilter(String)}. The result may read the keys of a join from one of {@code tablesByStubName}. */
    public ScanFilter findFilter(String stubName, Map<String, Supplier<TableSnapshot>> tablesByStubName) {
        List<Operator> scans = new ArrayList<>();
        plans.forEach(plan -> collectScans(new Operator(plan, null), scans));
        List<ScanFilter> filters = new ArrayList<>();
        for (Operator scan : scans) {
            if (!KNOWN_FUNCTIONS.contains(PlanExpressions.getFunctionName(scan.node()))) {
                return ScanFilter.ALL_ROWS;
            }
            if (scan.node().at("/names/0").asText().equals(stubName)) {
                filters.add(findScanFilter(scan, tablesByStubName));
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

    private static ScanFilter findScanFilter(Operator scan, Map<String, Supplier<TableSnapshot>> tablesByStubName) {
        Operator input = scan;
        while (input.parent() != null && isRowOperator(input.parent().node())) {
            input = input.parent();
        }
        PlanRows rows = describeRows(input.node());
        List<ScanFilter> filters = new ArrayList<>(List.of(rows.filter()));
        if (input.parent() != null) {
            JsonNode consumer = input.parent().node();
            findTopRows(consumer, input.node(), rows).ifPresent(filters::add);
            filters.addAll(listJoinFilters(consumer, input.node(), rows, tablesByStubName));
        }
        return PlanExpressions.intersectFilters(filters);
    }

    /** Such an operator handles each row by itself, and so cannot notice a skipped one. */
    private static boolean isRowOperator(JsonNode node) {
        return hasType(node, "LOGICAL_FILTER") || hasType(node, "LOGICAL_PROJECTION") || isStubLimit(node);
    }

    /** Returns the first operator from {@code top} down that is no row operator. */
    private static JsonNode findSource(JsonNode top) {
        return isRowOperator(top) ? findSource(top.at("/children/0")) : top;
    }

    /** Describes the output of the row operators from {@code top} down to a scan. */
    private static PlanRows describeRows(JsonNode top) {
        List<ScanFilter> filters = new ArrayList<>();
        List<PlanPredicate> predicates = new ArrayList<>();
        for (JsonNode node = top; isRowOperator(node); node = node.at("/children/0")) {
            if (hasType(node, "LOGICAL_FILTER")) {
                JsonNode input = node.at("/children/0");
                List<JsonNode> expressions =
                        node.path("expressions").valueStream().toList();
                filters.addAll(
                        0, Lists.transform(expressions, term -> PlanExpressions.translatePredicate(term, input)));
                expressions.forEach(term -> predicates.add(PlanPredicate.parsePredicate(term, input)));
                if (expressions.isEmpty()) {
                    predicates.add(new PlanPredicate.Unknown());
                }
            }
        }
        return new PlanRows(PlanExpressions.intersectFilters(filters), new PlanPredicate.Terms(false, predicates));
    }

    /** Recognizes the equalities by which {@code join} drops each row of {@code input} that matches no row of another stub. */
    @SuppressWarnings("ReferenceEquality") // Both sides of a join can be equal.
    private static List<ScanFilter> listJoinFilters(
            JsonNode join, JsonNode input, PlanRows rows, Map<String, Supplier<TableSnapshot>> tablesByStubName) {
        boolean isLeft = join.at("/children/0") == input;
        JsonNode other = join.at(isLeft ? "/children/1" : "/children/0");
        JsonNode source = findSource(other);
        Supplier<TableSnapshot> otherTable =
                tablesByStubName.get(source.at("/names/0").asText());
        if (!hasType(join, "LOGICAL_COMPARISON_JOIN")
                || !List.of("INNER", "SEMI", isLeft ? "RIGHT" : "LEFT")
                        .contains(join.path("join_type").asText())
                || !hasType(source, "LOGICAL_GET")
                || otherTable == null) {
            return List.of();
        }
        List<ScanFilter> filters = new ArrayList<>();
        for (JsonNode condition : join.path("conditions")) {
            JsonNode key = condition.path(isLeft ? "left" : "right");
            JsonNode otherKey = condition.path(isLeft ? "right" : "left");
            if (condition.path("comparison").asText().equals("COMPARE_EQUAL")
                    && PlanValues.getType(key).equals(PlanValues.getType(otherKey))) {
                PlanExpressions.findCastColumn(otherKey, other)
                        .ifPresent(column -> filters.add(new JoinedRows(
                                rows,
                                otherTable,
                                describeRows(other),
                                column,
                                (lower, upper) -> PlanExpressions.restrictValues(key, input, lower, upper))));
            }
        }
        return filters;
    }

    private static boolean isStubLimit(JsonNode node) {
        return hasType(node, "LOGICAL_LIMIT")
                && node.at("/limit_val/type").asText().equals("CONSTANT_VALUE")
                && node.at("/limit_val/constant_integer").asLong() == STUB_LIMIT
                && node.at("/offset_val/type").asText().equals("UNSET");
    }

    /** Recognizes {@code ORDER BY column LIMIT n}, and a query of only {@code min(column)} or {@code max(column)}. */
    private static Optional<ScanFilter> findTopRows(JsonNode node, JsonNode input, PlanRows rows) {
        if (!rows.predicate().canProveMatch()) {
            return Optional.empty();
        }
        Function<ScanFilter.TopRows, ScanFilter> restrictRows =
                topRows -> rows.equals(PlanRows.ALL) ? topRows : new FilteredTopRows(topRows, rows);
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
                    .map(column -> new ScanFilter.TopRows(column, hasType(order, "DESCENDING"), rowCount))
                    .map(restrictRows);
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
            filters.add(restrictRows.apply(new ScanFilter.TopRows(column.get(), name.equals("max"), 1)));
        }
        return Optional.of(PlanExpressions.uniteFilters(filters));
    }

    static boolean hasType(JsonNode node, String type) {
        return node.path("type").asText().equals(type);
    }
}
