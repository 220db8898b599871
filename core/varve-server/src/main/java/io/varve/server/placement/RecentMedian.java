package io.varve.server.placement;

import java.util.Arrays;

/** The median of the latest samples, which ignores single delays. Not thread-safe. */
final class RecentMedian {
    static final int SAMPLE_COUNT = 9;

    private final int[] samples = new int[SAMPLE_COUNT];
    private long totalCount;

    void addSample(int value) {
        samples[(int) (totalCount++ % SAMPLE_COUNT)] = value;
    }

    /** Returns 0 without a sample. */
    int getMedian() {
        int[] sorted = Arrays.copyOf(samples, (int) Math.min(totalCount, SAMPLE_COUNT));
        Arrays.sort(sorted);
        return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
    }
}
