package io.varve.sql.internal.importer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import org.jspecify.annotations.Nullable;

/** Reads the objects of a JSON array or of JSON Lines. Numbers keep their exact text, which DuckDB's reader would round. */
final class JsonRecordReader implements AutoCloseable {
    static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private final JsonParser parser;
    private boolean isInArray;

    JsonRecordReader(InputStream input) throws IOException {
        parser = FACTORY.createParser(input);
    }

    /** Advances to the next object, or returns false at the end. */
    boolean readRecordStart() throws IOException {
        JsonToken token = parser.nextToken();
        while (token == (isInArray ? JsonToken.END_ARRAY : JsonToken.START_ARRAY)) {
            isInArray = !isInArray;
            token = parser.nextToken();
        }
        if (token != null && token != JsonToken.START_OBJECT) {
            throw new JsonParseException(parser, "found '" + parser.getText() + "'; expected an object for each row");
        }
        return token != null;
    }

    /** Advances to the next value of the object and returns its key, or returns null at the object's end. */
    @Nullable
    String readKey() throws IOException {
        String key = parser.nextFieldName();
        if (key != null) {
            parser.nextToken();
        }
        return key;
    }

    JsonToken getValueToken() {
        return parser.currentToken();
    }

    /** Returns the content of a string, or the JSON text of any other value. */
    String readValue() throws IOException {
        if (parser.currentToken().isScalarValue()) {
            return parser.getText();
        }
        StringWriter text = new StringWriter();
        try (JsonGenerator generator = FACTORY.createGenerator(text)) {
            do {
                if (parser.currentToken().isNumeric()) {
                    generator.writeNumber(parser.getText());
                } else {
                    generator.copyCurrentEvent(parser);
                }
            } while (!generator.getOutputContext().inRoot() && parser.nextToken() != null);
        }
        return text.toString();
    }

    /** Writes the result of {@link #readValue} as a string. */
    void copyValueAsString(JsonGenerator target) throws IOException {
        if (parser.currentToken().isScalarValue()) {
            target.writeString(parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
        } else {
            target.writeString(readValue());
        }
    }

    long getLine() {
        return parser.currentLocation().getLineNr();
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
