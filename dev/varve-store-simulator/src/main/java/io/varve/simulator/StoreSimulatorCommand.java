package io.varve.simulator;

import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Runs a {@link StoreSimulator} until the process is terminated. Acknowledged writes need no shutdown step. */
@Command(
        name = "store-simulator",
        description = "Runs a simulated S3 object store with latency profiles and faults.",
        sortOptions = false)
public final class StoreSimulatorCommand implements Callable<Integer> {
    /** Precedes the endpoint in the only line that the command prints to stdout. */
    public static final String READY_PREFIX = "Store simulator listening on ";

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description =
                    "Address to listen on, without authentication. Port 0 selects a free port. Default: ${DEFAULT-VALUE}.")
    String listenAddress = "127.0.0.1:0";

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "Directory for durable objects. Without it, objects are kept in memory.")
    @Nullable
    Path directory;

    @Option(
            names = "--profile",
            paramLabel = "P",
            description = "Latency profile: s3, s3-wide, s3-rough, express or none. Default: ${DEFAULT-VALUE}.")
    String profileName = "s3";

    @Option(
            names = "--latency-multiplier",
            paramLabel = "X",
            description = "Factor applied to every latency. Default: ${DEFAULT-VALUE}.")
    double latencyMultiplier = 1;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Seed of the latencies and faults. Default: ${DEFAULT-VALUE}.")
    long seed;

    @Option(
            names = "--memory-limit-mib",
            paramLabel = "N",
            description = "Off-heap memory for objects. Default: 3/4 of -XX:MaxDirectMemorySize.")
    @Nullable
    Long memoryLimitMib;

    @Option(
            names = "--preallocate-mib",
            paramLabel = "N",
            description = "Off-heap memory to touch before accepting requests.")
    long preallocateMib;

    @Option(
            names = "--body-sample-interval",
            paramLabel = "N",
            description =
                    "Keeps the body of one in N block objects, and discards the others after 10 s. Default: ${DEFAULT-VALUE}.")
    int bodySampleInterval = 1;

    // It kept 5.3 GB of precompressed blocks in 0.32 GB, and every byte stays readable. It is off because other content
    // does not repeat,
    // and then only costs CPU time and heap. Turn it on for long runs with --precompressed, as bench machine does
    // (journal/many-machines.md).
    @Option(names = "--deduplicate", description = "Keeps the repeated parts of segments and block objects once.")
    boolean deduplicatesBodies;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Shows this help.")
    boolean isHelpRequested;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new StoreSimulatorCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException {
        try (StoreSimulator simulator = StoreSimulator.start(createConfig())) {
            System.out.println(READY_PREFIX + simulator.getEndpoint());
            System.out.flush();
            new CountDownLatch(1).await();
            return ExitCode.OK;
        } catch (IllegalArgumentException | UncheckedIOException e) {
            System.err.println(e.getMessage());
            return e instanceof IllegalArgumentException ? ExitCode.USAGE : ExitCode.SOFTWARE;
        }
    }

    private SimulatorConfig createConfig() {
        if (!listenAddress.matches(".+:\\d{1,5}")) {
            throw new IllegalArgumentException("--listen is '" + listenAddress + "'; expected HOST:PORT");
        }
        int colonIndex = listenAddress.lastIndexOf(':');
        SimulatorConfig config = new SimulatorConfig()
                .listenAddress(new InetSocketAddress(
                        listenAddress.substring(0, colonIndex),
                        Integer.parseInt(listenAddress.substring(colonIndex + 1))))
                .directory(directory)
                .profile(LatencyProfile.parseName(profileName))
                .latencyMultiplier(latencyMultiplier)
                .bodySampling(new BodySampling(bodySampleInterval, BodySampling.DEFAULT_DELAY))
                .deduplicateBodies(deduplicatesBodies)
                .seed(seed);
        if (memoryLimitMib != null) {
            config.memoryLimitMib(memoryLimitMib);
        }
        return config.preallocateMib(preallocateMib);
    }
}
