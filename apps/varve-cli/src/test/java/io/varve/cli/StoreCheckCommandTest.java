package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
