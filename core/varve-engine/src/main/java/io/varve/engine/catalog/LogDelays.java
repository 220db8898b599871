package io.varve.engine.catalog;

import io.varve.engine.format.Counter;
import io.varve.engine.format.InheritedRange;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import java.nio.ByteBuffer;

/** The periods in which decisions waited for the log. A commit with a time in one may have been invisible until its end (R15). */
public final class LogDelays {
    private static final byte COUNTER_CODE = 56;

    /** The start of each period, by its end. */
    private static final StateFamily<Counter> START_TIMES = new StateFamily<>(Family.SHARD, Counter.parser());

    private static final byte INHERITED_RANGE_CODE = 11;
    /** By the last log position of each range. */
    private static final StateFamily<InheritedRange> INHERITED_RANGES =
            new StateFamily<>(Family.SHARD, InheritedRange.parser());

    private LogDelays() {}

    public static void putInheritedRange(WriteBatch batch, InheritedRange range, long endPosition) {
        INHERITED_RANGES.put(batch, encodeRangeKey(endPosition), range);
    }

    /** Returns the time of the takeover that is the first proof of the decision at {@code position}, or 0. */
    static long findTakeoverTime(IndexView view, long position) {
        InheritedRange range =
                INHERITED_RANGES.getFirst(view, encodeRangeKey(position), encodeRangeKey(Long.MAX_VALUE));
        return range != null && range.getStartPosition() < position ? range.getTakeoverTimeMs() : 0;
    }

    public static void putPeriod(WriteBatch batch, long startMillis, long endMillis) {
        START_TIMES.put(
                batch,
                encodeKey(endMillis),
                Counter.newBuilder().setValue(startMillis).build());
    }

    public static void deletePeriod(WriteBatch batch, long endMillis) {
        batch.delete(Family.SHARD, encodeKey(endMillis));
    }

    /** Returns a commit time up to which all commits were visible at {@code timeMillis}. */
    static long findVisibleTime(IndexView view, long timeMillis) {
        Counter start = START_TIMES.getFirst(view, encodeKey(Math.max(0, timeMillis)), encodeKey(Long.MAX_VALUE));
        return start == null ? timeMillis : Math.min(timeMillis, start.getValue() - 1);
    }

    private static byte[] encodeRangeKey(long endPosition) {
        return Keys.append(new byte[] {INHERITED_RANGE_CODE}, endPosition);
    }

    private static byte[] encodeKey(long endMillis) {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put(COUNTER_CODE)
                .putLong(endMillis)
                .array();
    }
}
