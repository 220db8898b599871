package io.varve.storage.internal;

import io.varve.storage.StorageException;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes the page that a gateway sends, with a success status, in place of an object. */
public final class ErrorPages {
    private static final Pattern DOCUMENT_TYPE = Pattern.compile("html|xml|json", Pattern.CASE_INSENSITIVE);

    private ErrorPages() {}

    /** A page would otherwise pass for another writer's object when a write is read back (R1). A copy tool can give an
     * object any type, so {@code body} must be text too. */
    public static void checkObjectType(@Nullable String contentType, ByteBuffer body) {
        if (contentType != null && DOCUMENT_TYPE.matcher(contentType).find() && isText(body)) {
            throw new StorageException("expected an object, received a document of type " + contentType, null);
        }
    }

    /** For a response without its body, which is taken to be text. */
    public static void checkObjectType(@Nullable String contentType) {
        checkObjectType(contentType, ByteBuffer.allocate(0));
    }

    private static boolean isText(ByteBuffer body) {
        return IntStream.range(body.position(), body.limit())
                .map(body::get)
                .noneMatch(value -> value >= 0 && value < '\t');
    }
}
