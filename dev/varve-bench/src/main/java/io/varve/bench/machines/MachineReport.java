package io.varve.bench.machines;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.machines.ResourceUsage.Counters;
import io.varve.bench.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One machine's report file. It is replaced atomically at each change and each second, so a killed process leaves its last state
 * and figures. Under {@code stages}, it has the start and end of each {@link Stage}, and the increase of each counter in it.
 * The saturation figures describe the start until the load begins, and from then on only the load. Thread-safe.
 */
final class MachineReport implements AutoCloseable {
    static final String FILE_NAME = "report.json";
    static final String COMMIT_HISTOGRAM = "commit.hlog";
    static final String STORE_PUT_HISTOGRAM = "store-put.hlog";
    static final String READ_HISTOGRAM = "read.hlog";
    static final String WINDOWS_FILE_NAME = "windows.csv";
    static final String FINISHED = "finished";

    private static final Path PROC_DIRECTORY = Path.of("/proc");
    private static final int METER_INTERVAL_SECONDS = 5;

    /** A source of counters that may block for a few seconds. */
    interface Meter {
        void recordCounters(CounterTotals totals) throws IOException;
    }

    private final Report fields = new Report();
    private final Report stages = new Report();
    private final CounterTotals totals = new CounterTotals();
    private final List<Meter> meters = new CopyOnWriteArrayList<>();
    private final List<Runnable> processSamplers = new CopyOnWriteArrayList<>();
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(2);
    private final MachinePlan plan;
    private final Path file;
    private final PrintWriter progress;
    private ResourceUsage usage;
    private Counters counters;
    private boolean isLoadOver;
    private @Nullable SampleFile samples;
    private @Nullable Stage stage;
    private long stageStartMillis;
    private Map<String, Double> stageStartTotals;

