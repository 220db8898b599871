package io.varve.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a listing. A page may be empty; only a null {@code continuation} ends the listing. */
public record ListPage(List<Entry> entries, @Nullable String continuation) {
    /**
     * One object.
     *
     * @param size in bytes
     * @param token its version token, or an empty string if the store does not list it. It saves a backup one read of the object
     */
    public record Entry(String key, long size, String token) {
        public Entry(String key, long size) {
            this(key, size, "");
        }
    }
}
