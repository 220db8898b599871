package io.varve.sql.internal.importer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.SerializedString;
import io.varve.table.TableException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** A temporary copy of consecutive JSON objects in which every value is a string, so that DuckDB rounds no number. */
final class JsonChunk {
    private static final int MAX_KEY_COUNT = 1000;

    final Path copyPath;
    /** The keys in order of first occurrence. */
    final Map<String, KeyState> keys = new LinkedHashMap<>();

    long rowCount;

    /** The number of keys in all objects, including those whose value is null. */
    long fieldCount;

    private final Map<String, Integer> keyIndexes;

    /** The copy has a key's strings under {@code stringField}, and its other values under {@code jsonField}. */
    static final class KeyState {
        final SerializedString stringField;
        final SerializedString jsonField;
        final Set<JsonToken> tokens = EnumSet.noneOf(JsonToken.class);
        private long lastRow = -1;

        KeyState(int index) {
            stringField = new SerializedString("s" + index);
            jsonField = new SerializedString("j" + index);
        }
    }

    /** Copies and closes {@code input}. The chunks of a file share {@code keyIndexes}, and lock it. */
    JsonChunk(InputStream input, Path copyPath, Map<String, Integer> keyIndexes) throws IOException {
        this.copyPath = copyPath;
        this.keyIndexes = keyIndexes;
        try (JsonRecordReader reader = new JsonRecordReader(input);
                JsonGenerator copy = JsonRecordReader.FACTORY.createGenerator(
                        new BufferedOutputStream(Files.newOutputStream(copyPath), 1 << 18))) {
            copy.setRootValueSeparator(new SerializedString("\n"));
            try {
                for (; reader.readRecordStart(); rowCount++) {
                    copyRecord(reader, copy);
                }
            } catch (JsonProcessingException e) {
                throw new TableException("line " + reader.getLine() + ": " + e.getOriginalMessage(), e);
            }
        }
    }

    private void copyRecord(JsonRecordReader reader, JsonGenerator copy) throws IOException {
        copy.writeStartObject();
        for (String key = reader.readKey(); key != null; key = reader.readKey()) {
            KeyState state = keys.get(key);
            if (state == null) {
                state = addKey(key, reader.getLine());
            }
            if (state.lastRow == rowCount) {
                throw new TableException(
                        "line %s: the key '%s' occurs twice in one object".formatted(reader.getLine(), key));
            }
            state.lastRow = rowCount;
            fieldCount++;
            JsonToken token = reader.getValueToken();
            if (token != JsonToken.VALUE_NULL) {
                state.tokens.add(token);
                copy.writeFieldName(token == JsonToken.VALUE_STRING ? state.stringField : state.jsonField);
                reader.copyValueAsString(copy);
                String escapedText = token == JsonToken.VALUE_STRING ? reader.findEscapedText() : null;
                if (escapedText != null) {
                    // A column of the type JSON keeps this text.
                    copy.writeFieldName(state.jsonField);
                    copy.writeString(escapedText);
                }
            }
        }
        copy.writeEndObject();
    }

    private KeyState addKey(String key, long line) {
        int index;
        synchronized (keyIndexes) {
            index = keyIndexes.computeIfAbsent(key, absent -> keyIndexes.size());
        }
        if (index >= MAX_KEY_COUNT) {
            throw new TableException(
                    "line %s: the key '%s' exceeds the limit of %s distinct keys".formatted(line, key, MAX_KEY_COUNT));
        }
        KeyState state = new KeyState(index);
        keys.put(key, state);
        return state;
    }
}
