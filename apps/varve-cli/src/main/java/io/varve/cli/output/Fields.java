package io.varve.cli.output;

import com.google.common.collect.Iterables;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The named values of a result or of one of its rows, in output order. */
public final class Fields {
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    private final Map<String, @Nullable Object> values = new LinkedHashMap<>();

    record Rows(Iterable<Fields> rows) {}

    record Grid(List<String> columns, Iterable<List<@Nullable Object>> rows) {}

    /** Numbers, booleans, lists and null keep their types in JSON. Any other value becomes a string. */
    public Fields add(String name, @Nullable Object value) {
        values.put(name, value);
        return this;
    }

    /** Adds a table. {@code items} is iterated during the output, so it need not fit in memory. */
    public <T> Fields addRows(String name, Iterable<T> items, Function<T, Fields> rowMapper) {
        return add(name, new Rows(Iterables.transform(items, rowMapper::apply)));
    }

    /** Like {@link #addRows}, for users' data: column names may repeat, and each row is an array in JSON. */
    public Fields addGrid(String name, List<String> columns, Iterable<List<@Nullable Object>> rows) {
        return add(name, new Grid(columns, rows));
    }

    /** For JSON only: adds a number that is known once the rows before it have been written. */
    public Fields addFinalCount(String name, LongSupplier count) {
        return add(name, count);
    }

    Map<String, @Nullable Object> getValues() {
        return values;
    }

    static String formatScalar(Object value) {
        if (value instanceof BigDecimal decimal) {
            return decimal.toPlainString();
        }
        if (value instanceof Enum<?> constant) {
            return constant.name().toLowerCase(Locale.ROOT);
        }
        return value instanceof Instant time ? TIME_FORMAT.format(time) : value.toString();
    }
}
