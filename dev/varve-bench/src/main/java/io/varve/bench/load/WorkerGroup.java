package io.varve.bench.load;

import static com.google.common.base.Preconditions.checkState;

import io.varve.bench.report.Report;
import io.varve.localcluster.JavaCommand;
import io.varve.localcluster.JavaProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** The processes that offer one load together. Each runs {@link Worker}. */
public final class WorkerGroup implements AutoCloseable {
    public static final int DEFAULT_STALL_SECONDS = 4;

    private final List<JavaProcess> processes = new ArrayList<>();
    private final List<Path> logFiles = new ArrayList<>();

    /** What the workers recorded. */
    public record Results(List<OperationLog> logs, Report driverReport) {}

    /**
     * Starts the processes without waiting for them.
     *
     * @param commandFactory makes a worker's command from the path of its stderr file
     * @param filePrefix the start of the paths of the workers' files
     */
    public WorkerGroup(Function<Path, JavaCommand> commandFactory, String address, LoadSpec spec, Path filePrefix)
            throws IOException {
        this(commandFactory, address, spec, filePrefix, 0, 1);
    }

    /** Starts the workers of one of {@code hostCount} hosts that each offer {@code spec} to the same databases. */
    public WorkerGroup(
            Function<Path, JavaCommand> commandFactory,
            String address,
            LoadSpec spec,
            Path filePrefix,
            int hostIndex,
            int hostCount)
            throws IOException {
        for (int index = 0; index < spec.workerCount(); index++) {
            String logFile = filePrefix + "-" + index + ".operations";
            JavaProcess process = commandFactory
                    .apply(Path.of(filePrefix + "-" + index + ".log"))
                    .addDefaultJvmOptions(createJvmOptions(spec))
                    .piped()
                    .start();
            processes.add(process);
            logFiles.add(Path.of(logFile));
            process.writeLine(Worker.JSON.writeValueAsString(new Worker.Assignment(
                    spec, hostIndex * spec.workerCount() + index, hostCount * spec.workerCount(), address, logFile)));
        }
    }

    public void waitUntilReady() {
        for (JavaProcess process : processes) {
            String line = readLine(process);
            checkState(
                    line.equals(Worker.READY),
                    "Worker %s printed '%s'; expected '%s'",
                    process.getPid(),
                    line,
                    Worker.READY);
        }
    }

    public void startLoad(Instant startTime) {
        processes.forEach(process -> process.writeLine(startTime.toString()));
    }

    public Duration getCpuTime() {
        return processes.stream().map(JavaProcess::getCpuTime).reduce(Duration.ZERO, Duration::plus);
    }

    public Results waitForResults() throws IOException {
        Report driverReport = new Report();
        for (JavaProcess process : processes) {
            driverReport.putAll(Report.parseJson(readLine(process)));
        }
        List<OperationLog> logs = new ArrayList<>();
        for (Path file : logFiles) {
            logs.add(OperationLog.mapFile(file));
            Files.delete(file);
        }
        return new Results(logs, driverReport);
    }

    @Override
    public void close() {
        processes.forEach(JavaProcess::kill);
    }

    /** Returns the next line of a worker, or fails with the end of its log. */
    public static String readLine(JavaProcess process) {
        String line = process.readLine();
        if (line == null) {
            throw new IllegalStateException("Worker " + process.getPid() + " exited early:\n" + process.readLogTail());
        }
        return line;
    }

    /** Returns the heap whose third holds the requests of a stall of {@code stallSeconds}. */
    public static long computeHeapMib(LoadSpec spec, int stallSeconds) {
        Traffic traffic = spec.traffic();
        double requestBytes = traffic.blockSizes().getMeanBytes() + LoadGenerator.REQUEST_OVERHEAD_BYTES;
        long bytesPerSecond = (long)
                (Collections.max(spec.rateFactors()) * traffic.commitsPerSecond() * requestBytes / spec.workerCount());
        // A block of JSON is five times its stored size, and the corpus and the templates are larger still.
        long contentMib = traffic.payload().equals(Payload.DEFAULT)
                ? 0
                : traffic.blockSizes().highBytes() >> 13;
        return Math.min(
                4096, 192 + contentMib + spec.clientsPerWorker() / 4 + ((3 * bytesPerSecond * stallSeconds) >> 20));
    }

    private static List<String> createJvmOptions(LoadSpec spec) {
        long heapMib = computeHeapMib(spec, DEFAULT_STALL_SECONDS);
        // Without a limit, each of many JVMs sizes its thread pools for the whole machine.
        int processorCount = Math.max(2, Runtime.getRuntime().availableProcessors() / spec.workerCount());
        return List.of(
                "-Xms" + heapMib + "m",
                "-Xmx" + heapMib + "m",
                // The operation log doubles up to 2 GiB, and the default limit is the heap size.
                "-XX:MaxDirectMemorySize=8g",
                "-XX:+AlwaysPreTouch",
                "-XX:+IgnoreUnrecognizedVMOptions",
                "-XX:+UseTransparentHugePages",
                "-XX:ActiveProcessorCount=" + processorCount);
    }
}
