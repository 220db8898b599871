package io.varve.bench.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.LoggedOperation.Kind;
import io.varve.bench.load.LoggedOperation.Result;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.Traffic;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadSummaryTest {
    private static final double INFINITE_MILLIS = 3_600_000;
    private static final Window WINDOW = new Window(1_000_000, 3_000_000);
    private static final LoadSpec SPEC =
            new LoadSpec(Traffic.ofAppends(1, 2, BlockSizes.ofFixed(64)), WINDOW, 1, 1, "test", 1);
    private static final int[] SHARDS = {0, 1};

    private final OperationLog log = new OperationLog();

    @ParameterizedTest
    @CsvSource({"FAILED, failed_count", "UNCERTAIN, uncertain_count", "UNANSWERED, uncertain_count"})
    void countsCommitsWithoutSuccessAsInfinitelySlow(Result result, String countField) {
        for (int index = 0; index < 100; index++) {
            logCommit(0, 1500, 1540, index < 2 ? result : Result.SUCCEEDED);
        }
        Report report = summarizeLog().toReport();
        assertThat(report.getNumber("commit_p50_ms")).isCloseTo(40, withinPercentage(0.2));
        assertThat(report.getNumber("commit_p99_ms")).isEqualTo(INFINITE_MILLIS);
        assertThat(report.getNumber(countField)).isEqualTo(2);
    }

    @Test
    void excludesWarmUpAndConflictsFromLatencyAndBacklogFromThroughput() {
        logCommit(0, 0, 900, Result.SUCCEEDED);
        logCommit(0, 500, 600, Result.FAILED);
        logCommit(0, 1000, 1800, Result.CONFLICT);
        logCommit(0, 1000, 1010, Result.SUCCEEDED);
        logCommit(0, 2990, 3090, Result.SUCCEEDED);
        logCommit(0, 3000, 3100, Result.FAILED);
        Report report = summarizeLog().toReport();
        assertThat(report.getNumber("commit_max_ms")).isCloseTo(100, withinPercentage(0.2));
        assertThat(report.getNumber("commits_per_second")).isEqualTo(0.5);
        assertThat(report.getNumber("conflict_count")).isEqualTo(1);
        assertThat(report.getNumber("failed_count")).isZero();
        assertThat(report.getNumber("warmup_error_count")).isEqualTo(1);
    }

    @Test
    void measuresStallOfOneShardButNotIdleTime() {
        logCommit(0, 1000, 1040, Result.SUCCEEDED);
        logCommit(0, 2000, 2300, Result.SUCCEEDED);
        logCommit(1, 2100, 2140, Result.SUCCEEDED);
        logCommit(0, 2200, 2280, Result.SUCCEEDED);
        assertThat(WriteStalls.findLongestMillis(List.of(log), SHARDS, WINDOW)).isEqualTo(280);

        logCommit(1, 2500, 2501, Result.FAILED);
        assertThat(WriteStalls.findLongestMillis(List.of(log), SHARDS, WINDOW)).isEqualTo(INFINITE_MILLIS);
    }

    @Test
    void writesTimeSeriesByScheduledTime(@TempDir Path directory) throws IOException {
        logCommit(0, 1199, 1201, Result.SUCCEEDED);
        TimeSeries.writeFile(directory.resolve("series.csv"), WINDOW, List.of(log));
        assertThat(Files.readAllLines(directory.resolve("series.csv")))
                .hasSize(31)
                .contains("0.1,1,2.0,2.0,2.0,0,,,", "0.2,0,,,,0,,,");
    }

    @Test
    void mergesHistogramFiles(@TempDir Path directory) throws IOException {
        logCommit(0, 1000, 1002, Result.SUCCEEDED);
        summarizeLog().getCommitLatencies().writeFile(directory.resolve("first"));
        logCommit(0, 1000, 1001, Result.FAILED);
        summarizeLog().getCommitLatencies().writeFile(directory.resolve("second"));
        Path malformed = Files.writeString(directory.resolve("malformed"), "text\n");

        Latencies merged = new Latencies();
        merged.mergeFile(directory.resolve("first"));
        merged.mergeFile(directory.resolve("second"));

        assertThat(merged.getCount()).isEqualTo(3);
        assertThat(merged.getMillis(50)).isEqualTo(2);
        assertThat(merged.getMillis(99)).isEqualTo(INFINITE_MILLIS);
        assertThatThrownBy(() -> merged.mergeFile(malformed)).hasMessageContaining("malformed is not a histogram");
    }

    private LoadSummary summarizeLog() {
        return new LoadSummary(SPEC, List.of(log));
    }

    private void logCommit(int databaseIndex, long scheduledMillis, long completionMillis, Result result) {
        LoggedOperation commit = log.appendOperation();
        commit.setSchedule(Kind.COMMIT, scheduledMillis * 1000, databaseIndex);
        commit.setResult(result, completionMillis * 1000);
    }
}
