package io.varve.storage.internal;

import io.varve.storage.StorageException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes the page that a gateway sends, with a success status, in place of an object. */
public final class ErrorPages {
    private static final Pattern DOCUMENT_TYPE = Pattern.compile("html|xml|json", Pattern.CASE_INSENSITIVE);

    private ErrorPages() {}

    /** A page would otherwise pass for another writer's object when a write is read back (R1). */
    public static void checkObjectType(@Nullable String contentType) {
        if (contentType != null && DOCUMENT_TYPE.matcher(contentType).find()) {
            throw new StorageException("expected an object, received a document of type " + contentType, null);
        }
    }
}