    MachineReport(MachinePlan plan, Path directory, PrintWriter progress) throws IOException {
        this.plan = plan;
        this.progress = progress;
        file = Files.createDirectories(directory).resolve(FILE_NAME);
        checkArgument(!Files.exists(file), "%s exists; give each run and machine its own --dir", file);
        usage = new ResourceUsage(plan.linkMbitPerSecond());
        counters = ResourceUsage.readCounters(PROC_DIRECTORY, System.nanoTime());
        counters.recordTotals(totals);
        fields.put("index", plan.machineIndex())
                .put("machine_count", plan.machines().all().size())
                .put("role", plan.getMachine().role())
                .put("address", plan.getMachine().address())
                .put("cpu_count", Runtime.getRuntime().availableProcessors())
                .put("processor", ResourceUsage.readProcessorName(PROC_DIRECTORY))
                .put("stages", stages);
        stage = Stage.START;
        stageStartMillis = ManagementFactory.getRuntimeMXBean().getStartTime();
        stageStartTotals = totals.copyTotals();
        addProcess(
                "benchmark",
                () -> ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO));
        setState(Stage.START.state);
        timer.scheduleWithFixedDelay(this::sampleSecond, 1, 1, TimeUnit.SECONDS);
        timer.scheduleWithFixedDelay(this::readMeters, 1, METER_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    /** Counts {@code cpuTime} as {@code NAME_cpu_ms}. */
    void addProcess(String name, Supplier<Duration> cpuTime) {
        processSamplers.add(() ->
                totals.recordCounter(name + "_cpu_ms", (double) cpuTime.get().toMillis()));
    }

    void addMeter(Meter meter) {
        meters.add(meter);
    }

    void removeMeter(Meter meter) {
        meters.remove(meter);
    }

    void setState(String state) {
        progress.println("Machine " + plan.machineIndex() + ": " + state);
        putAll(new Report().put("state", state));
    }

    /** Ends the current stage, if there is one, and starts {@code next}. Null starts none. */
    void switchStage(@Nullable Stage next) {
        readMeters();
        synchronized (this) {
            sampleMachine();
            recordStage(/* isComplete= */ true);
            stage = next;
            stageStartMillis = System.currentTimeMillis();
            stageStartTotals = totals.copyTotals();
            if (next == null || next.state.equals(fields.getText("state"))) {
                putAll(new Report());
            } else {
                setState(next.state);
            }
        }
    }

    /** Blocks during the warm-up and all windows, and records each. */
    void recordLoad(RunClock clock, @Nullable Stage nextStage) throws IOException {
        Window window = plan.hostLoad().window();
        writeWindowTimes(clock);
        switchStage(Stage.WARM_UP);
        synchronized (this) {
            usage = new ResourceUsage(plan.linkMbitPerSecond());
            samples = new SampleFile(file.resolveSibling(SampleFile.FILE_NAME), clock, window, totals);
        }
        clock.waitUntil(window.startMicros());
        for (MeasuredWindow measured : plan.listWindows()) {
            switchStage(measured.stage());
            clock.waitUntil(measured.interval().endMicros());
        }
        switchStage(nextStage);
        synchronized (this) {
            isLoadOver = true;
        }
    }

    synchronized boolean hasLoadEnded() {
        return isLoadOver;
    }

    void recordLogs(Path logDirectory) throws IOException {
        putAll(new Report()
                .put("log_messages", LogExcerpt.writeExcerpt(logDirectory, file.resolveSibling(LogExcerpt.FILE_NAME))));
    }

    synchronized void putAll(Report figures) {
        replaceFile(file, fields.putAll(figures).toJson());
    }

    /** Adds {@code figures} to those of a window. The main window's are at the top level. */
    synchronized void putWindowFigures(Stage window, Report figures) {
        putAll(
                window == Stage.WINDOW
                        ? figures
                        : new Report()
                                .put(
                                        window.getField(),
                                        fields.getReport(window.getField()).putAll(figures)));
    }

    /** Omits the counters, which only a merge makes readable. */
    synchronized Report copyFields() {
        return new Report().putAll(fields).omitFields("stages", "log_messages");
    }

    @Override
    public void close() {
        timer.shutdown();
    }

    /** Lets a tool outside the benchmark schedule its faults. */
    private void writeWindowTimes(RunClock clock) {
        double originSeconds = System.currentTimeMillis() / 1e3 - clock.getMicros() / 1e6;
        StringBuilder rows = new StringBuilder("window,start_epoch_seconds,end_epoch_seconds\n");
        for (MeasuredWindow window : plan.listWindows()) {
            rows.append(String.format(
                    Locale.ROOT,
                    "%s,%.3f,%.3f%n",
                    window.stage().getField(),
                    originSeconds + window.interval().startMicros() / 1e6,
                    originSeconds + window.interval().endMicros() / 1e6));
        }
        replaceFile(file.resolveSibling(WINDOWS_FILE_NAME), rows.toString());
    }

    private static void replaceFile(Path target, String text) {
        Path temporaryFile = target.resolveSibling(target.getFileName() + ".tmp");
        try {
            Files.writeString(temporaryFile, text);
            Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + target, e);
        }
    }

    private void recordStage(boolean isComplete) {
        if (stage != null) {
            Report figures = new Report()
                    .put("is_complete", isComplete)
                    .put("start_epoch_ms", stageStartMillis)
                    .put("end_epoch_ms", System.currentTimeMillis());
            CounterTotals.subtractTotals(totals.copyTotals(), stageStartTotals).forEach((name, increase) -> {
                if (Math.round(increase) != 0) {
                    figures.put(name, Math.round(increase));
                }
            });
            stages.put(stage.getField(), figures);
        }
    }

    private void readMeters() {
        for (Meter meter : meters) {
            try {
                meter.recordCounters(totals);
            } catch (IOException | RuntimeException e) {
                // A node that restarts has no metrics for some seconds.
                totals.addAmount("failed_meter_reads", 1);
            }
        }
    }

    private Counters sampleMachine() {
        try {
            Counters current = ResourceUsage.readCounters(PROC_DIRECTORY, System.nanoTime());
            current.recordTotals(totals);
            processSamplers.forEach(Runnable::run);
            return current;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + PROC_DIRECTORY, e);
        }
    }

    private synchronized void sampleSecond() {
        try {
            Counters previous = counters;
            counters = sampleMachine();
            recordStage(/* isComplete= */ false);
            if (!isLoadOver) {
                usage.addInterval(previous, counters);
                if (samples != null) {
                    samples.appendRow();
                }
            }
            putAll(usage.toReport());
        } catch (IOException | RuntimeException e) {
            // An exception would cancel all later samples.
            progress.println("Cannot sample the machine's resources: " + e);
        }
    }
}
