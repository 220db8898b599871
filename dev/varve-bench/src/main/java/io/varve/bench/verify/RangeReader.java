package io.varve.bench.verify;

import com.google.common.base.Throwables;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.varve.protocol.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a sorted listing as several concurrent ranges, because each of its pages waits for the store.
 *
 * @param startKeys the increasing first keys of the ranges. The last range has no end
 * @param listing returns the entries from a key on
 */
@SuppressWarnings("ArrayRecordComponent") // Nothing compares two readers.
record RangeReader<T>(long[] startKeys, LongFunction<Stream<T>> listing, ToLongFunction<T> key, Executor executor)
        implements Iterable<T> {
    /** A range fetches up to two pages beyond its end. */
    static final int ENTRIES_PER_RANGE = 25_000;

    private static final int CONCURRENT_RANGE_COUNT = 6;

    @Override
    public Iterator<T> iterator() {
        if (startKeys.length == 1) {
            return listing.apply(startKeys[0]).iterator();
        }
        return Iterators.concat(new AbstractIterator<Iterator<T>>() {
            private final Queue<CompletableFuture<List<T>>> ranges = new ArrayDeque<>();
            private int nextIndex;

            @Override
            protected @Nullable Iterator<T> computeNext() {
                while (nextIndex < startKeys.length && ranges.size() < CONCURRENT_RANGE_COUNT) {
                    int index = nextIndex++;
                    ranges.add(CompletableFuture.supplyAsync(() -> readRange(index), executor));
                }
                try {
                    return ranges.isEmpty()
                            ? endOfData()
                            : ranges.remove().join().iterator();
                } catch (CompletionException e) {
                    Throwables.throwIfUnchecked(Futures.unwrapCause(e));
                    throw e;
                }
            }
        });
    }

    private List<T> readRange(int index) {
        return listing.apply(startKeys[index])
                .takeWhile(entry -> index + 1 == startKeys.length || key.applyAsLong(entry) < startKeys[index + 1])
                .toList();
    }
}
