package io.varve.cli.importer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.SerializedString;
import com.google.common.collect.Iterables;
import io.varve.cli.sql.SqlText;
import io.varve.table.TableException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A JSON or JSON Lines file. DuckDB reads a temporary copy in which every value is a string. */
final class JsonFile implements SourceFile {
    private static final int MAX_KEY_COUNT = 1000;

    private final Path path;
    private final Path copyPath;
    private final Map<String, KeyState> keys = new LinkedHashMap<>();

    /** The copy has a key's strings under {@code stringField}, and its other values under {@code jsonField}. */
    private static final class KeyState {
        final SerializedString stringField;
        final SerializedString jsonField;
        final Set<JsonToken> tokens = EnumSet.noneOf(JsonToken.class);
        long lastRow = -1;

        KeyState(int index) {
            stringField = new SerializedString("s" + index);
            jsonField = new SerializedString("j" + index);
        }

        SourceColumn toColumn(String name) {
            boolean isString = tokens.equals(Set.of(JsonToken.VALUE_STRING));
            boolean isUniform = isString
                    || tokens.stream().allMatch(JsonToken::isNumeric)
                    || tokens.stream().allMatch(JsonToken::isBoolean);
            return new SourceColumn(
                    name,
                    "coalesce(%s, %s)".formatted(stringField, jsonField),
                    null,
                    "coalesce(to_json(%s), %s::JSON)".formatted(stringField, jsonField),
                    false,
                    isString ? ~ValueKind.TEMPORAL : 0,
                    isUniform ? 0 : ValueKind.JSON);
        }
    }

    JsonFile(Path path, Path copyPath) throws IOException {
        this.path = path;
        this.copyPath = copyPath;
        try (JsonRecordReader reader = new JsonRecordReader(path);
                JsonGenerator copy = JsonRecordReader.FACTORY.createGenerator(
                        new BufferedOutputStream(Files.newOutputStream(copyPath), 1 << 18))) {
            copy.setRootValueSeparator(new SerializedString("\n"));
            try {
                for (long row = 0; reader.readRecordStart(); row++) {
                    copyRecord(reader, row, copy);
                }
            } catch (JsonProcessingException e) {
                throw new TableException("line " + reader.getLine() + ": " + e.getOriginalMessage(), e);
            }
        }
    }

    @Override
    public List<SourceColumn> getColumns() {
        List<SourceColumn> columns = new ArrayList<>();
        keys.forEach((key, state) -> columns.add(state.toColumn(key.isEmpty() ? "column" + columns.size() : key)));
        return columns;
    }

    @Override
    public String openRelation() {
        String fields = IntStream.range(0, Math.max(1, keys.size()))
                .mapToObj(index -> "s%s: 'VARCHAR', j%s: 'VARCHAR'".formatted(index, index))
                .collect(Collectors.joining(", "));
        return "read_json(%s, format = 'newline_delimited', records = true, hive_partitioning = false, columns = {%s})"
                .formatted(SqlText.quoteInputPath(copyPath), fields);
    }

    @Override
    public OptionalLong findLine(int columnIndex, String value) throws IOException {
        String expectedKey = Iterables.get(keys.keySet(), columnIndex);
        try (JsonRecordReader reader = new JsonRecordReader(path)) {
            while (reader.readRecordStart()) {
                for (String key = reader.readKey(); key != null; key = reader.readKey()) {
                    if (reader.readValue().equals(value) && key.equals(expectedKey)) {
                        return OptionalLong.of(reader.getLine());
                    }
                }
            }
        }
        return OptionalLong.empty();
    }

    private void copyRecord(JsonRecordReader reader, long row, JsonGenerator copy) throws IOException {
        copy.writeStartObject();
        for (String key = reader.readKey(); key != null; key = reader.readKey()) {
            KeyState state = keys.get(key);
            if (state == null) {
                state = new KeyState(keys.size());
                keys.put(key, state);
                if (keys.size() > MAX_KEY_COUNT) {
                    throw new TableException("line %s: the key '%s' exceeds the limit of %s distinct keys"
                            .formatted(reader.getLine(), key, MAX_KEY_COUNT));
                }
            }
            if (state.lastRow == row) {
                throw new TableException(
                        "line %s: the key '%s' occurs twice in one object".formatted(reader.getLine(), key));
            }
            state.lastRow = row;
            JsonToken token = reader.getValueToken();
            if (token != JsonToken.VALUE_NULL) {
                state.tokens.add(token);
                copy.writeFieldName(token == JsonToken.VALUE_STRING ? state.stringField : state.jsonField);
                copy.writeString(reader.readValue());
            }
        }
        copy.writeEndObject();
    }
}
