package io.varve.server.json;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/** Parses JSON without guessing: a repeated name, trailing text or invalid UTF-8 is an error. */
public final class StrictJson {
    /** Bounds the memory of the tree, which is over 100 bytes for each element however short its text. */
    private static final int MAX_TOKEN_COUNT = 500_000;

    private static final int MAX_DEPTH = 32;
    private static final int MAX_PATH_LENGTH = 200;

    private StrictJson() {}

    /** Returns the object in {@code utf8}, or throws {@link IllegalArgumentException}. */
    public static JsonObject parseObject(ByteString utf8) {
        checkArgument(utf8.isValidUtf8(), "The JSON text is not valid UTF-8");
        String text = utf8.toStringUtf8();
        JsonReader reader = new JsonReader(new StringReader(text));
        reader.setStrictness(Strictness.STRICT);
        try {
            checkArgument(reader.peek() == JsonToken.BEGIN_OBJECT, "The JSON text is not an object");
            validateTokens(reader);
        } catch (IOException e) {
            throw new IllegalArgumentException("Malformed JSON at " + getPath(reader), e);
        }
        return JsonParser.parseString(text).getAsJsonObject();
    }

    private static void validateTokens(JsonReader reader) throws IOException {
        Deque<Set<String>> scopes = new ArrayDeque<>();
        for (int tokenCount = 1; reader.peek() != JsonToken.END_DOCUMENT; tokenCount++) {
            checkArgument(
                    tokenCount <= MAX_TOKEN_COUNT, "The JSON text exceeds the limit of %s tokens", MAX_TOKEN_COUNT);
            checkArgument(scopes.size() <= MAX_DEPTH, "The JSON text exceeds the nesting limit of %s", MAX_DEPTH);
            switch (reader.peek()) {
                case BEGIN_OBJECT -> {
                    reader.beginObject();
                    scopes.push(new HashSet<>());
                }
                case BEGIN_ARRAY -> {
                    reader.beginArray();
                    scopes.push(Set.of());
                }
                case END_OBJECT -> {
                    reader.endObject();
                    scopes.pop();
                }
                case END_ARRAY -> {
                    reader.endArray();
                    scopes.pop();
                }
                case NAME -> {
                    if (!scopes.element().add(reader.nextName())) {
                        throw new IllegalArgumentException("Repeated JSON name at " + getPath(reader));
                    }
                }
                default -> reader.skipValue();
            }
        }
    }

    private static String getPath(JsonReader reader) {
        return Ascii.truncate(reader.getPath(), MAX_PATH_LENGTH, "...");
    }
}
