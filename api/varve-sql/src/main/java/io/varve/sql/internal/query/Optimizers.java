package io.varve.sql.internal.query;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.varve.table.DuckDbPlan;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The optimizers of DuckDB that may run on a user's SQL. Several others change results, so each one that is not listed is disabled
 * (journal/duckdb-optimizers.md). {@code _optimizers.py} has the same lists.
 */
final class Optimizers {
    /** Without one of these, common queries read all columns or blocks, or take quadratic time. */
    static final ImmutableSet<String> QUERY = ImmutableSet.of(
            "filter_pushdown",
            "cte_inlining",
            "cte_filter_pusher",
            "deliminator",
            "join_order",
            "build_side_probe_side",
            "in_clause",
            "unused_columns",
            "column_lifetime",
            "top_n");

    static final ImmutableSet<String> QUERY_PLAN = Sets.difference(
                    QUERY, ImmutableSet.copyOf(Splitter.on(',').split(DuckDbPlan.DISABLED_OPTIMIZERS)))
            .immutableCopy();

    static final ImmutableSet<String> REWRITER = ImmutableSet.of("expression_rewriter");

    /** A longer list of {@code IN} is looked up in a hash table, because 1,000 comparisons take about a microsecond per row. */
    private static final int MAX_COMPARED_VALUE_COUNT = 100;

    private static volatile @Nullable List<String> allNames;

    private Optimizers() {}

    /** Returns the optimizers with which the predicate of {@code query} selects rows. */
    static Set<String> selectForPredicate(ParsedQuery query) {
        return query.getMaxInListLength() > MAX_COMPARED_VALUE_COUNT ? Set.of("in_clause") : Set.of();
    }

    /**
     * Returns the optimizers with which the query with {@code plan} runs. Only the rewriter finds the equality within a join's
     * {@code OR}, without which the join takes quadratic time. Its wrong rules all compare a function or a cast with a constant.
     */
    static Set<String> selectForQuery(JsonNode plan) {
        Set<String> types = Set.copyOf(plan.findValuesAsText("type"));
        boolean joinsByDisjunction = types.contains("CONJUNCTION_OR")
                && (types.contains("LOGICAL_ANY_JOIN") || types.contains("LOGICAL_CROSS_PRODUCT"));
        return joinsByDisjunction && !comparesComputedValue(plan) ? Sets.union(QUERY, REWRITER) : QUERY;
    }

    /** Disables all optimizers of {@code session} but {@code names}. */
    static void enableOnly(SqlSession session, Set<String> names) {
        List<String> all = allNames;
        if (all == null) {
            all = session.query("SELECT string_agg(name, ',') FROM duckdb_optimizers()", result -> {
                checkState(result.next(), "duckdb_optimizers() returned no row");
                return Splitter.on(',').splitToList(result.getString(1));
            });
            allNames = all;
        }
        session.execute("SET disabled_optimizers = "
                + SqlText.quoteString(String.join(
                        ",", all.stream().filter(name -> !names.contains(name)).toList())));
    }

    private static boolean comparesComputedValue(JsonNode node) {
        List<String> operandTypes = node.path("children")
                .valueStream()
                .map(operand -> operand.path("type").asText())
                .toList();
        return (node.path("type").asText().startsWith("COMPARE_")
                        && operandTypes.contains("VALUE_CONSTANT")
                        && !Set.of("VALUE_CONSTANT", "BOUND_REF").containsAll(operandTypes))
                || node.valueStream().anyMatch(Optimizers::comparesComputedValue);
    }
}
