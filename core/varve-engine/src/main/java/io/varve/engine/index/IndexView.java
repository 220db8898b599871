package io.varve.engine.index;

import com.google.protobuf.ByteString;
import io.varve.engine.flow.QueuedWork;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One state of an {@link Index}, valid only during a call of the reader that received it. Any method, and {@link
 * Cursor#next}, may abort the reader with an unchecked exception so that it runs again after a store read.
 */
public interface IndexView {
    /**
     * Makes this and every later attempt of the reader a turn of {@code work}, so that it is charged to the work's owner and
     * ends with the work's deadline. Outside such a turn, it aborts the attempt.
     */
    void runInTurnOf(QueuedWork work);

    /** Keeps this view's pages until a later read inherits them, or the work of {@link #runInTurnOf} ends. */
    void retainPages();

    /** Returns the size of the pages that this attempt has used, each time anew, plus the memory of the loads that it needs. */
    long getAccessedBytes();

    /** Returns the value of {@code key}, or null. The value shares a larger buffer, so copy it to retain it long. */
    @Nullable
    ByteString get(Family family, byte[] key);

    /** Like {@link #get}, with the result of {@code decoder}. That must be immutable, because later calls may return it again. */
    <V> @Nullable V getDecoded(Family family, byte[] key, Function<ByteString, V> decoder);

    Cursor scan(Family family, byte[] fromInclusive, byte[] toExclusive);

    /**
     * Scans the entries of a version-bounded family whose leading version exceeds {@code version}. Pages without such an
     * entry are not read, so a key whose version was lowered to at most {@code version} may appear with its earlier value.
     */
    Cursor scanAbove(Family family, byte[] fromInclusive, byte[] toExclusive, long version);

    /**
     * Like {@link #scanAbove}, for the entries whose leading version is at most {@code version}. A key whose current version is
     * higher may appear with any earlier value, even one that was deleted in between. A key that is now deleted never appears.
     */
    Cursor scanUpTo(Family family, byte[] fromInclusive, byte[] toExclusive, long version);

    /** Runs each of {@code reads}, and loads the pages that any of them lacks in parallel. */
    void prefetch(List<Runnable> reads);

    default void prefetch(Runnable... reads) {
        prefetch(Arrays.asList(reads));
    }

    /** Loads the pages of {@code keys} in parallel. */
    default void prefetchKeys(Family family, List<byte[]> keys) {
        prefetch(keys.stream().<Runnable>map(key -> () -> get(family, key)).toList());
    }
}
