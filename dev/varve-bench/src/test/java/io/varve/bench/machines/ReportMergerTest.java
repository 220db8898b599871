package io.varve.bench.machines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.varve.bench.report.Report;
import io.varve.bench.summary.Latencies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportMergerTest {
    @TempDir
    Path directory;

    @Test
    void takesThePercentileOfAllSamples() throws IOException {
        Path fast = writeReport(0, "{}", 1200, 1000);
        Path slow = writeReport(1, "{}", 1600, 1000);

        assertThat(ReportMerger.mergeReports(List.of(fast, slow), 1.6).getText("verdict"))
                .isEqualTo("passed");
        assertThat(ReportMerger.mergeReports(List.of(fast, slow), 1.5).toJson())
                .contains("commit_to_put_p99_ratio is 1.6; expected at most 1.5");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "{\"failed_count\":1} | failed_count is 1",
                "{\"uncertain_count\":2} | uncertain_count is 2",
                "{\"checked_commit_count\":9} | sent 20 commits, and checked 19",
                "{\"node_exited\":true} | The node of machine 1 exited"
            })
    void failsTheVerdict(String overrides, String expectedProblem) throws IOException {
        Report merged = ReportMerger.mergeReports(
                List.of(writeReport(0, "{}", 1000, 1000), writeReport(1, overrides, 1000, 1000)), 1.5);

        assertThat(merged.getText("verdict")).isEqualTo("failed");
        assertThat(merged.toJson()).contains(expectedProblem);
    }

    @Test
    void failedReferenceWritesOrAMissingHistogramFailTheVerdict() throws IOException {
        List<Path> directories =
                List.of(writeReport(0, "{}", 1000, 1000), writeReport(1, "{}", 1000, Latencies.INFINITE_MICROS));
        assertThat(ReportMerger.mergeReports(directories, 1.5).toJson()).contains("commit_to_put_p99_ratio is unknown");

        Files.delete(directories.get(1).resolve(MachineReport.STORE_PUT_HISTOGRAM));
        assertThat(ReportMerger.mergeReports(directories, 1.5).toJson()).contains("store-put.hlog is missing");
    }

    @Test
    void refusesARepeatedMachineAndAnotherRun() throws IOException {
        Path first = writeReport(0, "{}", 1000, 1000);
        Path second = writeReport(1, "{\"run_id\":\"other\"}", 1000, 1000);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> ReportMerger.mergeReports(List.of(first, first), 1.5))
                .withMessageContaining("second report of machine 0");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ReportMerger.mergeReports(List.of(first, second), 1.5))
                .withMessageContaining("belongs to the run other");
    }

    private Path writeReport(int index, String overrides, long commitMicros, long putMicros) throws IOException {
        Path reportDirectory = Files.createDirectory(directory.resolve("machine-" + index));
        Report report = new Report()
                .put("index", index)
                .put("machine_count", 2)
                .put("run_id", "run")
                .put("state", MachineReport.FINISHED)
                .put("sent_commit_count", 10)
                .put("checked_commit_count", 10)
                .putAll(writeHistogram(reportDirectory.resolve(MachineReport.COMMIT_HISTOGRAM), commitMicros)
                        .toReport("commit"))
                .putAll(writeHistogram(reportDirectory.resolve(MachineReport.STORE_PUT_HISTOGRAM), putMicros)
                        .toReport("store_put"))
                .putAll(Report.parseJson(overrides));
        Files.writeString(reportDirectory.resolve(MachineReport.FILE_NAME), report.toJson());
        return reportDirectory;
    }

    private static Latencies writeHistogram(Path file, long micros) throws IOException {
        Latencies latencies = new Latencies();
        latencies.recordMicros(micros);
        latencies.writeFile(file);
        return latencies;
    }
}
