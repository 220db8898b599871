package io.varve.server.placement;

import java.util.concurrent.TimeUnit;

/**
 * Measures the link from this node to the store, with the writes that the node sends anyway. Thread-safe.
 *
 * <p>A link shows its rate only while it is <em>saturated</em>: large writes are always pending, and nearly all take much longer than
 * writes usually do. The rate at which the store answers them is then the <em>measured</em> rate. Otherwise the node knows
 * only a lower bound, which is the highest rate that it has <em>sustained</em> for ten minutes.
 *
 * <p>A store that is slow for all keys looks like a saturated link. That error costs only some more leaders. It ends when the node is evicted, or
 * when it writes clearly faster than the measured rate, as it does while the backlog drains.
 */
final class LinkMeter {
    private static final long PERIOD_MILLIS = TimeUnit.MINUTES.toMillis(10);
    private static final long MEASUREMENT_EXPIRY_MILLIS = TimeUnit.HOURS.toMillis(6);

    /** A link that carries this multiple of its measured rate was not the cause of the delay. */
    private static final double REFUTING_RATE_FACTOR = 1.5;

    private static final int MIN_LARGE_WRITE_BYTES = 16 << 10;
    private static final long MIN_PENDING_BYTES = 256 << 10;

    /** A store that accepts less has stalled. */
    private static final long MIN_BYTES_PER_SECOND = 1 << 20;

    /** Outlasts the transfer of a pack, and a pause of the store. */
    private static final long MIN_SATURATION_MILLIS = 600;

    /** A link delays all large writes. Slow keys and slow servers of the store leave more than one in this many fast. */
    private static final int WRITES_PER_FAST_WRITE = 10;

    /** A full link carries about as much as it has just carried. Less shows a stall of the store or of this host. */
    private static final double MIN_PEAK_SHARE = 0.5;

    private static final long WINDOW_MILLIS = 1000;
    private static final double PEAK_DECAY_FACTOR = 0.9;

    /** The clients' windows then shorten the queue, although the link stays full. */
    private static final long SATURATION_HOLD_MILLIS = 5000;

    private static final double MIN_FULL_LINK_SHARE = 0.75;

    /**
     * The rates are in bytes a second.
     *
     * @param measuredRate 0 without a recent saturation
     * @param recentRate that of about the last second
     * @param minLatencyMillis that of the fastest write in about the last second
     * @param isQueued whether many bytes are pending although a recent write was fast, which a slow store would not allow
     */
    record Estimate(
            long measuredRate,
            long sustainedRate,
            long recentRate,
            long minLatencyMillis,
            boolean isQueued,
            boolean isSaturated) {}

    private final RecentMedian largeWriteMillis = new RecentMedian();
    private long pendingBytes;
    private long answeredBytes;
    private int tickFastestMillis = Integer.MAX_VALUE;
    private long lastFastWriteMillis;

    private long windowStartMillis;
    private long windowStartBytes;

    /** Omits the writes that started in an earlier window. They may have crossed the link then, so they prove no rate. */
    private long windowBytes;

    private int windowFastestMillis = Integer.MAX_VALUE;
    private int previousFastestMillis = Integer.MAX_VALUE;
    private long recentBytesPerSecond;
    private double peakBytesPerSecond;

    private long periodStartMillis;
    private long periodStartBytes;
    private long sustainedBytesPerSecond;

    // The lowest latency of this period and of the previous one.
    private long minLatencyMillis = Integer.MAX_VALUE;
    private long previousMinLatencyMillis = Integer.MAX_VALUE;

    // The last sample without a queue.
    private long queueStartMillis;
    private long queueStartBytes;

    // The large writes that were answered since then.
    private int largeWriteCount;
    private int fastLargeWriteCount;

    private long measuredBytesPerSecond;
    private long measurementMillis;

    synchronized void recordStart(int byteCount) {
        pendingBytes += byteCount;
    }

    /** {@code isAnswered} is false if the write failed, so that its bytes may not have crossed the link. */
    synchronized void recordEnd(int byteCount, long startMillis, boolean isAnswered) {
        pendingBytes -= byteCount;
        if (isAnswered) {
            answeredBytes += byteCount;
            windowBytes += startMillis >= windowStartMillis ? byteCount : 0;
        }
    }

    /** {@code latencyMillis} is adjusted for the size of the write. */
    synchronized void recordLatency(int byteCount, int latencyMillis) {
        tickFastestMillis = Math.min(tickFastestMillis, latencyMillis);
        windowFastestMillis = Math.min(windowFastestMillis, latencyMillis);
        if (byteCount >= MIN_LARGE_WRITE_BYTES) {
            largeWriteMillis.addSample(latencyMillis);
            largeWriteCount++;
            fastLargeWriteCount += NodeReports.isOutlier(latencyMillis, getUsualMillis()) ? 0 : 1;
        }
    }

