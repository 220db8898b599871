package io.varve.sql.internal.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import io.varve.table.ColumnRange;
import io.varve.table.DuckDbPlan;
import io.varve.table.ScanFilter;
import io.varve.table.TableSnapshot;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Has DuckDB plan a query against stubs of its views, as {@link DuckDbPlan} needs it. */
final class FilterFinder {
    private static final Comparator<Object> BOUND_ORDER = FilterFinder::compareBounds;

    private FilterFinder() {}

    /**
     * Returns the rows that {@code sql} needs of each of {@code views}, at the time of the session's transaction. The results may read
     * the keys of a join from {@code tables}, by view name. It plans with {@code optimizers}, and the caller must then enable its own.
     */
    static Map<String, ScanFilter> findFilters(
            SqlSession session,
            String sql,
            Collection<String> views,
            Map<String, TableSnapshot> tables,
            Set<String> optimizers) {
        Map<String, String> stubNames = new HashMap<>();
        StringBuilder setup = new StringBuilder();
        StringBuilder cleanup = new StringBuilder();
        for (String view : views) {
            String stubName = "stub-" + UUID.randomUUID();
            stubNames.put(view, stubName);
            String stub = SqlText.quoteName(stubName);
            String name = SqlText.quoteName(view);
            // A temporary view hides the real one.
            setup.append("CREATE TEMP TABLE %s AS SELECT true AS %1$s, * FROM %s LIMIT 0;".formatted(stub, name))
                    .append("CREATE TEMP VIEW %s AS SELECT * EXCLUDE (%s) FROM %2$s LIMIT %s;"
                            .formatted(name, stub, DuckDbPlan.STUB_LIMIT));
            cleanup.append("DROP VIEW temp.main.%s; DROP TABLE temp.main.%s;".formatted(name, stub));
        }
        session.execute(setup.toString());
        DuckDbPlan plan = PlanSerializer.planQuery(session, sql, optimizers);
        session.execute(cleanup.toString());
        Map<String, Supplier<TableSnapshot>> tablesByStubName = new HashMap<>();
        tables.forEach((view, table) -> tablesByStubName.put(stubNames.get(view), () -> table));
        return Map.copyOf(Maps.transformValues(stubNames, stubName -> plan.findFilter(stubName, tablesByStubName)));
    }

    /** Returns ranges that each contain all rows of {@code filter}, which {@link #findFilters} returned. */
    static List<ColumnRange> listRanges(ScanFilter filter) {
        List<ColumnRange> ranges = new ArrayList<>();
        if (filter instanceof ColumnRange range) {
            ranges.add(range);
        } else if (filter instanceof ScanFilter.AllOf all) {
            all.filters().forEach(term -> ranges.addAll(listRanges(term)));
        } else if (filter instanceof ScanFilter.AnyOf any) {
            List<List<ColumnRange>> terms =
                    any.filters().stream().map(FilterFinder::listRanges).toList();
            terms.stream()
                    .limit(1)
                    .flatMap(List::stream)
                    .map(ColumnRange::column)
                    .distinct()
                    .forEach(column -> ranges.add(new ColumnRange(
                            column,
                            findOuterBound(terms, column, ColumnRange::lowerBound, BOUND_ORDER),
                            findOuterBound(terms, column, ColumnRange::upperBound, BOUND_ORDER.reversed()))));
        }
        return ranges;
    }

    /** Returns the first in {@code order} of one bound from each of {@code terms}, or null if a term has none for {@code column}. */
    private static @Nullable Object findOuterBound(
            List<List<ColumnRange>> terms,
            String column,
            Function<ColumnRange, @Nullable Object> getBound,
            Comparator<Object> order) {
        Object outer = null;
        for (List<ColumnRange> term : terms) {
            Object bound = term.stream()
                    .filter(range -> range.column().equals(column))
                    .flatMap(range -> Stream.ofNullable(getBound.apply(range)))
                    .max(order)
                    .orElse(null);
            if (bound == null) {
                return null;
            }
            outer = outer == null || order.compare(bound, outer) < 0 ? bound : outer;
        }
        return outer;
    }

    private static int compareBounds(Object first, Object second) {
        if (first instanceof String text) {
            return Arrays.compareUnsigned(text.getBytes(UTF_8), ((String) second).getBytes(UTF_8));
        }
        if (first instanceof UUID) {
            // Its own order is that of signed halves.
            return first.toString().compareTo(second.toString());
        }
        return first instanceof Instant time
                ? time.compareTo((Instant) second)
                : ((BigDecimal) first).compareTo((BigDecimal) second);
    }
}
