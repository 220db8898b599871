package io.varve.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.varve.cli.CommandResult;
import io.varve.cli.VarveCommand;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.JavaCommand;
import io.varve.localcluster.JavaProcess;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.PidFile;
import io.varve.localcluster.Polling;
import io.varve.localcluster.Ports;
import io.varve.localcluster.SimulatedStore;
import io.varve.simulator.LatencyProfile;
import io.varve.simulator.Operation;
import io.varve.simulator.SimulatorControl;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.s3.S3ObjectStoreProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterCommandsTest {
    private static final List<String> JSON = List.of("--output=json");
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    @Tag("slow")
    @Test
    void demoVerifiesEveryCommit() {
        JsonNode report = CommandResult.runCommand(JSON, "demo").parseJson(0);

        assertThat(report.get("commits_acknowledged").longValue()).isGreaterThanOrEqualTo(3600);
        assertThat(report.get("write_stall_ms").longValue()).isPositive();
        assertThat(List.of("duplicates", "losses", "unexpected_blocks", "uncertain_outcomes", "commits_rejected"))
                .allSatisfy(field -> assertThat(report.get(field).numberValue()).isEqualTo(0));
    }

    @Test
    void detachedClusterKeepsDataAcrossDownAndUp() {
        int port = allocateBasePort();
        List<String> options = List.of("--endpoints=127.0.0.1:" + port, "--output=json");
        try {
            startDetached(port);
            CommandResult.runCommand(options, "db", "create", "acme").assertExitCode(0);
            CommandResult.runCommand(options, "commit", "acme", "--table=events")
                    .assertExitCode(0);
            assertThat(CommandResult.runCommand(createUpArguments(port), "--detach")
                            .assertExitCode(1)
                            .stderr())
                    .contains("already running");
            assertThat(stopCluster()).isEqualTo(2);
            assertThat(stopCluster()).isZero();

            startDetached(port);
            assertThat(CommandResult.runCommand(options, "db", "describe", "acme")
                            .parseJson(0)
                            .get("version")
                            .numberValue())
                    .isEqualTo(1);
        } finally {
            stopCluster();
        }
    }

    @Tag("slow")
    @Test
    void clusterKeepsItsIdOnAnotherPortAndItsCopyIsAnotherCluster(@TempDir Path copy) throws IOException {
        Path original = directory;
        try {
            String clusterId = startAndReadClusterId();
            stopCluster();
            assertThat(startAndReadClusterId()).isEqualTo(clusterId);
            try (Stream<Path> paths = Files.walk(original)) {
                for (Path path : paths.toList()) {
                    Files.copy(path, copy.resolve(original.relativize(path)), StandardCopyOption.REPLACE_EXISTING);
                }
            }
            directory = copy;

            // The copy has the process ids of the running original.
            assertThat(stopCluster()).isZero();
            assertThat(startAndReadClusterId()).isNotEqualTo(clusterId);
            assertThat(PidFile.findRunning(original)).hasSize(2);
        } finally {
            stopCluster();
            directory = original;
            stopCluster();
        }
    }

    @Tag("slow")
    @Test
    void upDeclaresAnExistingStoreManagedWithoutAdoptingIt() throws IOException {
        int port = allocateBasePort();
        String clusterId;
        URI storeUri;
        ByteBuffer clusterObject;
        try (LocalCluster cluster = LocalCluster.start(new ClusterConfig(directory)
                .nodeCount(1)
                .shardCount(2)
                .profile(LatencyProfile.NONE)
                .basePort(port)
                .durableStore(true))) {
            clusterId = readClusterId(port);
            storeUri = cluster.getStoreUri();
            clusterObject = readClusterObject(storeUri);
        }
        try {
            startDetached(port);
            SimulatorControl simulator = new SimulatorControl(URI.create("http://127.0.0.1:" + (port - 1)));

            assertThat(simulator.getCounters().getRequestCount(Operation.HEAD)).isZero();
            assertThat(Files.readString(directory.resolve("store-location"))).contains("managed=true");
            assertThat(readClusterId(port)).isEqualTo(clusterId);
            assertThat(readClusterObject(storeUri)).isEqualTo(clusterObject);
        } finally {
            stopCluster();
        }
    }

    private static ByteBuffer readClusterObject(URI storeUri) {
        try (ObjectStore store = S3ObjectStoreProvider.open(storeUri, "test", SimulatedStore.SECRET_ACCESS_KEY)) {
            return store.get("cluster", ByteRange.all()).join().orElseThrow().bytes();
        }
    }

    private String startAndReadClusterId() {
        int port = allocateBasePort();
        startDetached(port);
        return readClusterId(port);
    }

    private static String readClusterId(int port) {
        return CommandResult.runCommand(JSON, "status", "--endpoints=127.0.0.1:" + port)
                .parseJson(0)
                .get("cluster_id")
                .asText();
    }

    @Tag("slow")
    @Test
    void childrenExitWhenParentIsKilled() {
        try (JavaProcess parent = createUpCommand(allocateBasePort()).piped().start()) {
            assertThat(parent.readLine()).as(parent::readLogTail).startsWith("endpoints:");
            assertThat(PidFile.findRunning(directory)).hasSize(2);

            parent.kill();

            Polling.waitUntil(
                    "the children to exit",
                    TIMEOUT,
                    () -> PidFile.findRunning(directory).isEmpty());
        } finally {
            stopCluster();
        }
    }

    @Test
    void downIgnoresReusedPid() throws IOException {
        Process unrelated = new ProcessBuilder("sleep", "60").start();
        try {
            Files.writeString(directory.resolve("node-0.pid"), unrelated.pid() + "\n");

            assertThat(stopCluster()).isZero();
            assertThat(unrelated.isAlive()).isTrue();
        } finally {
            unrelated.destroyForcibly();
        }
    }

    private void startDetached(int port) {
        try (JavaProcess process =
                createUpCommand(port).addArguments(List.of("--detach")).start()) {
            assertThat(process.waitForExit(TIMEOUT)).as(process::readLogTail).isZero();
        }
    }

    private int stopCluster() {
        return CommandResult.runCommand(JSON, "down", "--dir", directory)
                .parseJson(0)
                .get("stopped_process_count")
                .intValue();
    }

    private JavaCommand createUpCommand(int port) {
        return new JavaCommand(VarveCommand.class.getName(), directory.resolve("up.log"))
                .addArguments(createUpArguments(port));
    }

    private List<String> createUpArguments(int port) {
        return List.of(
                "up", "--nodes=1", "--shards=2", "--store-profile=none", "--dir=" + directory, "--base-port=" + port);
    }

    /** The simulator uses the port below the base port. */
    private static int allocateBasePort() {
        return Ports.allocatePorts(2) + 1;
    }
}
