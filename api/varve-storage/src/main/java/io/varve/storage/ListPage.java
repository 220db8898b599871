package io.varve.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a listing. A page may be empty; only a null {@code continuation} ends the listing. */
public record ListPage(List<Entry> entries, @Nullable String continuation) {
    /** A key and the size of its object in bytes. */
    public record Entry(String key, long size) {}
}
