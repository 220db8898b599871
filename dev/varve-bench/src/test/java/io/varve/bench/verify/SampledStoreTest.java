package io.varve.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.bench.load.LoadSpec;
import io.varve.client.VarveClient;
import io.varve.client.VarveException;
import io.varve.localcluster.Polling;
import io.varve.server.EmbeddedVarve;
import io.varve.server.NodeOptions;
import io.varve.server.StoreReader;
import io.varve.simulator.BodySampling;
import io.varve.simulator.KeyClass;
import io.varve.simulator.LatencyProfile;
import io.varve.simulator.SimulatorConfig;
import io.varve.simulator.StoreSimulator;
import io.varve.storage.ByteRange;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.s3.S3ObjectStoreProvider;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SampledStoreTest {
    @Test
    void excusesADiscardedBodyButNotALostObject() {
        SimulatorConfig config = new SimulatorConfig()
                .profile(LatencyProfile.NONE)
                .bodySampling(new BodySampling(Integer.MAX_VALUE, Duration.ofSeconds(1)));
        try (StoreSimulator simulator = StoreSimulator.start(config);
                ObjectStore store = openStore(simulator)) {
            byte[] content = new byte[2 << 20];
            new SplittableRandom(1).nextBytes(content);
            try (EmbeddedVarve varve = EmbeddedVarve.open(
                    openStore(simulator), NodeOptions.builder().shardCount(1).build())) {
                varve.getClient().createDatabase("test");
                varve.getClient()
                        .getDatabase("test")
                        .newCommit()
                        .addBlock(LoadSpec.TABLE, content)
                        .commit();
            }
            List<String> keys = store.list("shards/", null).join().entries().stream()
                    .map(ListPage.Entry::key)
                    .filter(key -> KeyClass.classifyKey(key) == KeyClass.DATA)
                    .toList();
            Polling.waitUntil(
                    "the bodies to be discarded",
                    Duration.ofMinutes(1),
                    () -> keys.stream()
                            .allMatch(key -> store.get(key, ByteRange.all())
                                    .handle((object, error) -> error != null)
                                    .join()));
            assertThat(readBlock(simulator)).isEmpty();

            store.delete(keys).join();
            assertThatThrownBy(() -> readBlock(simulator))
                    .isInstanceOf(VarveException.class)
                    .hasMessageContaining("/data/");
        }
    }

    private static Optional<byte[]> readBlock(StoreSimulator simulator) {
        try (SampledStore store = new SampledStore(openStore(simulator));
                StoreReader reader = StoreReader.open(store);
                VarveClient client = VarveClient.connect(reader)) {
            return store.readBlock(client.getDatabase("test").getSnapshot(), 1);
        }
    }

    private static ObjectStore openStore(StoreSimulator simulator) {
        return S3ObjectStoreProvider.open(
                URI.create("s3://test?region=us-east-1&endpoint=" + simulator.getEndpoint()), "test", "unchecked");
    }
}
