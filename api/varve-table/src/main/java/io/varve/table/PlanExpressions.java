package io.varve.table;

import static io.varve.table.DuckDbPlan.hasType;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.table.PlanValues.Domain;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates the predicates of a {@link DuckDbPlan} to ranges of columns. A comparison with a constant gives a range of an
 * expression, and each monotonic function or cast within that expression turns it into a range of its argument, which may be too
 * wide but never too narrow. So {@code ts::DATE = '2026-11-15'} becomes the range of that day and one second on each side.
 *
 * <p>Each method takes an expression, and the operator whose output columns it refers to.
 */
final class PlanExpressions {
    private static final long DAY_SECONDS = 86_400;
    private static final Map<String, Long> UNIT_SECONDS = Map.of(
            "second",
            1L,
            "minute",
            60L,
            "hour",
            3600L,
            "day",
            DAY_SECONDS,
            "week",
            7 * DAY_SECONDS,
            "month",
            31 * DAY_SECONDS,
            "quarter",
            92 * DAY_SECONDS,
            "year",
            366 * DAY_SECONDS);

    /** After any prefix, this gives the greatest key that a string with that prefix can have. */
    private static final String MAX_SUFFIX =
            Character.toString(Character.MAX_CODE_POINT).repeat(SortKeys.MAX_KEY_BYTES / 4);

    /** Several times the rounding error of a FLOAT. */
    private static final BigDecimal RELATIVE_ERROR = new BigDecimal("1e-6");

    private static final BigDecimal MIN_NORMAL_FLOAT = new BigDecimal("2e-38");

    private static final BigDecimal COMMON_ERA_START_SECONDS =
            BigDecimal.valueOf(LocalDate.of(1, 1, 1).toEpochDay() * DAY_SECONDS);

    private PlanExpressions() {}

    /** An expression, and the operator whose output it refers to. For a column of the stub, that is its name and no operator. */
    private record Operand(JsonNode expression, JsonNode input) {
        boolean isColumn() {
            return expression.isTextual();
        }
    }

    static ScanFilter translatePredicate(JsonNode predicate, JsonNode input) {
        WorkMeter.recordWork(0);
        List<JsonNode> arguments = listArguments(predicate);
        JsonNode first = getArgument(arguments, 0);
        JsonNode second = getArgument(arguments, 1);
        JsonNode none = MissingNode.getInstance();
        return switch (predicate.path("type").asText()) {
            case "CONJUNCTION_AND" ->
                intersectFilters(arguments.stream()
                        .map(term -> translatePredicate(term, input))
                        .toList());
            case "CONJUNCTION_OR" ->
                uniteFilters(arguments.stream()
                        .map(term -> translatePredicate(term, input))
                        .toList());
            case "COMPARE_EQUAL", "COMPARE_NOT_DISTINCT_FROM" ->
                intersectFilters(List.of(
                        translateBetween(first, second, second, input), translateBetween(second, first, first, input)));
            case "COMPARE_LESSTHAN", "COMPARE_LESSTHANOREQUALTO" ->
                intersectFilters(List.of(
                        translateBetween(first, none, second, input), translateBetween(second, first, none, input)));
            case "COMPARE_GREATERTHAN", "COMPARE_GREATERTHANOREQUALTO" ->
                intersectFilters(List.of(
                        translateBetween(first, second, none, input), translateBetween(second, none, first, input)));
            case "COMPARE_BETWEEN" -> translateBetween(first, second, getArgument(arguments, 2), input);
            case "COMPARE_IN" ->
                uniteFilters(arguments.stream()
                        .skip(1)
                        .filter(value -> !value.at("/value/is_null").asBoolean())
                        .map(value -> translateBetween(first, value, value, input))
                        .toList());
            case "BOUND_FUNCTION" ->
                PlanValues.parseConstant(second, first) instanceof String pattern
                        ? findPrefix(getFunctionName(predicate), pattern)
                                .map(prefix -> restrictValues(first, input, prefix, prefix + MAX_SUFFIX))
                                .orElse(ScanFilter.ALL_ROWS)
                        : ScanFilter.ALL_ROWS;
            default -> ScanFilter.ALL_ROWS;
        };
    }

    /** Returns the prefix of every string for which {@code function} with the second argument {@code pattern} is true. */
    private static Optional<String> findPrefix(String function, String pattern) {
        return switch (function) {
            case "prefix", "starts_with", "^@" -> Optional.of(pattern);
            // LIKE without an ESCAPE clause.
            case "~~" -> Optional.of(pattern.split("[%_]", 2)[0]).filter(prefix -> !prefix.isEmpty());
            default -> Optional.empty();
        };
    }

    /** Returns the column whose unchanged values {@code expression} has. */
    static Optional<String> findColumn(JsonNode expression, JsonNode input) {
        Operand operand = resolveReferences(expression, input);
        return operand.isColumn() && PlanValues.getDomain(expression) != Domain.OTHER
                ? Optional.of(operand.expression().asText())
                : Optional.empty();
    }

