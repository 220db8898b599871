package io.varve.protocol;

import java.time.Duration;
import java.util.stream.Stream;

/** The periods, aligned in UTC, for which a shard keeps the usage of each database. They are part of the storage format. */
public enum UsageResolution {
    MINUTE(Duration.ofMinutes(1), 180),
    HOUR(Duration.ofHours(1), 840),
    DAY(Duration.ofDays(1), 400);

    /** The longest age of a start time. */
    public static final Duration MAX_AGE = Duration.ofDays(366);

    /** A client keeps this many periods from the end of a resolution, because the clocks of the leaders can be ahead of its own. */
    private static final int CLIENT_MARGIN_COUNT = 30;

    private final long periodMillis;
    private final int slotCount;

    UsageResolution(Duration period, int slotCount) {
        this.periodMillis = period.toMillis();
        this.slotCount = slotCount;
    }

    /** Returns the latest time up to {@code startMillis} from which all shards can report the usage at {@code nowMillis}. */
    public static long roundStartTime(long startMillis, long nowMillis) {
        UsageResolution resolution = selectFinest(startMillis, nowMillis, CLIENT_MARGIN_COUNT);
        return resolution.getPeriod(startMillis) * resolution.periodMillis;
    }

    /** Returns the finest resolution that keeps the period of {@code startMillis} for {@code marginCount} periods from {@code endMillis}. */
    public static UsageResolution selectFinest(long startMillis, long endMillis, int marginCount) {
        return Stream.of(MINUTE, HOUR)
                .filter(resolution -> resolution.getPeriod(endMillis) - resolution.getPeriod(startMillis) + marginCount
                        <= resolution.slotCount)
                .findFirst()
                .orElse(DAY);
    }

    /** Returns the number of the period that contains {@code timeMillis}. */
    public long getPeriod(long timeMillis) {
        return Math.floorDiv(timeMillis, periodMillis);
    }

    public long getSlot(long period) {
        return Math.floorMod(period, slotCount);
    }

    public long getPeriodMillis() {
        return periodMillis;
    }

    public int getSlotCount() {
        return slotCount;
    }
}
