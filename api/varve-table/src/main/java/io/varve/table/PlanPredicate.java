package io.varve.table;

import static io.varve.table.PlanExpressions.getArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.varve.protocol.runtime.WorkMeter;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Evaluates a predicate of a {@link DuckDbPlan} for single rows. Unlike a {@link ScanFilter}, it can prove that a row matches. It knows only
 * comparisons of a column with constants.
 */
sealed interface PlanPredicate {
    /** In this order, a conjunction has the least result of its terms, and a disjunction the greatest. A null counts as false. */
    enum Result {
        FALSE,
        UNKNOWN,
        TRUE
    }

    /** {@code input} is the operator to whose output {@code predicate} refers. */
    static PlanPredicate parsePredicate(JsonNode predicate, JsonNode input) {
        WorkMeter.recordWork(0);
        List<JsonNode> arguments = PlanExpressions.listArguments(predicate);
        JsonNode first = getArgument(arguments, 0);
        JsonNode second = getArgument(arguments, 1);
        String type = predicate.path("type").asText();
        if (arguments.size() < 2) {
            return new Unknown();
        }
        return switch (type) {
            case "CONJUNCTION_AND", "CONJUNCTION_OR" ->
                new Terms(
                        type.equals("CONJUNCTION_OR"),
                        arguments.stream()
                                .map(term -> parsePredicate(term, input))
                                .toList());
            case "COMPARE_EQUAL" -> parseComparison(first, second, input, Result.FALSE, Result.TRUE, Result.FALSE);
            case "COMPARE_NOTEQUAL" -> parseComparison(first, second, input, Result.TRUE, Result.FALSE, Result.TRUE);
            case "COMPARE_LESSTHAN" -> parseComparison(first, second, input, Result.TRUE, Result.FALSE, Result.FALSE);
            case "COMPARE_LESSTHANOREQUALTO" ->
                parseComparison(first, second, input, Result.TRUE, Result.TRUE, Result.FALSE);
            case "COMPARE_GREATERTHAN" ->
                parseComparison(first, second, input, Result.FALSE, Result.FALSE, Result.TRUE);
            case "COMPARE_GREATERTHANOREQUALTO" ->
                parseComparison(first, second, input, Result.FALSE, Result.TRUE, Result.TRUE);
            // The formats differ in how they tell whether a bound is inclusive.
            case "COMPARE_BETWEEN" ->
                new Terms(
                        false,
                        List.of(
                                parseComparison(first, second, input, Result.FALSE, Result.UNKNOWN, Result.TRUE),
                                parseComparison(
                                        first,
                                        getArgument(arguments, 2),
                                        input,
                                        Result.TRUE,
                                        Result.UNKNOWN,
                                        Result.FALSE)));
            case "COMPARE_IN" ->
                uniteEqualities(arguments.stream()
                        .skip(1)
                        .map(value -> parseComparison(first, value, input, Result.FALSE, Result.TRUE, Result.FALSE))
                        .toList());
            default -> new Unknown();
        };
    }

    /** {@code columns} returns the array of each of {@link #listColumns}. */
    Result testRow(Function<String, ArrowArray> columns, int row);

    /** Returns whether any row can be proven to match. */
    boolean canProveMatch();

    /** Names a column once for each comparison that {@link #testRow} makes. */
    Stream<String> listColumns();

    /** Returns the union of {@code terms}, each of which is {@link Unknown} or compares one column for equality. */
    private static PlanPredicate uniteEqualities(List<PlanPredicate> terms) {
        List<Comparison> comparisons = ImmutableList.copyOf(Iterables.filter(terms, Comparison.class));
        if (comparisons.isEmpty()
                || comparisons.stream()
                                .map(term -> term.bound().getClass())
                                .distinct()
                                .count()
                        > 1) {
            return new Terms(true, terms);
        }
        Membership membership = new Membership(
                comparisons.get(0).column(),
                ImmutableSortedSet.copyOf(PlanValues::compareValues, Lists.transform(comparisons, Comparison::bound)));
        return comparisons.size() == terms.size() ? membership : new Terms(true, List.of(membership, new Unknown()));
    }

    private static PlanPredicate parseComparison(
            JsonNode value, JsonNode constant, JsonNode input, Result ifLess, Result ifEqual, Result ifGreater) {
        Optional<String> column = PlanExpressions.findColumn(value, input);
        Object bound = PlanValues.parseConstant(constant, value);
        return column.isEmpty() || bound == null
                ? new Unknown()
                : new Comparison(column.get(), bound, List.of(ifLess, ifEqual, ifGreater));
    }

    record Unknown() implements PlanPredicate {
        @Override
        public Result testRow(Function<String, ArrowArray> columns, int row) {
            return Result.UNKNOWN;
        }

        @Override
        public boolean canProveMatch() {
            return false;
        }

        @Override
        public Stream<String> listColumns() {
            return Stream.of();
        }
    }

    /** It has the {@code results} for a value below, at and above {@code bound}. */
    record Comparison(String column, Object bound, List<Result> results) implements PlanPredicate {
        @Override
        public Result testRow(Function<String, ArrowArray> columns, int row) {
            ArrowArray array = columns.apply(column);
            if (array.isNull(row)) {
                return Result.FALSE;
            }
            WorkMeter.recordWork(0);
            Object value = PlanValues.readValue(array, row);
            return value == null || value.getClass() != bound.getClass()
                    ? Result.UNKNOWN
                    : results.get(1 + Integer.signum(PlanValues.compareValues(value, bound)));
        }

        @Override
        public boolean canProveMatch() {
            return true;
        }

        @Override
        public Stream<String> listColumns() {
            return Stream.of(column);
        }
    }

    /** All {@code values} have one class. */
    record Membership(String column, ImmutableSortedSet<Object> values) implements PlanPredicate {
        @Override
        public Result testRow(Function<String, ArrowArray> columns, int row) {
            ArrowArray array = columns.apply(column);
            if (array.isNull(row)) {
                return Result.FALSE;
            }
            WorkMeter.recordWork(0);
            Object value = PlanValues.readValue(array, row);
            if (value == null || value.getClass() != values.first().getClass()) {
                return Result.UNKNOWN;
            }
            return values.contains(value) ? Result.TRUE : Result.FALSE;
        }

        @Override
        public boolean canProveMatch() {
            return true;
        }

        @Override
        public Stream<String> listColumns() {
            return Stream.of(column);
        }
    }

    record Terms(boolean isUnion, List<PlanPredicate> terms) implements PlanPredicate {
        @Override
        public Result testRow(Function<String, ArrowArray> columns, int row) {
            Result result = isUnion ? Result.FALSE : Result.TRUE;
            for (PlanPredicate term : terms) {
                Result next = term.testRow(columns, row);
                result = isUnion ? Comparators.max(result, next) : Comparators.min(result, next);
            }
            return result;
        }

        @Override
        public boolean canProveMatch() {
            return isUnion
                    ? terms.stream().anyMatch(PlanPredicate::canProveMatch)
                    : terms.stream().allMatch(PlanPredicate::canProveMatch);
        }

        @Override
        public Stream<String> listColumns() {
            return terms.stream().flatMap(PlanPredicate::listColumns);
        }
    }
}
