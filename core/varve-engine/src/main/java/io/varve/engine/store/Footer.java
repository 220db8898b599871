package io.varve.engine.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;

/**
 * The verified end of a stored object.
 *
 * @param bodySize the number of bytes that precede the footer
 * @param token the version token of the object
 */
public record Footer(String key, ObjectType type, ByteString bytes, long bodySize, String token) {
    /** Parses the footer of an object that must be of {@code expectedType}. */
    public <T> T parse(ObjectType expectedType, Parser<T> parser) {
        if (type != expectedType) {
            throw new CorruptObjectException(key, "has type " + type + "; expected " + expectedType);
        }
        return ObjectFormat.parseMessage(key, bytes, parser);
    }
}
