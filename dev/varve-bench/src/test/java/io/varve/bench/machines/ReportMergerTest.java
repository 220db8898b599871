package io.varve.bench.machines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.tuple;

import io.varve.bench.report.Report;
import io.varve.bench.summary.Latencies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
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

        assertThat(ReportMerger.mergeReports(List.of(fast, slow), 1.6, Set.of()).getText("verdict"))
                .isEqualTo("passed");
        assertThat(ReportMerger.mergeReports(List.of(fast, slow), 1.5, Set.of()).toJson())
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
                List.of(writeReport(0, "{}", 1000, 1000), writeReport(1, overrides, 1000, 1000)), 1.5, Set.of());

        assertThat(merged.getText("verdict")).isEqualTo("failed");
        assertThat(merged.toJson()).contains(expectedProblem);
    }

    @Test
    void failedReferenceWritesOrAMissingHistogramFailTheVerdict() throws IOException {
        List<Path> directories =
                List.of(writeReport(0, "{}", 1000, 1000), writeReport(1, "{}", 1000, Latencies.INFINITE_MICROS));
        assertThat(ReportMerger.mergeReports(directories, 1.5, Set.of()).toJson())
                .contains("commit_to_put_p99_ratio is unknown");

        Files.delete(directories.get(1).resolve(MachineReport.STORE_PUT_HISTOGRAM));
        assertThat(ReportMerger.mergeReports(directories, 1.5, Set.of()).toJson())
                .contains("store-put.hlog is missing");
    }

    @Test
    void refusesARepeatedMachineAndAnotherRun() throws IOException {
        Path first = writeReport(0, "{}", 1000, 1000);
        Path second = writeReport(1, "{\"run_id\":\"other\"}", 1000, 1000);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> ReportMerger.mergeReports(List.of(first, first), 1.5, Set.of()))
                .withMessageContaining("second report of machine 0");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ReportMerger.mergeReports(List.of(first, second), 1.5, Set.of()))
                .withMessageContaining("belongs to the run other");
    }

    @Test
    void comparesThePreemptionWindowWithTheMainOne() throws IOException {
        List<Path> directories = List.of(
                writeReport(0, "{\"preemptions\":[{\"second\":5}]}", 1000, 1000), writeReport(1, "{}", 1000, 1000));
        addWindow(directories.get(0), Stage.PREEMPT_WINDOW, 1100, 0);
        addWindow(directories.get(1), Stage.PREEMPT_WINDOW, 1600, 0);

        Report merged = ReportMerger.mergeReports(directories, 1.5, Set.of());
        assertThat(listProblems(merged))
                .containsExactly("preempt_window: commit_to_main_p99_ratio is 1.6; expected at most 1.5");
        assertThat(merged.getNumber("commit_p99_ms")).isEqualTo(1);
        assertThat(merged.getReports("windows"))
                .map(row ->
                        tuple(row.getText("window"), row.getNumber("commit_p99_ms"), row.getNumber("store_put_p99_ms")))
                .containsExactly(tuple("window", 1.0, 1.0), tuple("preempt_window", 1.6, 2.0));
        assertThat(listProblems(ReportMerger.mergeReports(directories, 1.6, Set.of())))
                .isEmpty();
    }

    @Test
    void windowWithoutItsFaultFailsTheVerdict() throws IOException {
        List<Path> directories = List.of(writeReport(0, "{}", 1000, 1000), writeReport(1, "{}", 1000, 1000));
        addWindow(directories.get(0), Stage.PREEMPT_WINDOW, 1000, 0);
        addWindow(directories.get(0), Stage.PAUSE_KILL_WINDOW, 1000, 0);

        assertThat(listProblems(ReportMerger.mergeReports(directories, 1.5, Set.of())))
                .containsExactly("preempt_window: no leader was preempted", "pause_kill_window: no node was paused");
    }

    @Test
    void excusesOnlyThePartitionedHostsAndOnlyInTheFaultWindow() throws IOException {
        List<Path> directories =
                List.of(writeReport(0, "{\"pauses\":[{}]}", 1000, 1000), writeReport(1, "{}", 1000, 1000));
        addWindow(directories.get(0), Stage.FAULT_WINDOW, 1200, 0);
        addWindow(directories.get(1), Stage.FAULT_WINDOW, 2000, 3);

        Report merged = ReportMerger.mergeReports(directories, 1.5, Set.of("host1"));
        assertThat(listProblems(merged)).isEmpty();
        assertThat(merged.getReports("windows").subList(1, 4))
                .map(row -> tuple(row.getText("hosts"), row.getNumber("commit_max_ms"), row.getNumber("failed_count")))
                .containsExactly(tuple("all", 2.0, 3.0), tuple("partitioned", 2.0, 3.0), tuple("others", 1.2, 0.0));
        assertThat(listProblems(ReportMerger.mergeReports(directories, 1.5, Set.of("host0", "host2"))))
                .containsExactly(
                        "--partitioned-hosts has [host2], which match no host's report",
                        "fault_window: failed_count is 3; expected 0");

        addWindow(directories.get(1), Stage.PAUSE_KILL_WINDOW, 1000, 1);
        assertThat(listProblems(ReportMerger.mergeReports(directories, 1.5, Set.of("host1"))))
                .containsExactly("pause_kill_window: failed_count is 1; expected 0");
    }

    private static List<String> listProblems(Report merged) {
        return merged.getReports("problems").stream()
                .map(row -> row.getText("message"))
                .toList();
    }

    /** The window's reference write takes 2 ms. */
    private static void addWindow(Path reportDirectory, Stage stage, long commitMicros, long failedCount)
            throws IOException {
        Path file = reportDirectory.resolve(MachineReport.FILE_NAME);
        Report report = Report.parseJson(Files.readString(file));
        Report figures = new Report()
                .put("failed_count", failedCount)
                .putAll(writeHistogram(
                                reportDirectory.resolve(stage.getFileName(MachineReport.COMMIT_HISTOGRAM)),
                                commitMicros)
                        .toReport("commit"))
                .putAll(writeHistogram(
                                reportDirectory.resolve(stage.getFileName(MachineReport.STORE_PUT_HISTOGRAM)), 2000)
                        .toReport("store_put"));
        report.put("settings", report.getReport("settings").put(stage.getDurationField(), 10))
                .put(stage.getField(), figures);
        Files.writeString(file, report.toJson());
    }

    private Path writeReport(int index, String overrides, long commitMicros, long putMicros) throws IOException {
        Path reportDirectory = Files.createDirectory(directory.resolve("machine-" + index));
        Report report = new Report()
                .put("index", index)
                .put("machine_count", 2)
                .put("role", MachineList.HOST_ROLE)
                .put("address", "host" + index + ":7400")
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
