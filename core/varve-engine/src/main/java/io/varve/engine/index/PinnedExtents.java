package io.varve.engine.index;

import io.varve.engine.store.Priority;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The extents that one {@link Index#read} call has used since its first miss, which stay available to it even if the
 * cache evicts them.
 */
final class PinnedExtents {
    private static final int MAX_INHERITED_EXTENTS = 2048;

    private final Index index;
    private final Map<Extent, byte[]> contents = new HashMap<>();
    private final List<CompletableFuture<?>> loads = new ArrayList<>();

    PinnedExtents(Index index) {
        this.index = index;
    }

    /** Returns the footer of {@code section}, or starts loading it and returns null. */
    byte @Nullable [] getOrLoadFooter(Section section) {
        byte[] footer = section.getCachedFooter(index.cache);
        if (footer == null) {
            footer = contents.get(section.footerExtent);
        } else if (!contents.isEmpty()) {
            contents.put(section.footerExtent, footer);
        }
        if (footer == null) {
            startLoad(section, List.of(section.footerExtent), CachePartition.forFooter(section.family));
        }
        return footer;
    }

    byte @Nullable [] getPage(Extent extent) {
        return contents.isEmpty() ? index.cache.get(extent) : contents.computeIfAbsent(extent, index.cache::get);
    }

    void startLoad(Section section, List<Extent> extents, CachePartition partition) {
        loads.add(index.loader
                .loadExtents(extents, partition, Priority.FOREGROUND)
                .handle((loaded, error) -> {
                    if (error == null) {
                        for (int position = 0; position < extents.size(); position++) {
                            contents.put(extents.get(position), loaded.get(position));
                        }
                    } else if (index.runs.containsSection(section)) {
                        throw new CompletionException(error);
                    }
                    // A section that a merge has replaced may have been deleted, and the next attempt does not read it.
                    return null;
                }));
    }

    /** Returns whether these are too many extents to pass to a later read. */
    boolean isFull() {
        return contents.size() > MAX_INHERITED_EXTENTS;
    }

    boolean hasStartedLoads() {
        return !loads.isEmpty();
    }

    /** Returns a future for the loads started since the previous call. */
    CompletableFuture<Void> awaitLoads() {
        CompletableFuture<Void> result = CompletableFuture.allOf(loads.toArray(CompletableFuture<?>[]::new));
        loads.clear();
        return result;
    }
}
