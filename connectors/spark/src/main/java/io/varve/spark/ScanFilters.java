package io.varve.spark;

import com.google.common.collect.Lists;
import io.varve.table.ColumnRange;
import io.varve.table.ScanFilter;
import io.varve.table.TableSchema;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.Literal;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.NumericType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/**
 * Translates predicates on a table that Spark reads with {@code sparkSchema}. A result may select more rows. Literals keep Spark's
 * internal form, whose days and microseconds depend on neither a time zone nor a calendar.
 */
record ScanFilters(TableSchema tableSchema, StructType sparkSchema) {
    /** No string with a prefix exceeds that prefix with this suffix within the 32 bytes of a bound. */
    private static final String GREATEST_SUFFIX =
            Character.toString(Character.MAX_CODE_POINT).repeat(8);

    /** The keys of a join can be millions, which would take seconds to translate, and would hardly skip a block. */
    private static final int MAX_VALUE_COUNT = 10_000;

    boolean canSkipBlocks(Predicate predicate) {
        return !translateExpression(predicate).equals(ScanFilter.ALL_ROWS);
    }

    ScanFilter translatePredicates(List<Predicate> predicates) {
        return new ScanFilter.AllOf(Lists.transform(predicates, this::translateExpression));
    }

    private ScanFilter translateExpression(Expression expression) {
        if (!(expression instanceof Predicate predicate)) {
            return ScanFilter.ALL_ROWS;
        }
        List<Expression> operands = Arrays.asList(predicate.children());
        return switch (predicate.name()) {
            case "AND" -> new ScanFilter.AllOf(Lists.transform(operands, this::translateExpression));
            case "OR" -> new ScanFilter.AnyOf(Lists.transform(operands, this::translateExpression));
            case "IN" ->
                operands.size() > MAX_VALUE_COUNT
                        ? ScanFilter.ALL_ROWS
                        : new ScanFilter.AnyOf(Lists.transform(
                                operands.subList(1, operands.size()),
                                value -> translateComparison("=", operands.get(0), value)));
            case "=", "<=>", "<", "<=", ">", ">=", "STARTS_WITH" ->
                translateComparison(predicate.name(), operands.get(0), operands.get(1));
            default -> ScanFilter.ALL_ROWS;
        };
    }

    /** Spark has moved a column to the left of a literal. */
    private ScanFilter translateComparison(String operator, Expression left, Expression right) {
        if (!(left instanceof NamedReference reference
                && right instanceof Literal<?> literal
                && reference.fieldNames().length == 1)) {
            return ScanFilter.ALL_ROWS;
        }
        String name = reference.fieldNames()[0];
        // Another type can compare differently, as a string with a collation does.
        boolean hasColumnType = Arrays.stream(sparkSchema.fields())
                .anyMatch(field -> field.name().equals(name) && field.dataType().equals(literal.dataType()));
        Object value = hasColumnType ? convertLiteral(literal.value(), literal.dataType()) : null;
        if (value == null || tableSchema.findColumn(name).isEmpty()) {
            return ScanFilter.ALL_ROWS;
        }
        String column = tableSchema.getColumn(name).name();
        return switch (operator) {
            case "<", "<=" -> new ColumnRange(column, null, value);
            case ">", ">=" -> new ColumnRange(column, value, null);
            case "STARTS_WITH" -> new ColumnRange(column, value, value + GREATEST_SUFFIX);
            default -> new ColumnRange(column, value, value);
        };
    }

    /** Returns null if no bound is comparable with {@code value}. */
    private static @Nullable Object convertLiteral(@Nullable Object value, DataType type) {
        if (value instanceof UTF8String text) {
            String decoded = text.toString();
            return UTF8String.fromString(decoded).equals(text) ? decoded : null;
        }
        if (value instanceof Decimal decimal) {
            return decimal.toJavaBigDecimal();
        }
        if (value instanceof Integer days && type.equals(DataTypes.DateType)) {
            return LocalDate.ofEpochDay(days);
        }
        if (value instanceof Long micros
                && (type.equals(DataTypes.TimestampType) || type.equals(DataTypes.TimestampNTZType))) {
            return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
        }
        return value instanceof Number && type instanceof NumericType ? value : null;
    }
}
