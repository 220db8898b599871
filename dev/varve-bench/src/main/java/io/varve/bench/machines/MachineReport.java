package io.varve.bench.machines;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.machines.ResourceUsage.Counters;
import io.varve.bench.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/**
 * One machine's report file. It is replaced atomically at each change and each second, so a killed process leaves its last state
 * and resource figures. Those describe the start until {@link #startLoad}, and from then on only the load. Thread-safe.
 */
final class MachineReport implements AutoCloseable {
    static final String FILE_NAME = "report.json";
    static final String COMMIT_HISTOGRAM = "commit.hlog";
    static final String STORE_PUT_HISTOGRAM = "store-put.hlog";
    static final String FINISHED = "finished";

    private static final Path PROC_DIRECTORY = Path.of("/proc");

    private final Report fields = new Report();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final MachinePlan plan;
    private final Path file;
    private final PrintWriter progress;
    private final ScheduledFuture<?> sampling;
    private ResourceUsage usage;
    private Counters counters;

    MachineReport(MachinePlan plan, Path directory, PrintWriter progress) throws IOException {
        this.plan = plan;
        this.progress = progress;
        file = Files.createDirectories(directory).resolve(FILE_NAME);
        checkArgument(!Files.exists(file), "%s exists; give each run and machine its own --dir", file);
        usage = new ResourceUsage(plan.linkMbitPerSecond());
        counters = ResourceUsage.readCounters(PROC_DIRECTORY, System.nanoTime());
        fields.put("index", plan.machineIndex())
                .put("machine_count", plan.machines().all().size())
                .put("role", plan.getMachine().role())
                .put("address", plan.getMachine().address());
        setState("starting");
        sampling = timer.scheduleWithFixedDelay(this::sampleResources, 1, 1, TimeUnit.SECONDS);
    }

    void setState(String state) {
        progress.println("Machine " + plan.machineIndex() + ": " + state);
        putAll(new Report().put("state", state));
    }

    synchronized void startLoad() {
        usage = new ResourceUsage(plan.linkMbitPerSecond());
        setState("loading");
    }

    void endLoad() {
        sampling.cancel(false);
        setState("draining");
    }

    synchronized void putAll(Report figures) {
        Path temporaryFile = file.resolveSibling(FILE_NAME + ".tmp");
        try {
            Files.writeString(temporaryFile, fields.putAll(figures).toJson());
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write the report " + file, e);
        }
    }

    synchronized Report copyFields() {
        return new Report().putAll(fields);
    }

    @Override
    public void close() {
        timer.shutdown();
    }

    private synchronized void sampleResources() {
        try {
            Counters previous = counters;
            counters = ResourceUsage.readCounters(PROC_DIRECTORY, System.nanoTime());
            usage.addInterval(previous, counters);
            putAll(usage.toReport());
        } catch (IOException | RuntimeException e) {
            // An exception would cancel all later samples.
            progress.println("Cannot sample the machine's resources: " + e);
        }
    }
}
