package io.varve.bench.profile;

import com.fasterxml.jackson.annotation.JsonGetter;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.google.common.primitives.Longs;
import io.varve.bench.report.Report;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The latencies, stage times and errors of a set of commits. Its histogram is exact to only 2%, because a machine's report has
 * hundreds of them.
 */
public final class CommitGroup {
    /** The bucket of a commit that failed or is uncertain, and so counts as infinitely slow. */
    static final int FAILED_BUCKET = 9999;

    private static final double BUCKETS_PER_DOUBLING = 16;

    /** One hour stands for infinity, as in all reports. */
    private static final double FAILED_MILLIS = 3_600_000;

    private static final int NAMED_STAGE_COUNT = 4;

    private static final long MAX_STAGE_UNIT_COUNT = 1000;

    private final NavigableMap<Integer, Long> countsByBucket = new TreeMap<>();

    @JsonProperty
    private final Map<String, Long> countsByEvent = new TreeMap<>();

    /** The sum over the timed commits, for each {@link CommitStage}. */
    @JsonProperty
    private long[] stageMicros = new long[CommitStage.values().length];

    @JsonProperty
    private long timedCount;

    static int findBucket(long micros) {
        return (int) (Math.log((double) Math.max(1, micros)) / Math.log(2) * BUCKETS_PER_DOUBLING);
    }

    /** Returns pairs of the distance from the previous bucket and a count, which compress better than a map. */
    @JsonGetter("buckets")
    long[] encodeBuckets() {
        LongStream.Builder pairs = LongStream.builder();
        int previousBucket = 0;
        for (Map.Entry<Integer, Long> entry : countsByBucket.entrySet()) {
            pairs.add(entry.getKey() - previousBucket).add(entry.getValue());
            previousBucket = entry.getKey();
        }
        return pairs.build().toArray();
    }

    @JsonSetter("buckets")
    void decodeBuckets(long[] pairs) {
        int bucket = 0;
        for (int index = 0; index < pairs.length; index += 2) {
            bucket += (int) pairs[index];
            countsByBucket.put(bucket, pairs[index + 1]);
        }
    }

    /** Returns a copy whose sums are rounded to the third digit of the largest, which is enough to name the longest stages. */
    CommitGroup roundStages() {
        long maxMicros = Longs.max(stageMicros);
        long unitMicros = 1;
        while (maxMicros / unitMicros >= MAX_STAGE_UNIT_COUNT) {
            unitMicros *= 10;
        }
        CommitGroup copy = new CommitGroup().addGroup(this);
        for (int index = 0; index < stageMicros.length; index++) {
            copy.stageMicros[index] = Math.round((double) stageMicros[index] / unitMicros) * unitMicros;
        }
        return copy;
    }

    void addLatency(int bucket) {
        countsByBucket.merge(bucket, 1L, Long::sum);
    }

    void addStages(long[] micros, long commitCount) {
        Arrays.setAll(stageMicros, index -> stageMicros[index] + micros[index]);
        timedCount += commitCount;
    }

    void addEvent(String event) {
        countsByEvent.merge(event, 1L, Long::sum);
    }

    public CommitGroup addGroup(CommitGroup other) {
        other.countsByBucket.forEach((bucket, count) -> countsByBucket.merge(bucket, count, Long::sum));
        other.countsByEvent.forEach((event, count) -> countsByEvent.merge(event, count, Long::sum));
        addStages(other.stageMicros, other.timedCount);
        return this;
    }

    public long countCommits() {
        return countsByBucket.values().stream().mapToLong(Long::longValue).sum();
    }

    Map<String, Long> listEvents() {
        return countsByEvent;
    }

    public Report toReport() {
        return new Report()
                .put("commit_count", countCommits())
                .put("error_count", countsByBucket.getOrDefault(FAILED_BUCKET, 0L))
                .put("p50_ms", computeMillis(50))
                .put("p99_ms", computeMillis(99))
                .put(
                        "longest_stages_mean_ms",
                        Arrays.stream(CommitStage.values())
                                .sorted(Comparator.comparingDouble(this::computeMeanMillis)
                                        .reversed())
                                .limit(timedCount == 0 ? 0 : NAMED_STAGE_COUNT)
                                .map(stage -> stage.getField() + " " + Math.round(computeMeanMillis(stage)))
                                .collect(Collectors.joining(", ")));
    }

    /** Returns NaN without commits. */
    public double computeMillis(double percentile) {
        double remainingCount = countCommits() * percentile / 100;
        for (Map.Entry<Integer, Long> bucket : countsByBucket.entrySet()) {
            remainingCount -= bucket.getValue();
            if (remainingCount <= 0) {
                return bucket.getKey() == FAILED_BUCKET
                        ? FAILED_MILLIS
                        : Math.pow(2, (bucket.getKey() + 0.5) / BUCKETS_PER_DOUBLING) / 1e3;
            }
        }
        return Double.NaN;
    }

    // The writer and the reader of a profile are the same build.
    @SuppressWarnings("EnumOrdinal")
    double computeMeanMillis(CommitStage stage) {
        return stageMicros[stage.ordinal()] / 1e3 / timedCount;
    }

    public long countTimedCommits() {
        return timedCount;
    }
}