    /** Like {@link #findColumn}, but {@code expression} may be a cast that changes no number. */
    static Optional<String> findCastColumn(JsonNode expression, JsonNode input) {
        JsonNode source = getArgument(listArguments(expression), 0);
        boolean isExactCast = hasType(expression, "OPERATOR_CAST")
                && PlanValues.getDomain(expression) == Domain.NUMBER
                && PlanValues.getDomain(source) == Domain.NUMBER
                && PlanValues.isExactCast(source, expression);
        return findColumn(isExactCast ? source : expression, input);
    }

    static String getFunctionName(JsonNode function) {
        JsonNode path = function.at("/qname/path");
        return (path.isEmpty() ? function.path("name") : path.path(path.size() - 1)).asText();
    }

    static ScanFilter intersectFilters(List<ScanFilter> filters) {
        List<ScanFilter> terms = filters.stream()
                .<ScanFilter>flatMap(
                        term -> term instanceof ScanFilter.AllOf all ? all.filters().stream() : Stream.of(term))
                .toList();
        return terms.size() == 1 ? terms.get(0) : new ScanFilter.AllOf(terms);
    }

    /** No term selects all rows, because a plan of an unknown format may list its terms elsewhere. */
    static ScanFilter uniteFilters(List<ScanFilter> filters) {
        if (filters.isEmpty() || filters.contains(ScanFilter.ALL_ROWS)) {
            return ScanFilter.ALL_ROWS;
        }
        List<ScanFilter> terms = filters.stream()
                .<ScanFilter>flatMap(
                        term -> term instanceof ScanFilter.AnyOf any ? any.filters().stream() : Stream.of(term))
                .toList();
        return terms.size() == 1 ? terms.get(0) : new ScanFilter.AnyOf(terms);
    }

    /** A bound that is missing, null or no constant is open. */
    private static ScanFilter translateBetween(JsonNode expression, JsonNode lower, JsonNode upper, JsonNode input) {
        return restrictValues(
                expression,
                input,
                PlanValues.parseConstant(lower, expression),
                PlanValues.parseConstant(upper, expression));
    }

    /** Selects the rows for which {@code expression} is within the inclusive bounds, which are {@link PlanValues}. */
    static ScanFilter restrictValues(
            JsonNode expression, JsonNode input, @Nullable Object lower, @Nullable Object upper) {
        WorkMeter.recordWork(0);
        Domain domain = PlanValues.getDomain(expression);
        if ((lower == null && upper == null) || domain == Domain.OTHER) {
            return ScanFilter.ALL_ROWS;
        }
        Operand operand = resolveReferences(expression, input);
        if (operand.isColumn()) {
            return new ColumnRange(
                    operand.expression().asText(),
                    PlanValues.toBound(lower, domain),
                    PlanValues.toBound(upper, domain));
        }
        return domain == Domain.TEXT
                ? ScanFilter.ALL_ROWS
                : restrictArgument(operand.expression(), operand.input(), (BigDecimal) lower, (BigDecimal) upper);
    }

    private static ScanFilter restrictArgument(
            JsonNode function, JsonNode input, @Nullable BigDecimal lower, @Nullable BigDecimal upper) {
        List<JsonNode> arguments = listArguments(function);
        JsonNode first = getArgument(arguments, 0);
        JsonNode second = getArgument(arguments, 1);
        Domain domain = PlanValues.getDomain(function);
        if (hasType(function, "OPERATOR_CAST") && PlanValues.getDomain(first) == domain) {
            if (domain == Domain.TIME) {
                // A cast to a coarser unit may round either way.
                long unit = PlanValues.getTypeName(function).equals("DATE") ? DAY_SECONDS : 0;
                return restrictValues(first, input, addSeconds(lower, -1), addSeconds(upper, unit + 1));
            }
            return PlanValues.isExactCast(first, function)
                    ? restrictValues(first, input, lower, upper)
                    : restrictValues(first, input, addError(lower, function, -1), addError(upper, function, 1));
        }
        if (!hasType(function, "BOUND_FUNCTION")) {
            return ScanFilter.ALL_ROWS;
        }
        String name = getFunctionName(function);
        if (name.equals("year") && arguments.size() == 1 && PlanValues.getDomain(first) == Domain.TIME) {
            return restrictYears(first, input, lower, upper);
        }
        if (List.of("date_part", "datepart").contains(name)
                && first.at("/value/value").asText().equalsIgnoreCase("year")
                && PlanValues.getDomain(second) == Domain.TIME) {
            return restrictYears(second, input, lower, upper);
        }
        if (domain != Domain.TIME || arguments.size() != 2) {
            return ScanFilter.ALL_ROWS;
        }
        if (name.equals("date_trunc") && PlanValues.getDomain(second) == Domain.TIME) {
            Long unit = UNIT_SECONDS.get(first.at("/value/value").asText());
            return unit == null
                    ? ScanFilter.ALL_ROWS
                    : restrictValues(second, input, addSeconds(lower, -1), addSeconds(upper, unit + 1));
        }
        JsonNode interval = second.at("/value/value");
        if ((name.equals("+") || name.equals("-"))
                && PlanValues.getDomain(first) == Domain.TIME
                && second.at("/value/type/id").asText().equals("INTERVAL")
                && Stream.of("months", "days", "micros").allMatch(interval::has)) {
            long sign = name.equals("+") ? 1 : -1;
            long months = interval.path("months").asInt();
            long seconds = sign
                    * ((30 * months + interval.path("days").asInt()) * DAY_SECONDS
                            + interval.path("micros").asLong() / 1_000_000);
            // A month has 28 to 31 days.
            long error = 2 * Math.abs(months) * DAY_SECONDS + 2;
            return restrictValues(
                    first, input, addSeconds(lower, -seconds - error), addSeconds(upper, -seconds + error));
        }
        return ScanFilter.ALL_ROWS;
    }

