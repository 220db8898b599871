package io.varve.sql.internal.query;

import static com.google.common.base.Preconditions.checkState;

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

    /** Only for expressions without columns. */
    static final ImmutableSet<String> CONSTANT_FOLDING = ImmutableSet.of("expression_rewriter");

    /** A longer list of {@code IN} is looked up in a hash table, because 1,000 comparisons take about a microsecond per row. */
    private static final int MAX_COMPARED_VALUE_COUNT = 100;

    private static volatile @Nullable List<String> allNames;

    private Optimizers() {}

    /** Returns the optimizers with which the predicate of {@code query} selects rows. */
    static Set<String> selectForPredicate(ParsedQuery query) {
        return query.getMaxInListLength() > MAX_COMPARED_VALUE_COUNT ? Set.of("in_clause") : Set.of();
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
}
