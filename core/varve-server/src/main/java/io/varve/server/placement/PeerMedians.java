package io.varve.server.placement;

import java.util.Arrays;
import java.util.stream.LongStream;

/** One figure of each node, sorted once, so that comparing each of hundreds of nodes with the others stays cheap. Immutable. */
final class PeerMedians {
    private final long[] sortedValues;

    PeerMedians(LongStream values) {
        sortedValues = values.sorted().toArray();
    }

    /** Returns 0 without values. */
    long getMedian() {
        return computeMedian(sortedValues.length, 0);
    }

    /** Returns the median without one occurrence of {@code ownValue}, or {@code defaultValue} if no other value exists. */
    long getPeerMedian(long ownValue, long defaultValue) {
        int index = Arrays.binarySearch(sortedValues, ownValue);
        return computeMedian(index < 0 ? sortedValues.length : index, defaultValue);
    }

    private long computeMedian(int skippedIndex, long defaultValue) {
        int count = sortedValues.length - (skippedIndex < sortedValues.length ? 1 : 0);
        if (count == 0) {
            return defaultValue;
        }
        int low = (count - 1) / 2;
        int high = count / 2;
        return (sortedValues[low < skippedIndex ? low : low + 1] + sortedValues[high < skippedIndex ? high : high + 1])
                / 2;
    }
}
