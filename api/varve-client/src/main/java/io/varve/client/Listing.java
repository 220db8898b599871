package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.AbstractIterator;
import io.varve.protocol.Limits;
import io.varve.protocol.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * An ordered result that is fetched one page at a time, as it is consumed. Creating one sends nothing, each traversal
 * starts again, and a traversal throws {@link RejectedException} if a page cannot be read.
 */
public final class Listing<T> implements Iterable<T> {
    /** Requests one page of at most {@code limit} entries. */
    interface PageSource<T> {
        Call<Page<T>> fetchPage(int limit);
    }

    record Page<T>(List<T> entries, @Nullable PageSource<T> next) {}

    private final PageSource<T> firstSource;
    private final long maxEntryCount;

    Listing(PageSource<T> firstSource) {
        this(firstSource, Long.MAX_VALUE);
    }

    private Listing(PageSource<T> firstSource, long maxEntryCount) {
        this.firstSource = firstSource;
        this.maxEntryCount = maxEntryCount;
    }

    /** Returns a listing of the first {@code entryCount} entries, which fetches no more than those. */
    public Listing<T> limit(long entryCount) {
        checkArgument(entryCount >= 0, "entryCount %s is negative", entryCount);
        return new Listing<>(firstSource, Math.min(entryCount, maxEntryCount));
    }

    /** Returns an iterator that blocks for each page. From the second page on, it requests the next one in advance. */
    @Override
    public Iterator<T> iterator() {
        return new AbstractIterator<>() {
            private Iterator<T> entries = Collections.emptyIterator();
            private @Nullable PageSource<T> source = firstSource;
            private @Nullable Call<Page<T>> prefetchedPage;
            private long remainingCount = maxEntryCount;

            @Override
            protected @Nullable T computeNext() {
                while (!entries.hasNext()) {
                    if (source == null || remainingCount <= 0) {
                        return endOfData();
                    }
                    boolean isFirstPage = remainingCount == maxEntryCount;
                    Page<T> page =
                            (prefetchedPage == null ? fetchPage(source, remainingCount) : prefetchedPage).awaitResult();
                    entries = page.entries().iterator();
                    source = page.next();
                    remainingCount -= page.entries().size();
                    prefetchedPage = isFirstPage || source == null || remainingCount <= 0
                            ? null
                            : fetchPage(source, remainingCount);
                }
                return entries.next();
            }
        };
    }

    /** Returns a sequential stream that blocks for each page. */
    public Stream<T> stream() {
        return StreamSupport.stream(Spliterators.spliteratorUnknownSize(iterator(), Spliterator.ORDERED), false);
    }

    /** Reads all entries into memory. */
    public List<T> toList() {
        return stream().toList();
    }

    /** Like {@link #toList} for each of {@code listings}, with a page of each in flight. It needs no callback thread. */
    static <T> List<List<T>> readConcurrently(List<Listing<T>> listings) {
        record Traversal<T>(Listing<T> listing, List<T> entries, Call<Page<T>> call) {}
        List<Traversal<T>> started = listings.stream()
                .map(listing -> new Traversal<T>(
                        listing, new ArrayList<>(), listing.fetchPage(listing.firstSource, listing.maxEntryCount)))
                .toList();
        Queue<Traversal<T>> pending = new ArrayDeque<>(started);
        while (!pending.isEmpty()) {
            Traversal<T> traversal = pending.remove();
            Listing<T> listing = traversal.listing();
            Page<T> page = traversal.call().awaitResult();
            traversal.entries().addAll(page.entries());
            long remainingCount = listing.maxEntryCount - traversal.entries().size();
            if (page.next() != null && remainingCount > 0) {
                pending.add(
                        new Traversal<>(listing, traversal.entries(), listing.fetchPage(page.next(), remainingCount)));
            }
        }
        return started.stream().map(Traversal::entries).toList();
    }

    public CompletableFuture<List<T>> toListAsync() {
        List<T> entries = new ArrayList<>();
        return forEachAsync(entries::add).thenApply(ignored -> Collections.unmodifiableList(entries));
    }

    /** Passes each entry to {@code action}, in order, on the callback executor. Cancelling the future stops paging. */
    public CompletableFuture<Void> forEachAsync(Consumer<? super T> action) {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        visitPages(firstSource, maxEntryCount, action, completion);
        return completion;
    }

    private void visitPages(
            @Nullable PageSource<T> source,
            long remainingCount,
            Consumer<? super T> action,
            CompletableFuture<Void> completion) {
        if (source == null || remainingCount <= 0 || completion.isDone()) {
            completion.complete(null);
            return;
        }
        fetchPage(source, remainingCount)
                .toFuture()
                .thenAccept(page -> {
                    page.entries().forEach(action);
                    visitPages(page.next(), remainingCount - page.entries().size(), action, completion);
                })
                .whenComplete((ignored, error) -> {
                    if (error != null) {
                        completion.completeExceptionally(Futures.unwrapCause(error));
                    }
                });
    }

    private Call<Page<T>> fetchPage(PageSource<T> source, long remainingCount) {
        return source.fetchPage((int) Math.min(remainingCount, Limits.MAX_PAGE_ENTRIES));
    }
}
