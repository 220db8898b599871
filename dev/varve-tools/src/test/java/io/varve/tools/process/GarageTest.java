package io.varve.tools.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.cli.ExternalPrograms;
import io.varve.localcluster.Ports;
import io.varve.server.EmbeddedVarve;
import io.varve.server.NodeOptions;
import io.varve.storage.ConditionNotEnforcedException;
import io.varve.storage.ObjectStore;
import io.varve.storage.s3.S3ObjectStoreProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Garage speaks the S3 protocol and ignores both write conditions. */
@Tag("slow")
class GarageTest {
    private static final String ACCESS_KEY_ID = "GK" + "0".repeat(24);
    private static final String SECRET_ACCESS_KEY = "1".repeat(64);
    private static final String CONFIGURATION = """
            metadata_dir = "metadata"
            data_dir = "data"
            replication_factor = 1
            rpc_bind_addr = "127.0.0.1:%1$d"
            rpc_public_addr = "127.0.0.1:%1$d"
            rpc_secret = "%2$s"
            [s3_api]
            s3_region = "us-east-1"
            api_bind_addr = "127.0.0.1:%3$d"
            """;
    private static final String START_SCRIPT = """
            garage server &
            until garage status; do sleep 0.2; done
            garage layout assign --zone test --capacity 1G "$(garage node id --quiet | cut -d @ -f 1)"
            garage layout apply --version 1
            garage key import --yes "$ACCESS_KEY_ID" "$SECRET_ACCESS_KEY"
            garage bucket create varve
            garage bucket allow --read --write --key "$ACCESS_KEY_ID" varve
            wait
            """;

    @Test
    void aNodeRefusesToStartAndLeavesTheBucketEmpty(@TempDir Path directory) throws IOException {
        ExternalPrograms.requirePrograms("garage");
        int port = Ports.allocatePorts(1);
        Files.writeString(
                directory.resolve("garage.toml"),
                CONFIGURATION.formatted(Ports.allocatePorts(1), SECRET_ACCESS_KEY, port));
        Map<String, String> environment = Map.of(
                "GARAGE_CONFIG_FILE",
                "garage.toml",
                "ACCESS_KEY_ID",
                ACCESS_KEY_ID,
                "SECRET_ACCESS_KEY",
                SECRET_ACCESS_KEY);
        URI storeUri = URI.create("s3://varve?region=us-east-1&endpoint=http://127.0.0.1:" + port);
        try (StoreProcess garage = new StoreProcess(directory, environment, "sh", "-c", START_SCRIPT);
                ObjectStore store = S3ObjectStoreProvider.open(storeUri, ACCESS_KEY_ID, SECRET_ACCESS_KEY)) {
            StoreProcess.waitUntilListable(store);
            assertThatThrownBy(
                            () -> EmbeddedVarve.open(store, NodeOptions.DEFAULT).close())
                    .isInstanceOf(ConditionNotEnforcedException.class);
            assertThat(store.list("", null).join().entries()).isEmpty();
        }
    }
}
