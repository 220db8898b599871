package io.varve.bench.profile;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.varve.bench.report.Report;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Where the commits of one or more workers spent their time. Only {@link #getSeconds} includes the commits before and after the window. Not thread-safe. */
public final class CommitProfile {
    public static final String FILE_SUFFIX = ".profile.json.gz";

    private static final ObjectMapper JSON = new ObjectMapper();

    /**
     * One finished commit.
     *
     * @param second its scheduled time, counted from the start of the window
     * @param leader the address of the leader that answered, or else of the last attempt
     * @param micros its latency, or -1 if it failed or is uncertain
     * @param stageMicros for each {@link CommitStage}, or null if the response had no timing
     */
    @SuppressWarnings("ArrayRecordComponent") // Nothing compares two commits.
    public record Commit(
            int second,
            boolean isInWindow,
            boolean isToBusiestDatabase,
            String leader,
            long micros,
            long @Nullable [] stageMicros,
            List<String> events) {}

    @JsonProperty
    private final NavigableMap<Integer, CommitGroup> seconds = new TreeMap<>();

    @JsonProperty
    private final Map<String, CommitGroup> leaders = new TreeMap<>();

    @JsonProperty
    private final Map<String, CommitGroup> databaseClasses = new TreeMap<>();

    /** Grouping by latency lets a merged profile tell the stages of any percentile. */
    @JsonProperty
    private final NavigableMap<Integer, CommitGroup> latencyBuckets = new TreeMap<>();

    public static CommitProfile readFile(Path file) throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            return JSON.readValue(input, CommitProfile.class);
        }
    }

    /** Replaces {@code file} atomically. Exact stages of each second and leader would be half of its size. */
    public void writeFile(Path file) throws IOException {
        CommitProfile rounded = new CommitProfile();
        rounded.addProfile(this);
        rounded.seconds.replaceAll((second, group) -> group.roundStages());
        rounded.leaders.replaceAll((leader, group) -> group.roundStages());
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(temporaryFile))) {
            JSON.writeValue(output, rounded);
        }
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    public void addCommit(Commit commit) {
        int bucket = commit.micros() < 0 ? CommitGroup.FAILED_BUCKET : CommitGroup.findBucket(commit.micros());
        List<CommitGroup> groups = new ArrayList<>(List.of(getGroup(seconds, commit.second())));
        if (commit.isInWindow()) {
            groups.add(getGroup(leaders, commit.leader()));
            groups.add(getGroup(databaseClasses, commit.isToBusiestDatabase() ? "busiest" : "others"));
            groups.add(getGroup(latencyBuckets, bucket));
        }
        for (CommitGroup group : groups) {
            group.addLatency(bucket);
            commit.events().forEach(group::addEvent);
            if (commit.stageMicros() != null) {
                group.addStages(commit.stageMicros(), 1);
            }
        }
    }

    public void addProfile(CommitProfile other) {
        mergeGroups(seconds, other.seconds);
        mergeGroups(leaders, other.leaders);
        mergeGroups(databaseClasses, other.databaseClasses);
        mergeGroups(latencyBuckets, other.latencyBuckets);
    }

    public NavigableMap<Integer, CommitGroup> getSeconds() {
        return seconds;
    }

    public Map<String, CommitGroup> getLeaders() {
        return leaders;
    }

    public CommitGroup sumWindow() {
        CommitGroup total = new CommitGroup();
        databaseClasses.values().forEach(total::addGroup);
        return total;
    }

    /** Describes the window: its stages, its classes of databases, and the re-sends, forwards and errors of its commits. */
    public Report toReport() {
        return new Report()
                .put("commit_stages", describeStages())
                .put(
                        "database_classes",
                        Stream.concat(Stream.of(Map.entry("all", sumWindow())), databaseClasses.entrySet().stream())
                                .map(entry -> new Report()
                                        .put("databases", entry.getKey())
                                        .putAll(entry.getValue().toReport()))
                                .toList())
                .put(
                        "commit_events",
                        sumWindow().listEvents().entrySet().stream()
                                .map(event -> new Report()
                                        .put("event", event.getKey())
                                        .put("count", event.getValue()))
                                .toList());
    }

    /** Returns a row for each stage of the successful commits, and their sum. The typical commits are the middle fifth. */
    private List<Report> describeStages() {
        List<Report> rows = new ArrayList<>();
        for (CommitStage stage : CommitStage.values()) {
            rows.add(describeStages(stage.getField(), stage));
        }
        rows.add(describeStages("total", CommitStage.values()));
        return rows;
    }

    private Report describeStages(String name, CommitStage... stages) {
        return new Report()
                .put("stage", name)
                .put("typical_ms", computeMeanMillis(0.4, 0.6, stages))
                .put("slowest_percent_ms", computeMeanMillis(0.99, 1, stages))
                .put("mean_ms", computeMeanMillis(0, 1, stages));
    }

    /** Returns the mean time in {@code stages} of the timed commits between two quantiles of the latency. */
    private double computeMeanMillis(double lowQuantile, double highQuantile, CommitStage... stages) {
        long totalCount = sumWindow().countTimedCommits();
        double weightedMillis = 0;
        double rank = 0;
        for (CommitGroup group : latencyBuckets.values()) {
            double startRank = Math.max(rank, lowQuantile * totalCount);
            rank += group.countTimedCommits();
            double selectedCount = Math.min(rank, highQuantile * totalCount) - startRank;
            if (selectedCount > 0) {
                weightedMillis += selectedCount
                        * Arrays.stream(stages)
                                .mapToDouble(group::computeMeanMillis)
                                .sum();
            }
        }
        return weightedMillis / ((highQuantile - lowQuantile) * totalCount);
    }

    private static <K> void mergeGroups(Map<K, CommitGroup> target, Map<K, CommitGroup> source) {
        source.forEach((key, group) -> getGroup(target, key).addGroup(group));
    }

    private static <K> CommitGroup getGroup(Map<K, CommitGroup> groups, K key) {
        return groups.computeIfAbsent(key, unused -> new CommitGroup());
    }
}