    private static ScanFilter restrictYears(
            JsonNode time, JsonNode input, @Nullable BigDecimal lower, @Nullable BigDecimal upper) {
        ScanFilter years = restrictValues(time, input, findYearStart(lower, 0), findYearStart(upper, 1));
        // With a time zone, the year counts within its era, so that of 44 BC is 44.
        return PlanValues.getTypeName(time).matches("TIMESTAMP WITH TIME ZONE|TIMESTAMPTZ.*")
                ? uniteFilters(List.of(years, restrictValues(time, input, null, COMMON_ERA_START_SECONDS)))
                : years;
    }

    /** Replaces a reference by the expression or the column of the stub that it denotes, or by a missing node. */
    private static Operand resolveReferences(JsonNode expression, JsonNode input) {
        if (!hasType(expression, "BOUND_REF")) {
            return new Operand(expression.isObject() ? expression : MissingNode.getInstance(), input);
        }
        int index = expression.path("index").asInt(-1);
        JsonNode operator = input;
        // Filters and the stub's limit pass columns on.
        while (hasType(operator, "LOGICAL_FILTER") || hasType(operator, "LOGICAL_LIMIT")) {
            index = mapIndex(operator.path("projection_map"), index);
            operator = operator.at("/children/0");
        }
        if (hasType(operator, "LOGICAL_PROJECTION")) {
            JsonNode source = operator.path("expressions").path(index);
            return resolveReferences(
                    PlanValues.getType(source).equals(PlanValues.getType(expression))
                            ? source
                            : MissingNode.getInstance(),
                    operator.at("/children/0"));
        }
        JsonNode column = operator.path("column_indexes").path(mapIndex(operator.path("projection_ids"), index));
        int columnIndex = column.path("index").asInt(-1);
        boolean isColumn = columnIndex > 0
                && column.path("index_type").asText().equals("FULL_READ")
                && operator.path("returned_types").path(columnIndex).equals(PlanValues.getType(expression));
        return new Operand(isColumn ? operator.path("names").path(columnIndex) : MissingNode.getInstance(), operator);
    }

    private static int mapIndex(JsonNode indexes, int index) {
        return indexes.isEmpty() ? index : indexes.path(index).asInt(-1);
    }

    /** DuckDB 1.5 names the arguments of comparisons and casts, and 2.0 lists them like those of any function. */
    static List<JsonNode> listArguments(JsonNode expression) {
        List<JsonNode> arguments = new ArrayList<>();
        expression.path("children").forEach(arguments::add);
        Stream.of("child", "left", "right", "input", "lower", "upper")
                .filter(expression::has)
                .forEach(name -> arguments.add(expression.get(name)));
        return arguments;
    }

    static JsonNode getArgument(List<JsonNode> arguments, int index) {
        return index < arguments.size() ? arguments.get(index) : MissingNode.getInstance();
    }

    private static @Nullable BigDecimal addSeconds(@Nullable BigDecimal bound, long seconds) {
        return bound == null ? null : bound.add(BigDecimal.valueOf(seconds));
    }

    /** Moves {@code bound} in the direction of {@code sign} by more than {@code cast} can round. */
    private static @Nullable BigDecimal addError(@Nullable BigDecimal bound, JsonNode cast, int sign) {
        BigDecimal step = PlanValues.isFloatingPoint(cast) ? MIN_NORMAL_FLOAT : BigDecimal.ONE;
        return bound == null
                ? null
                : bound.add(bound.abs().multiply(RELATIVE_ERROR).add(step).multiply(BigDecimal.valueOf(sign)));
    }

    private static @Nullable BigDecimal findYearStart(@Nullable BigDecimal year, int addedYears) {
        if (year == null || year.compareTo(BigDecimal.TEN) < 0 || year.compareTo(BigDecimal.valueOf(9999)) > 0) {
            return null;
        }
        int number = year.setScale(0, RoundingMode.FLOOR).intValue() + addedYears;
        return BigDecimal.valueOf(LocalDate.of(number, 1, 1).toEpochDay() * DAY_SECONDS + 2L * addedYears - 1);
    }
}
