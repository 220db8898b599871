package io.varve.sql.internal.importer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.varve.sql.internal.query.SqlSession;
import io.varve.sql.internal.query.SqlText;
import io.varve.sql.internal.query.ValueSql;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A file with a last column for its named pandas {@code RangeIndex}, of which pandas writes only the start, stop and step. */
record RangeIndexFile(SourceFile file, SourceColumn indexColumn, String indexValue) implements SourceFile {
    /** Like pandas, it ignores a range whose length differs from the row count, as in a slice of the frame's table. */
    static SourceFile addIndex(SqlSession session, SourceFile file) {
        JsonNode range = file.readPandasMetadata()
                .flatMap(RangeIndexFile::findNamedRange)
                .orElse(null);
        if (range == null) {
            return file;
        }
        long start = range.path("start").asLong();
        long step = range.path("step").asLong();
        String length = "(%s::HUGEINT - (%s) + %3$s - sign(%3$s)) // %3$s"
                .formatted(range.path("stop").asLong(), start, step);
        if (!session.hasRow(
                "(SELECT count(*) AS row_count FROM " + file.openRelation() + ")", "row_count = " + length)) {
            return file;
        }
        String name = range.path("name").asText();
        String value = "(%s + %s::HUGEINT * (row_number() OVER () - 1))::BIGINT".formatted(start, step);
        for (SourceColumn column : file.getColumns()) {
            if (Column.NAME_ORDER.compare(column.name(), name) == 0) {
                String comparisons = "(SELECT %s IS DISTINCT FROM %s::VARCHAR AS differs FROM %s)"
                        .formatted(column.formatText(), value, file.openRelation());
                if (session.hasRow(comparisons, "differs")) {
                    throw new TableException(
                            "the pandas index and the column '%s' have one name and different values; write the file with index=False"
                                    .formatted(name));
                }
                return file;
            }
        }
        return new RangeIndexFile(
                file, SourceColumn.ofTyped(name, ValueSql.ofColumn(new Column(name, ColumnType.BIGINT))), value);
    }

    private static Optional<JsonNode> findNamedRange(String metadata) {
        try {
            return Optional.of(new ObjectMapper()
                            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS.mappedFeature())
                            .readTree(metadata)
                            .at("/index_columns/0"))
                    .filter(index -> index.path("kind").asText().equals("range")
                            && index.hasNonNull("name")
                            && !index.path("name").asText().isEmpty());
        } catch (JsonProcessingException e) {
            // Another program has used the key.
            return Optional.empty();
        }
    }

    @Override
    public List<SourceColumn> getColumns() {
        return Stream.concat(file.getColumns().stream(), Stream.of(indexColumn)).toList();
    }

    @Override
    public Optional<ColumnType> getDeclaredType(SourceColumn column) {
        return column.equals(indexColumn) ? Optional.of(ColumnType.BIGINT) : file.getDeclaredType(column);
    }

    @Override
    public boolean hasExportedType(SourceColumn column) {
        return !column.equals(indexColumn) && file.hasExportedType(column);
    }

    @Override
    public String openRelation() {
        return "(SELECT *, %s AS %s FROM %s)"
                .formatted(indexValue, SqlText.quoteName(indexColumn.name()), file.openRelation());
    }

    @Override
    public void resolveTypes(TableSchema target) {
        file.resolveTypes(target);
    }

    @Override
    public SourceColumn readAsNumbers(SourceColumn column) throws IOException {
        return column.equals(indexColumn) ? column : file.readAsNumbers(column);
    }

    @Override
    public void checkValues() throws IOException {
        file.checkValues();
    }

    @Override
    public Optional<TableException> findColumnError() {
        return file.findColumnError();
    }
}
