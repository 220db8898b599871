package io.varve.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteWindowTest {
    private static final long MIB = 1 << 20;

    private final VirtualEnvironment environment = new VirtualEnvironment(1);

    @ParameterizedTest
    @CsvSource({"2, 1000, 2", "300, 1000, 300", "300, 100, 100"})
    void growsToTheLowerOfItsLimitsOnAFastStore(long maxMib, int maxWriteCount, int expectedWriteCount) {
        WriteWindow window = new WriteWindow(MIB, maxMib * MIB, maxWriteCount, environment);
        CompletableFuture<Void> fastWrite = new CompletableFuture<>();
        window.addWrite(MIB, fastWrite);
        environment.runFor(Duration.ofMillis(1));
        fastWrite.complete(null);

        int writeCount = 0;
        for (; window.findBlocker() == null; writeCount++) {
            window.addWrite(MIB, new CompletableFuture<>());
        }

        assertThat(writeCount).isEqualTo(expectedWriteCount);
    }
}
