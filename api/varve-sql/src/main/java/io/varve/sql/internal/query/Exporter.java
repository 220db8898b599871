package io.varve.sql.internal.query;

import com.google.common.collect.Iterables;
import io.varve.client.Snapshot;
import io.varve.sql.file.FileFormat;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.RowBlock;
import io.varve.table.TableChanges;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Writes all rows of a table or a query to a file, in order. */
public final class Exporter {
    private static final String RAW_LINES = "FORMAT csv, HEADER false, QUOTE '', ESCAPE ''";

    private Exporter() {}

    /** {@code listener} receives each block when it is first read. */
    public static void exportTable(
            SqlSession session,
            TableSnapshot table,
            FileFormat format,
            Path file,
            boolean keepsExactText,
            Consumer<RowBlock> listener) {
        session.restrictAccess(file);
        AtomicLong maxReadBlockId = new AtomicLong(-1);
        RowSource rows = RowSource.ofBlocks(Iterables.transform(table.scanBlocks(List.of()), block -> {
            long blockId = block.getInfo().getId();
            if (maxReadBlockId.getAndAccumulate(blockId, Math::max) < blockId) {
                listener.accept(block);
            }
            return block;
        }));
        if (format == FileFormat.ARROW) {
            ArrowExporter.exportRows(session, table.getSchema(), rows, file);
        } else {
            session.createView("source", table.getSchema(), rows);
            // A CSV field with a union is JSON text too.
            List<Column> jsonColumns = table.getSchema().columns().stream()
                    .filter(column -> format == FileFormat.CSV
                            ? column.type().containsType(part -> part.getKind() == ColumnType.Kind.UNION)
                            : !format.isBinary())
                    .toList();
            String relation = refuseAlteredJson("source", jsonColumns);
            exportRelation(session, relation, table.getSchema(), format, file, keepsExactText);
        }
    }

    /** Returns a relation that fails at a JSON value which an import of a JSON file would not restore. */
    private static String refuseAlteredJson(String relation, List<Column> columns) {
        String advice = "; export Parquet or Arrow, or use 'varve sql --format' to ";
        return refuseJsonValues(
                refuseJsonValues(
                        relation,
                        columns,
                        part -> part.sql() + "::VARCHAR = 'null'",
                        "the JSON value null, which a JSON file cannot distinguish from SQL's null" + advice
                                + "write both as null"),
                columns,
                part -> "regexp_matches(" + part.sql() + ", '^\\s|[\\r\\n]|\\s$')",
                "a JSON value with a line break or surrounding whitespace, which a JSON file cannot keep" + advice
                        + "write spaces instead");
    }

    /** DuckDB also accepts trailing commas, and spellings such as nan and inf, which would make the whole file invalid. */
    private static String formatIsNonStandard(ValueSql json) {
        return "regexp_matches(regexp_replace(" + json.sql()
                + ", '\"(\\\\.|[^\"\\\\])*\"|Infinity|(^|[^-])NaN', '0', 'g'), '(?i),\\s*[\\]}]|nan|inf')";
    }

    private static String refuseJsonValues(
            String relation, List<Column> columns, Function<ValueSql, String> isRefused, String description) {
        String checks = columns.stream()
                .filter(column -> column.type().containsType(ColumnType.JSON::equals))
                .map(column -> "WHEN %s THEN error(%s) "
                        .formatted(
                                ValueSql.ofColumn(column).formatAnyPart(ColumnType.JSON, isRefused),
                                SqlText.quoteString("column '" + column.name() + "' has " + description)))
                .collect(Collectors.joining());
        return checks.isEmpty() ? relation : "(FROM " + relation + " WHERE CASE " + checks + "ELSE true END)";
    }

    /** A repeated column name gets a numeric suffix. Returns the stored bytes that it fetched. */
    public static long exportQuery(
            SqlSession session, Snapshot snapshot, String sql, FileFormat format, Path file, boolean keepsExactText) {
        session.restrictAccess(file);
        SnapshotViews views = new SnapshotViews(session, snapshot, sql);
        exportResult(session, views.getQuery(), format, file, keepsExactText);
        return views.getScannedBytes();
    }

    /** Like {@link #exportQuery}, for the rows of {@link ChangeView}. */
    public static void exportChanges(
            SqlSession session, TableChanges changes, FileFormat format, Path file, boolean keepsExactText) {
        session.restrictAccess(file);
        exportResult(session, ChangeView.createView(session, changes), format, file, keepsExactText);
    }

    private static void exportResult(
            SqlSession session, String sql, FileFormat format, Path file, boolean keepsExactText) {
        String query = "FROM query(" + SqlText.quoteString(sql) + ")";
        List<Column> columns = new ArrayList<>();
        List<String> values = new ArrayList<>();
        for (Column column : session.describeQuery(query)) {
            ColumnType type = format.isBinary() ? selectFileType(column.type()) : column.type();
            String name = SqlText.quoteName(column.name());
            columns.add(new Column(column.name(), type));
            values.add(type.equals(column.type()) ? name : name + "::" + type.toSql() + " AS " + name);
        }
        exportRelation(
                session,
                "(SELECT " + String.join(", ", values) + " " + query + ")",
                new TableSchema(columns),
                format,
                file,
                keepsExactText);
    }

    /** The sum of integers is a HUGEINT, whose 256-bit Arrow decimal few programs read. A longer value fails the cast. */
    private static ColumnType selectFileType(ColumnType type) {
        return type.getKind() == ColumnType.Kind.UNSUPPORTED
                ? ColumnType.VARCHAR
                : ValueSql.replaceNullType(type)
                        .mapTypes(part -> ValueSql.isHugeInteger(part) ? ColumnType.ofDecimal(38, 0) : part);
    }

    private static void exportRelation(
            SqlSession session,
            String relation,
            TableSchema schema,
            FileFormat format,
            Path file,
            boolean keepsExactText) {
        List<Column> columns = schema.columns();
        String jsonRelation = refuseJsonValues(
                relation,
                columns,
                Exporter::formatIsNonStandard,
                "a JSON value with a trailing comma, nan or inf, which a JSON file cannot have; export CSV, Parquet or Arrow");
        switch (format) {
            case CSV -> CsvExporter.exportRows(session, relation, columns, file, keepsExactText);
            case JSON ->
                copyRows(
                        session,
                        formatJsonObject(columns),
                        jsonRelation,
                        file,
                        RAW_LINES + ", PREFIX '[\n', NEW_LINE ',\n', SUFFIX '\n]\n'");
            case JSONL -> copyRows(session, formatJsonObject(columns), jsonRelation, file, RAW_LINES);
            case PARQUET ->
                copyRows(
                        session,
                        columns.stream().map(ParquetTypes::formatColumn).collect(Collectors.joining(", ")),
                        relation,
                        file,
                        "FORMAT parquet, KV_METADATA " + ParquetTypes.formatMetadata(columns));
            case ARROW -> ArrowExporter.exportRelation(session, relation, schema, file);
        }
    }

    private static String formatJsonObject(List<Column> columns) {
        return columns.stream()
                .map(column -> ValueSql.formatJsonEntry(SqlText.quoteString(column.name()), ValueSql.ofColumn(column)))
                .collect(Collectors.joining(", ',', ", "concat('{', ", ", '}')"));
    }

    private static void copyRows(SqlSession session, String selectList, String relation, Path file, String options) {
        session.execute("COPY (SELECT %s FROM %s) TO %s (%s, USE_TMP_FILE false)"
                .formatted(selectList, relation, SqlText.quoteString(file), options));
    }
}
