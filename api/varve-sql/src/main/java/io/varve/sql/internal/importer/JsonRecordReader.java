package io.varve.sql.internal.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the objects of a JSON array or of JSON Lines. Numbers keep their exact text, which DuckDB's reader would round. */
final class JsonRecordReader implements AutoCloseable {
    static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private static final Pattern STRING_OR_SPACE = Pattern.compile("(\"(?:[^\"\\\\]++|\\\\.)*+\")|\\s+");

    private final RecordingInputStream input;
    private final JsonParser parser;
    private boolean isInArray;

    JsonRecordReader(InputStream input) throws IOException {
        this.input = new RecordingInputStream(input);
        parser = FACTORY.createParser(this.input);
    }

    /** Advances to the next object, or returns false at the end. */
    boolean readRecordStart() throws IOException {
        long offset = parser.currentLocation().getByteOffset();
        if (offset < 0) {
            throw new JsonParseException(parser, "the text is not UTF-8; pass --encoding, such as UTF-16LE");
        }
        input.discardBefore(offset);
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
        String text = UTF_8.newDecoder().decode(readValueBytes()).toString();
        // The line breaks and the indentation of a formatted file are not part of its values.
        return text.indexOf('\n') < 0 && text.indexOf('\r') < 0
                ? text
                : STRING_OR_SPACE.matcher(text).replaceAll("$1");
    }

    /** Returns the JSON text of the current string if it has an escape that its content does not determine, or else null. */
    @Nullable
    String findEscapedText() throws IOException {
        ByteBuffer bytes = readValueBytes();
        for (int index = bytes.position() + 1; index < bytes.limit(); index++) {
            if (bytes.get(index - 1) == '\\' && (bytes.get(index) == 'u' || bytes.get(index) == '/')) {
                return UTF_8.newDecoder().decode(bytes).toString();
            }
        }
        return null;
    }

    private ByteBuffer readValueBytes() throws IOException {
        long start = parser.currentTokenLocation().getByteOffset();
        parser.skipChildren().finishToken();
        return input.getRange(start, parser.currentLocation().getByteOffset());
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
