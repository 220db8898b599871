package io.varve.sql.internal.query;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.AbstractIterator;
import io.varve.client.Snapshot;
import io.varve.table.ColumnType;
import io.varve.table.TableChanges;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a user's query on one version, and streams its result. */
public final class QueryRunner {
    private static final ObjectMapper JSON = new ObjectMapper()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS.mappedFeature());
    private static final Pattern NATIVE_TYPE =
            Pattern.compile("BOOLEAN|U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL\\(\\d+,\\d+\\)");

    /** Receives a result. {@code rows} can be iterated once, during the call. */
    public interface ResultConsumer {
        void acceptResult(List<String> columns, Iterable<List<@Nullable Object>> rows) throws IOException;
    }

    private record ResultColumn(String name, String expression, boolean isJson) {}

    private QueryRunner() {}

    /** Values are numbers, booleans, strings or null. With {@code parsesNested}, nested ones are lists and maps. {@code scanListener} gets the fetched bytes after the last row. */
    public static void runQuery(
            SqlSession session,
            Snapshot snapshot,
            String sql,
            boolean parsesNested,
            ResultConsumer consumer,
            LongConsumer scanListener) {
        session.restrictAccess();
        SnapshotViews views = new SnapshotViews(session, snapshot, sql);
        streamResult(
                session, views.getQuery(), parsesNested, consumer, () -> scanListener.accept(views.getScannedBytes()));
    }

    /** Like {@link #runQuery}, for the rows of {@link ChangeView}. */
    public static void queryChanges(
            SqlSession session, TableChanges changes, boolean parsesNested, ResultConsumer consumer) {
        session.restrictAccess();
        streamResult(session, ChangeView.createView(session, changes), parsesNested, consumer, () -> {});
    }

    private static void streamResult(
            SqlSession session, String sql, boolean parsesNested, ResultConsumer consumer, Runnable endAction) {
        List<ResultColumn> columns = session.readMetadata(sql, metadata -> {
            List<ResultColumn> described = new ArrayList<>();
            for (int index = 1; index <= metadata.getColumnCount(); index++) {
                String type = metadata.getColumnTypeName(index);
                boolean isJson = parsesNested && SqlText.isNestedType(type);
                ValueSql value = new ValueSql("c" + index, new ColumnType(type));
                described.add(new ResultColumn(
                        metadata.getColumnLabel(index),
                        NATIVE_TYPE.matcher(type).matches() ? value.sql() : formatText(value, isJson),
                        isJson));
            }
            return described;
        });
        String selectList = columns.stream().map(ResultColumn::expression).collect(Collectors.joining(", "));
        String aliases = IntStream.rangeClosed(1, columns.size())
                .mapToObj(index -> "c" + index)
                .collect(Collectors.joining(", "));
        session.query(
                "SELECT %s FROM query(%s) AS result(%s)".formatted(selectList, SqlText.quoteString(sql), aliases),
                result -> {
                    // A second iterator would take a result that has failed for one that has ended.
                    Iterator<List<@Nullable Object>> rows = iterateRows(result, columns, endAction);
                    consumer.acceptResult(
                            columns.stream().map(ResultColumn::name).toList(), () -> rows);
                    return true;
                });
    }

    private static String formatText(ValueSql value, boolean isJson) {
        if (isJson) {
            return value.formatJson() + "::VARCHAR";
        }
        return value.type().containsType(part -> part.getKind() == ColumnType.Kind.UNION)
                ? value.sql() + "::VARCHAR"
                : value.formatText();
    }

    private static Iterator<List<@Nullable Object>> iterateRows(
            ResultSet result, List<ResultColumn> columns, Runnable endAction) {
        return new AbstractIterator<List<@Nullable Object>>() {
            @Override
            protected @Nullable List<@Nullable Object> computeNext() {
                try {
                    if (!result.next()) {
                        endAction.run();
                        return endOfData();
                    }
                    List<@Nullable Object> row = new ArrayList<>();
                    for (ResultColumn column : columns) {
                        Object value = result.getObject(row.size() + 1);
                        row.add(column.isJson() && value instanceof String text ? parseJson(text) : value);
                    }
                    return row;
                } catch (SQLException e) {
                    throw new SqlSession.FetchException(e);
                }
            }
        };
    }

    /** A value that lists and maps cannot hold, as with a repeated key or DuckDB's extensions of JSON, stays text. */
    private static @Nullable Object parseJson(String text) {
        try (JsonParser parser = new SignedZeroParser(JSON.createParser(text))) {
            return JSON.readValue(parser, Object.class);
        } catch (IOException e) {
            return text;
        }
    }

    /** Makes Jackson return a negative zero as a double, like a NaN, because a decimal has none. */
    private static final class SignedZeroParser extends JsonParserDelegate {
        SignedZeroParser(JsonParser parser) {
            super(parser);
        }

        @Override
        public boolean isNaN() throws IOException {
            return super.isNaN() || getText().equals("-0.0");
        }
    }
}
