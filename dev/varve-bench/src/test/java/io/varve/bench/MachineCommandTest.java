package io.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.report.Report;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.localcluster.JavaCommand;
import io.varve.localcluster.JavaProcess;
import io.varve.localcluster.Polling;
import io.varve.localcluster.Ports;
import io.varve.node.options.DurationConverter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Runs each machine as a process on loopback. */
class MachineCommandTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final String SMALL_LOAD =
            "--rate 60 --databases 40 --shards 4 --warmup 1s --seed 1 --clients-per-worker 2 --link-mbit 1000"
                    + " --node-jvm-option=-Xms256m --node-jvm-option=-Xmx256m --node-argument=--http-listen=127.0.0.1:0";

    private final StringWriter output = new StringWriter();
    private final StringWriter errors = new StringWriter();
    private final List<JavaProcess> machines = new ArrayList<>();

    @TempDir
    Path directory;

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    @AfterEach
    void killMachines() {
        machines.forEach(JavaProcess::kill);
    }

    @Tag("slow")
    @Test
    void hostsShareDatabasesAndTheVerdictNeedsEveryReport() throws IOException {
        startMachines("--duration 5s", "store", "host", "host", "store", "host");
        waitForSuccess();

        // The limit is one that any machine meets, because this test has no speed target.
        Report merged = mergeReports(0, "--max-p99-ratio=100000", 0, 1, 2, 3, 4);
        assertThat(merged.getText("verdict")).isEqualTo("passed");
        assertThat(merged.getNumber("sent_commit_count")).isBetween(280.0, 420.0);
        assertThat(merged.getNumber("verified_version_count"))
                .isEqualTo(merged.getNumber("sent_commit_count") - merged.getNumber("sent_conflict_count"));
        assertThat(merged.getNumber("sampled_block_count")).isPositive();
        // One host verifies the busiest database, to which all hosts commit.
        assertThat(Stream.of(readReport(1), readReport(2), readReport(4)))
                .anyMatch(host -> host.getNumber("checked_commit_count") > host.getNumber("sent_commit_count"));
        assertThat(merged.getNumber("ordered_reply_count")).isGreaterThan(merged.getNumber("verified_version_count"));
        assertThat(merged.getReports("phases")).hasSize(8).allMatch(phase -> phase.getNumber("last_finished_s") > 0);
        assertThat(Stream.of("node_cpu_us_per_commit", "usd_per_million_commits")
                        .map(merged::getNumber))
                .allMatch(figure -> figure > 0);
        Map<String, Double> stageMillis = merged.getReports("commit_stages").stream()
                .collect(Collectors.toMap(row -> row.getText("stage"), row -> row.getNumber("typical_ms")));
        assertThat(stageMillis.values()).allMatch(millis -> millis >= 0);
        // The simulator delays each write.
        assertThat(stageMillis.get("store_write")).isGreaterThan(10);
        assertThat(readReport(1).getText("endpoints")).startsWith("varve://");
        assertThat(readReport(3).getNumber("cpu_utilization")).isPositive();

        assertThat(mergeReports(1, "--max-p99-ratio=0.01", 0, 1, 2, 3, 4).toJson())
                .contains("expected at most 0.01");
        assertThat(mergeReports(1, "--max-p99-ratio=100000", 0, 1, 2, 3).toJson())
                .contains("The reports of the machines [4] are missing");
    }

    @Tag("slow")
    @Test
    void mergeReportsADoubledAndALostCommit() throws IOException {
        startMachines("--duration 20s", "store", "host", "host");
        waitForState(1, "loading");
        try (VarveClient client = VarveClient.builder()
                .endpoints(readReport(1).getText("endpoints"))
                .build()) {
            Database doubled = client.getDatabase("bench-0");
            Database lost = client.getDatabase("bench-1");
            Polling.waitUntil(
                    "the first commits",
                    TIMEOUT,
                    () -> Stream.of(doubled, lost)
                            .allMatch(database -> database.getSnapshot().getVersion() > 0));
            Snapshot first = doubled.getSnapshot(1);
            byte[] block = first.readBlock(
                    LoadSpec.TABLE,
                    first.listBlocks(LoadSpec.TABLE).iterator().next().getId());
            doubled.newCommit().addBlock(LoadSpec.TABLE, block).commit();
            client.dropDatabase("bench-1");
            client.createDatabase("bench-1");
        }
        machines.forEach(machine -> machine.waitForExit(TIMEOUT));

        assertThat(mergeReports(1, "--max-p99-ratio=100000", 0, 1, 2).toJson())
                .contains("Database bench-0: no acknowledged or uncertain commit explains version")
                .containsPattern("Database bench-1: acknowledged version \\d+ is lost");
    }

    @Tag("slow")
    @Test
    void reportsSurviveAKilledHost() throws IOException {
        startMachines("--duration 10s", "store", "host", "host");
        waitForState(2, "loading");
        machines.get(2).kill();
        waitForField(1, "store_put_p99_ms");
        waitForField(1, "commit_p99_ms");
        killMachines();

        Report merged = mergeReports(1, "--max-p99-ratio=100000", 0, 1, 2);
        assertThat(merged.toJson()).contains("Machine 2 stopped while loading", "Machine 1 stopped while draining");
        assertThat(merged.getNumber("acknowledged_count")).isPositive();
        assertThat(readReport(2).getNumber("memory_utilization")).isPositive();
    }

    @Tag("slow")
    @Test
    void survivorsAreVerifiedAfterAPreemptionAndTheLossOfAHost() throws IOException {
        startMachines("--duration 20s --preempt kill --preempt-interval 6s", "store", "host", "host", "host");
        waitForState(3, "loading");
        try (VarveClient client = VarveClient.builder()
                .endpoints(readReport(1).getText("endpoints"))
                .build()) {
            // With three hosts at equal rates, all but one run in 100,000 has a commit of the third among these.
            Polling.waitUntil(
                    "30 commits",
                    TIMEOUT,
                    () -> client.getDatabase("bench-0").getSnapshot().getVersion() >= 30);
        }
        machines.remove(3).kill();
        waitForSuccess();

        Report merged = mergeReports(1, "--max-p99-ratio=100000", 0, 1, 2, 3);
        assertThat(merged.toJson()).contains("Machine 3 stopped while loading").doesNotContain("exited during");
        assertThat(merged.getNumber("violation_count")).isZero();
        assertThat(merged.getNumber("checked_commit_count")).isEqualTo(merged.getNumber("sent_commit_count"));
        assertThat(merged.getNumber("unattributed_version_count")).isPositive();
        assertThat(merged.getReports("preemptions")).isNotEmpty();
    }

    @Tag("slow")
    @Test
    void consecutiveWindowsHaveTheirOwnFaultsAndFigures() throws IOException {
        startMachines(
                "--duration 4s --preempt kill --preempt-interval 6s --preempt-window 9s --pause-kill-window 12s --fault-window 2s",
                "store",
                "host",
                "host",
                "host");
        waitForState(0, "loading");
        List<String[]> times = Files.readAllLines(getReportDirectory(0).resolve("windows.csv")).stream()
                .skip(1)
                .map(line -> line.split(",", -1))
                .toList();
        waitForSuccess();

        Report merged = mergeReports(0, "--max-p99-ratio=100000", 0, 1, 2, 3);
        List<Report> windows = merged.getReports("windows");
        assertThat(windows)
                .map(row -> row.getText("window"))
                .containsExactly("window", "preempt_window", "pause_kill_window", "fault_window");
        assertThat(windows)
                .allMatch(row ->
                        row.getNumber("usd_per_million_commits") > 0 && row.getNumber("commit_to_put_p99_ratio") > 0);
        assertThat(times)
                .hasSize(4)
                .allSatisfy(row -> assertThat(readReport(0)
                                        .getReport("stages")
                                        .getReport(row[0])
                                        .getNumber("start_epoch_ms")
                                / 1e3)
                        .isCloseTo(Double.parseDouble(row[1]), within(1.9)));
        assertThat(merged.getReports("preemptions")).singleElement().matches(row -> row.getNumber("second") == 7);
        assertThat(merged.getReports("pauses")).singleElement().matches(row -> row.getNumber("second") >= 15);
        assertThat(merged.getNumber("acknowledged_count"))
                .isEqualTo(windows.get(0).getNumber("acknowledged_count"));
        // The profile describes only the main window, which has 240 of 1,650 expected commits.
        assertThat(merged.getReports("database_classes").get(0).getNumber("commit_count"))
                .isBetween(150.0, 330.0);
        assertThat(merged.getNumber("checked_commit_count")).isGreaterThan(1400);
    }

    @Tag("slow")
    @Test
    void aMachineWithOtherSettingsAbortsTheRun() throws IOException {
        writeMachineList("store", "host");
        startMachine(0, "--duration 5s");
        waitForField(0, "run_id");
        startMachine(1, "--duration 6s");

        machines.forEach(machine -> assertThat(machine.waitForExit(TIMEOUT)).isNotZero());
        assertThat(mergeReports(1, "--max-p99-ratio=100000", 0, 1).toJson())
                .contains("Machine 0 stopped while starting: Aborted", "This machine has the settings");
    }

    @ParameterizedTest
    @CsvSource({
        "store host, --index 2 --link-mbit 1, expected 0 to 1",
        "store host, --index 0 --link-mbit 0, --link-mbit is 0.0",
        "store host, --index 0 --link-mbit 1 --databases 1, expected at least 2",
        "store host, --index 0 --link-mbit 1 --nodes 5, --nodes does not apply to machine",
        "store host, --index 0 --link-mbit 1 --preempt-window 5s, --preempt-window needs --preempt",
        "store host, --index 0 --link-mbit 1 --pause-kill-window 5s, expected 0 or at least 11 s",
        "store host, --index 0 --link-mbit 1, --dir is missing",
        "host host, --index 0 --link-mbit 1, at least one store",
        "store node, --index 0 --link-mbit 1, has the line 'node"
    })
    void refusesInvalidOptions(String roles, String arguments, String expectedMessage) throws IOException {
        writeMachineList(roles.split(" "));

        assertThat(executeCommand("machine --machines " + directory.resolve("machines") + " " + arguments))
                .isNotZero();
        assertThat(errors.toString()).contains(expectedMessage);
    }

    private void startMachines(String arguments, String... roles) throws IOException {
        writeMachineList(roles);
        IntStream.range(0, roles.length).forEach(index -> startMachine(index, arguments));
    }

    private void writeMachineList(String... roles) throws IOException {
        Files.write(
                directory.resolve("machines"),
                Stream.of(roles)
                        .map(role -> role + " 127.0.0.1:" + Ports.allocatePorts(1))
                        .toList());
    }

    private void startMachine(int index, String arguments) {
        machines.add(new JavaCommand(MachineCommandTest.class.getName(), directory.resolve(index + ".log"))
                .addJvmOptions(List.of("-Xmx512m"))
                .addArguments(List.of(
                        "machine",
                        "--machines=" + directory.resolve("machines"),
                        "--index=" + index,
                        "--dir=" + getReportDirectory(index)))
                .addArguments(List.of((SMALL_LOAD + " " + arguments).split(" ")))
                .start());
    }

    private void waitForSuccess() {
        machines.forEach(machine -> assertThat(machine.waitForExit(TIMEOUT))
                .as(machine::readLogTail)
                .isZero());
    }

    private void waitForState(int index, String state) {
        Polling.waitUntil(
                "the state " + state,
                TIMEOUT,
                () -> readLiveField(index, "state").equals(state));
    }

    private void waitForField(int index, String field) {
        Polling.waitUntil(
                "the field " + field,
                TIMEOUT,
                () -> !readLiveField(index, field).isEmpty());
    }

    private String readLiveField(int index, String field) {
        machines.get(index).checkAlive();
        return readReport(index).getText(field);
    }

    private Report readReport(int index) {
        Path file = getReportDirectory(index).resolve("report.json");
        try {
            return Files.exists(file) ? Report.parseJson(Files.readString(file)) : new Report();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path getReportDirectory(int index) {
        return directory.resolve("machine-" + index);
    }

    private Report mergeReports(int expectedExitCode, String option, int... indexes) throws IOException {
        List<String> directories = IntStream.of(indexes)
                .mapToObj(index -> getReportDirectory(index).toString())
                .toList();
        assertThat(executeCommand("merge-machines --output json " + option + " " + String.join(" ", directories)))
                .as(() -> output + "\n" + errors)
                .isEqualTo(expectedExitCode);
        return Report.parseJson(output.toString());
    }

    private int executeCommand(String arguments) {
        output.getBuffer().setLength(0);
        return createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(arguments.split(" "));
    }

    private static CommandLine createCommandLine() {
        return new CommandLine(new BenchCommand())
                .registerConverter(Duration.class, new DurationConverter())
                .setCaseInsensitiveEnumValuesAllowed(true);
    }
}
