package io.varve.bench.run;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.simulator.SimulatorConfig;
import io.varve.simulator.StoreSimulator;
import io.varve.storage.ObjectStore;
import io.varve.storage.s3.S3ObjectStoreProvider;
import java.net.URI;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class FullStoreTest {
    @Test
    void refusedWriteInvalidatesTheRun() throws Exception {
        try (StoreSimulator simulator = StoreSimulator.start(new SimulatorConfig().memoryLimitMib(8));
                ObjectStore store = S3ObjectStoreProvider.open(
                        URI.create("s3://varve?endpoint=" + simulator.getEndpoint()), "key", "secret")) {
            store.putIfAbsent("small", ByteBuffer.allocate(1)).join();
            StoreUsage.checkNotFull(simulator.getEndpoint());

            store.putIfAbsent("large", ByteBuffer.allocate(9 << 20)).join();

            assertThatThrownBy(() -> StoreUsage.checkNotFull(simulator.getEndpoint()))
                    .hasMessageContaining("was full");
        }
    }
}
