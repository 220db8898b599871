package io.varve.cli.output;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Writes a result as one JSON object on one line. */
final class JsonWriter {
    private static final int MAX_PLAIN_SCALE = 38;

    private JsonWriter() {}

    static void writeResult(Fields result, Writer writer) throws IOException {
        JsonGenerator generator = new JsonFactory().createGenerator(writer);
        writeValue(result, generator);
        generator.writeRaw('\n');
        generator.flush();
    }

    private static void writeValue(@Nullable Object value, JsonGenerator generator) throws IOException {
        if (value instanceof BigDecimal decimal && decimal.scale() >= 0 && decimal.scale() <= MAX_PLAIN_SCALE) {
            generator.writeNumber(decimal.toPlainString());
        } else if (value == null || value instanceof Number || value instanceof Boolean) {
            generator.writeObject(value);
        } else if (value instanceof LongSupplier count) {
            generator.writeNumber(count.getAsLong());
        } else if (value instanceof Fields fields) {
            writeValue(fields.getValues(), generator);
        } else if (value instanceof Map<?, ?> entries) {
            generator.writeStartObject();
            for (var field : entries.entrySet()) {
                generator.writeFieldName(String.valueOf(field.getKey()));
                writeValue(field.getValue(), generator);
            }
            generator.writeEndObject();
        } else if (value instanceof Fields.Rows table) {
            writeArray(table.rows(), generator);
        } else if (value instanceof Fields.Grid grid) {
            writeArray(grid.rows(), generator);
        } else if (value instanceof List<?> elements) {
            writeArray(elements, generator);
        } else {
            // JSON allows unescaped DEL, C1 and bidirectional controls, which a terminal would interpret.
            char[] quoted = JsonStringEncoder.getInstance().quoteAsString(Fields.formatScalar(value));
            generator.writeRawValue('"' + TerminalText.escapeLine(new String(quoted)) + '"');
        }
    }

    private static void writeArray(Iterable<?> elements, JsonGenerator generator) throws IOException {
        generator.writeStartArray();
        for (Object element : elements) {
            writeValue(element, generator);
        }
        generator.writeEndArray();
    }
}