    /** Call this several times a second. {@code writeMillis} is the median latency of the latest writes of any size, or 0. A process that {@code isShortOfCpuTime} sees all replies late. */
    synchronized Estimate updateEstimate(long nowMillis, int writeMillis, boolean isShortOfCpuTime) {
        minLatencyMillis = writeMillis > 0 ? Math.min(minLatencyMillis, writeMillis) : minLatencyMillis;
        advanceWindow(nowMillis);
        advancePeriod(nowMillis);
        long fastestMillis = Math.min(windowFastestMillis, previousFastestMillis);
        long usualMillis = getUsualMillis();
        lastFastWriteMillis = NodeReports.isOutlier(tickFastestMillis, usualMillis) ? lastFastWriteMillis : nowMillis;
        tickFastestMillis = Integer.MAX_VALUE;
        boolean isQueued = pendingBytes >= MIN_PENDING_BYTES && nowMillis - lastFastWriteMillis < WINDOW_MILLIS;
        // Once the clients have shortened the queue, a full link lets some writes pass quickly.
        boolean wasSaturated = measuredBytesPerSecond > 0 && nowMillis - measurementMillis < SATURATION_HOLD_MILLIS;
        if (isShortOfCpuTime
                || (!wasSaturated && fastLargeWriteCount * WRITES_PER_FAST_WRITE > largeWriteCount)
                || pendingBytes < MIN_PENDING_BYTES
                || !NodeReports.isOutlier(largeWriteMillis.getMedian(), usualMillis)) {
            queueStartMillis = nowMillis;
            queueStartBytes = answeredBytes;
            largeWriteCount = 0;
            fastLargeWriteCount = 0;
        }
        long queuedMillis = nowMillis - queueStartMillis;
        long queuedRate = computeRate(answeredBytes - queueStartBytes, queuedMillis);
        if (queuedMillis >= MIN_SATURATION_MILLIS
                && (double) queuedRate >= Math.max(MIN_BYTES_PER_SECOND, MIN_PEAK_SHARE * peakBytesPerSecond)) {
            measuredBytesPerSecond = Math.max(queuedRate, (long) peakBytesPerSecond);
            measurementMillis = nowMillis;
            sustainedBytesPerSecond = Math.min(sustainedBytesPerSecond, measuredBytesPerSecond);
            return new Estimate(
                    measuredBytesPerSecond, sustainedBytesPerSecond, queuedRate, fastestMillis, isQueued, true);
        }
        if (nowMillis - measurementMillis >= MEASUREMENT_EXPIRY_MILLIS
                || peakBytesPerSecond > REFUTING_RATE_FACTOR * (double) measuredBytesPerSecond) {
            clearMeasurement();
        }
        boolean isStillFull = measuredBytesPerSecond > 0
                && nowMillis - measurementMillis < SATURATION_HOLD_MILLIS
                && (double) recentBytesPerSecond >= MIN_FULL_LINK_SHARE * (double) measuredBytesPerSecond;
        return new Estimate(
                measuredBytesPerSecond,
                sustainedBytesPerSecond,
                recentBytesPerSecond,
                fastestMillis,
                isQueued,
                isStillFull);
    }

    synchronized void clearMeasurement() {
        measuredBytesPerSecond = 0;
    }

    private long getUsualMillis() {
        return Math.min(minLatencyMillis, previousMinLatencyMillis);
    }

    private void advanceWindow(long nowMillis) {
        if (nowMillis - windowStartMillis >= WINDOW_MILLIS) {
            long durationMillis = nowMillis - windowStartMillis;
            recentBytesPerSecond = computeRate(answeredBytes - windowStartBytes, durationMillis);
            peakBytesPerSecond =
                    Math.max((double) computeRate(windowBytes, durationMillis), PEAK_DECAY_FACTOR * peakBytesPerSecond);
            windowStartBytes = answeredBytes;
            windowStartMillis = nowMillis;
            windowBytes = 0;
            previousFastestMillis = windowFastestMillis;
            windowFastestMillis = Integer.MAX_VALUE;
        }
    }

    private void advancePeriod(long nowMillis) {
        if (nowMillis - periodStartMillis >= PERIOD_MILLIS) {
            long meanRate = computeRate(answeredBytes - periodStartBytes, nowMillis - periodStartMillis);
            sustainedBytesPerSecond = Math.max(sustainedBytesPerSecond, meanRate);
            previousMinLatencyMillis = minLatencyMillis;
            minLatencyMillis = Integer.MAX_VALUE;
            periodStartMillis = nowMillis;
            periodStartBytes = answeredBytes;
        }
    }

    private static long computeRate(long byteCount, long durationMillis) {
        return byteCount * 1000 / Math.max(1, durationMillis);
    }
}
