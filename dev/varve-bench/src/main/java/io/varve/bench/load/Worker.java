package io.varve.bench.load;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.varve.bench.report.Report;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;

/**
 * The body of a worker process. It reads an {@link Assignment} from stdin, prints {@link #READY}, reads the start time,
 * runs, writes its log to a file and prints the driver's report. {@link WorkerGroup} is the other side.
 */
public final class Worker {
    /** Outlasts the client's timeout. A call that is still waiting in the client would otherwise count as uncertain. */
    public static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(65);

    static final String READY = "ready";

    // Jackson also writes the records' derived getters, which the constructors do not take.
    static final ObjectMapper JSON = new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    /** Building, encoding and compressing rows takes a sender this many times as long as a raw block of their size. */
    private static final int ROW_COST_FACTOR = 4;

    private static final int MAX_SENDER_COUNT = 4;
    /** About half of what one thread can compress, in stored bytes. */
    private static final double SENDER_BYTES_PER_SECOND = 56e6;
    /** Compressing a block of this stored size delays the next request by about a millisecond. */
    private static final int LARGE_BLOCK_BYTES = 32 << 10;

    /** A busier worker wakes once a millisecond, because a wakeup for each request would take cores from the nodes. */
    private static final int MAX_WAKEUPS_PER_SECOND = 20_000;

    record Assignment(LoadSpec spec, int workerIndex, int totalWorkerCount, String address, String logFile) {}

    private Worker() {}

    /** Runs the driver that {@code driverFactory} makes for the address of the system under test, then exits. */
    public static void runProcess(BiFunction<String, LoadSpec, Driver> driverFactory) throws IOException {
        // A driver's threads would otherwise keep a failed process alive, and its parent waiting.
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        Assignment assignment = JSON.readValue(input.readLine(), Assignment.class);
        LoadSpec spec = assignment.spec();
        RandomGenerator random =
                new SplittableRandom(new SplittableRandom(spec.seed()).nextLong() + assignment.workerIndex());
        OperationLog log = Schedule.createLog(spec, assignment.workerIndex(), assignment.totalWorkerCount(), random);
        Driver driver = driverFactory.apply(assignment.address(), spec);
        long maxInFlightBytes = Runtime.getRuntime().maxMemory() / 3;
        LoadGenerator generator = new LoadGenerator(log, spec.traffic(), driver, maxInFlightBytes, random);
        System.out.println(READY);

        int tickMicros =
                spec.traffic().getOperationsPerSecond() / spec.workerCount() > MAX_WAKEUPS_PER_SECOND ? 1000 : 1;
        int senderCount = Math.max(driver.getMinSenderCount(), computeSenderCount(spec));
        generator.runSchedule(new RunClock(Instant.parse(input.readLine())), senderCount, tickMicros);
        Report report = driver.finishRun(log);
        log.writeFile(Path.of(assignment.logFile()));
        System.out.println(report.toJson());
        // The parent may not have read this process's CPU time yet.
        input.readLine();
        System.exit(0);
    }

    /** Uses as few threads as keep the schedule, because each sleep and wake-up costs as much as a request. */
    private static int computeSenderCount(LoadSpec spec) {
        double blockBytes = spec.traffic().blockSizes().getMeanBytes();
        double bytesPerSecond = Math.max(blockBytes, LoadGenerator.REQUEST_OVERHEAD_BYTES)
                * spec.traffic().commitsPerSecond()
                * (spec.traffic().stress().appendsRows() ? ROW_COST_FACTOR : 1)
                / spec.workerCount();
        return blockBytes >= LARGE_BLOCK_BYTES
                ? MAX_SENDER_COUNT
                : (int) Math.min(MAX_SENDER_COUNT, Math.ceil(bytesPerSecond / SENDER_BYTES_PER_SECOND));
    }
}
