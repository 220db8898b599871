package io.varve.bench.machines;

import io.varve.bench.report.Report;
import io.varve.bench.summary.Latencies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.DoubleStream;

/** The latencies and counts of some hosts in one window. */
final class WindowTotals {
    static final List<String> ERROR_COUNTS = List.of("failed_count", "uncertain_count", "failed_read_count");

    private final Stage stage;
    private final Consumer<String> problems;
    private final List<Report> hosts = new ArrayList<>();
    private final Latencies commits = new Latencies();
    private final Latencies puts = new Latencies();

    /** {@code problems} gets a message for each missing histogram. */
    WindowTotals(Stage stage, Consumer<String> problems) {
        this.stage = stage;
        this.problems = problems;
    }

    /** {@code directory} holds {@code report} and its histograms. */
    void addHost(Report report, Path directory) throws IOException {
        Report figures = stage == Stage.WINDOW ? report : report.getReport(stage.getField());
        hosts.add(figures);
        if (!figures.getText("commit_p99_ms").isEmpty()) {
            mergeHistogram(commits, directory.resolve(stage.getFileName(MachineReport.COMMIT_HISTOGRAM)), problems);
        }
        if (!figures.getText("store_put_p99_ms").isEmpty()) {
            mergeHistogram(puts, directory.resolve(stage.getFileName(MachineReport.STORE_PUT_HISTOGRAM)), problems);
        }
    }

    static void mergeHistogram(Latencies total, Path file, Consumer<String> problems) throws IOException {
        if (Files.exists(file)) {
            total.mergeFile(file);
        } else {
            problems.accept("The histogram " + file + " is missing");
        }
    }

    Latencies getCommits() {
        return commits;
    }

    Latencies getPuts() {
        return puts;
    }

    long sumCount(String field) {
        return (long) streamValues(field).sum();
    }

    /** Returns NaN without samples, or if the reference writes at {@code percentile} failed. */
    double computePutRatio(double percentile) {
        double putMillis = puts.getMillis(percentile);
        return putMillis < Latencies.INFINITE_MICROS / 1e3 ? commits.getMillis(percentile) / putMillis : Double.NaN;
    }

    double computeP99Ratio(WindowTotals baseline) {
        return commits.getMillis(99) / baseline.commits.getMillis(99);
    }

    /** {@code host_count} counts the hosts that have reported their commits. */
    Report toReport() {
        Report report = new Report()
                .put("host_count", streamValues("acknowledged_count").count())
                .put("commits_per_second", streamValues("commits_per_second").sum())
                .putAll(commits.toReport("commit"))
                .put("commit_max_ms", commits.getMillis(100))
                .put("acknowledged_count", sumCount("acknowledged_count"))
                .put("conflict_count", sumCount("conflict_count"));
        ERROR_COUNTS.forEach(field -> report.put(field, sumCount(field)));
        return report.put("read_max_ms", streamValues("read_max_ms").max().orElse(Double.NaN))
                .put("store_put_p50_ms", puts.getMillis(50))
                .put("store_put_p99_ms", puts.getMillis(99))
                .put("store_put_max_ms", puts.getMillis(100))
                .put("commit_to_put_p50_ratio", computePutRatio(50))
                .put("commit_to_put_p99_ratio", computePutRatio(99));
    }

    private DoubleStream streamValues(String field) {
        return hosts.stream().mapToDouble(host -> host.getNumber(field)).filter(Double::isFinite);
    }
}
