package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import io.varve.localcluster.SimulatedStore;
import io.varve.simulator.Counters;
import io.varve.simulator.KeyClass;
import io.varve.simulator.LatencyProfile;
import io.varve.simulator.Operation;
import io.varve.simulator.SimulatorConfig;
import io.varve.simulator.StoreSimulator;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreCheckCommandTest {
    private static final List<String> CHECK = List.of("store", "check", "--output", "json", "--store");

    @TempDir
    private Path directory;

    @Test
    @Tag("slow")
    void measuresASafeStoreAndLeavesItAsItWas() {
        try (ObjectStore store = ObjectStores.open(directory.toUri())) {
            store.putIfAbsent("cluster", ByteBuffer.allocate(1)).join();
            JsonNode result = CommandResult.runCommand(
                            CHECK, directory.toUri(), "--duration=1s", "--rate=100", "--write-price=10")
                    .parseJson(0);

            assertThat(result.get("passed").booleanValue()).isTrue();
            assertThat(result.findValuesAsText("verdict")).containsOnly("passed");
            assertThat(List.of("put", "get", "hedged_same_key_put", "hedged_distinct_key_put", "commit"))
                    .allSatisfy(name -> assertThat(result.get(name + "_p99_ms").doubleValue())
                            .isPositive());
            assertThat(result.get("usd_per_million_commits").doubleValue())
                    .isPositive()
                    .isCloseTo(10 * result.get("store_writes_per_second").doubleValue() / 100, withinPercentage(5));
            assertThat(store.list("", null).join().entries()).containsExactly(new ListPage.Entry("cluster", 1));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Tag("slow")
    void sendsAndBillsMarkerChecksUnlessTheEndpointIsManaged(boolean isManaged) {
        SimulatedStore.setProcessCredentials();
        try (StoreSimulator simulator = StoreSimulator.start(new SimulatorConfig().profile(LatencyProfile.NONE))) {
            URI uri = URI.create("s3://bucket?region=us-east-1&endpoint=%s&managed=%s"
                    .formatted(simulator.getEndpoint(), isManaged));
            JsonNode result = CommandResult.runCommand(CHECK, uri, "--duration=2s", "--rate=100")
                    .parseJson(0);

            // Read-backs use HEAD for the log, and the conformance kit sends one. All others check a marker.
            long markerCheckCount = simulator.getControl().getCounters().requests().stream()
                            .filter(row -> row.operation() == Operation.HEAD && row.keyClass() != KeyClass.LOG)
                            .mapToLong(Counters.Row::requestCount)
                            .sum()
                    - 1;
            assertThat(markerCheckCount).isNotNegative();
            assertThat(markerCheckCount == 0).isEqualTo(isManaged);
            assertThat(result.get("store_reads_per_second").doubleValue()
                            < result.get("store_writes_per_second").doubleValue() * 0.8)
                    .as(result.toString())
                    .isEqualTo(isManaged);
            try (ObjectStore store = ObjectStores.open(uri)) {
                assertThat(store.list("probe/", null).join().entries())
                        .noneMatch(entry -> entry.key().startsWith("probe/marker-"));
            }
        }
    }

    @Test
    void failsWithTheCauseWhenTheStoreRefusesWrites() throws IOException {
        Path file = Files.createFile(directory.resolve("file"));
        CommandResult command =
                CommandResult.runCommand(CHECK, file.resolve("store").toUri());

        JsonNode result = command.parseJson(1);
        assertThat(result.get("passed").booleanValue()).isFalse();
        assertThat(result.get("put_p99_ms").isNull()).isTrue();
        assertThat(command.stderr()).contains("write permission", "Not a directory");
    }
}
