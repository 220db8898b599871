package io.varve.tools.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cli.ExternalPrograms;
import io.varve.localcluster.Ports;
import io.varve.storage.ObjectStore;
import io.varve.storage.conformance.ConformanceKit;
import io.varve.storage.s3.S3ObjectStoreProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs against a real S3 server on loopback. */
class MinioTest extends ExternalStoreTestBase {
    private static final String ACCESS_KEY_ID = "varve-test";
    private static final String SECRET_ACCESS_KEY = "varve-test-secret";

    @BeforeEach
    void startMinio() throws IOException {
        ExternalPrograms.requirePrograms("minio");
        Files.createDirectories(directory.resolve("minio/varve"));
        String address = "127.0.0.1:" + Ports.allocatePorts(1);
        Map<String, String> environment = Map.ofEntries(
                Map.entry("MINIO_ROOT_USER", ACCESS_KEY_ID), Map.entry("MINIO_ROOT_PASSWORD", SECRET_ACCESS_KEY),
                Map.entry("MINIO_UPDATE", "off"), Map.entry("MINIO_BROWSER", "off"));
        server = new StoreProcess(directory, environment, "minio", "server", "--quiet", "--address", address, "minio");
        storeUri = URI.create("s3://varve?region=us-east-1&endpoint=http://" + address);
        try (ObjectStore store = openStore()) {
            StoreProcess.waitUntilListable(store);
        }
    }

    @Override
    List<String> getCredentialOptions() {
        return List.of("-Daws.accessKeyId=" + ACCESS_KEY_ID, "-Daws.secretAccessKey=" + SECRET_ACCESS_KEY);
    }

    /** MinIO applies a swap to an absent key. That is safe, because a root is never deleted. */
    @Test
    void onlyChecksThatSwapAnAbsentKeyFail() {
        try (ObjectStore store = openStore()) {
            assertThat(ConformanceKit.runChecks(store).keySet())
                    .isSubsetOf("compareAndSwap refuses an absent key", "compareAndSwap does not undo a racing delete");
        }
    }

    private ObjectStore openStore() {
        return S3ObjectStoreProvider.open(storeUri, ACCESS_KEY_ID, SECRET_ACCESS_KEY);
    }
}
