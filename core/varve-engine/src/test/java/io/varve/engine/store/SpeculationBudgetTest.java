package io.varve.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.runtime.Cancellable;
import io.varve.simulator.FaultKind;
import io.varve.storage.ObjectBody;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.StoreConnection;
import io.varve.testkit.Testbed;
import io.varve.testkit.VirtualCpu;
import io.varve.testkit.VirtualEnvironment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpeculationBudgetTest {
    private static final int OBJECT_COUNT = 1000;

    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final Testbed testbed =
            Testbed.create(environment, request -> environment.getRandom().nextLong(20_000_000, 60_000_000));
    private final SimulatedProcess process = testbed.startProcess("node");
    private final StoreConnection store = testbed.store().connect(process);
    private final StoreClient client = new StoreClient(store, new ObjectFormat(1), process.getEnvironment());

    @ParameterizedTest
    @CsvSource({"0, 2.95, 3.1", "0.001, 2.95, 3.1", "0.007, 1.5, 2.6", "0.1, 1, 1.2"})
    void copiesFallInProportionToThrottling(double throttledShare, double minWrites, double maxWrites) {
        testbed.store()
                .getFaults()
                .addRule(
                        FaultKind.THROTTLE,
                        request -> 0,
                        request ->
                                request.isCreation() && environment.getRandom().nextDouble() < throttledShare);
        measureWritesPerObject();

        // Single periods have few throttled writes, and their results have a standard deviation of up to 0.3.
        assertThat(DoubleStream.generate(this::measureWritesPerObject)
                        .limit(10)
                        .average()
                        .orElseThrow())
                .isBetween(minWrites, maxWrites);
    }

    @Test
    void otherProgramsOnTheHostSuspendCopiesAndReadBacks() {
        VirtualCpu cpu = new VirtualCpu(environment, 4);
        process.getEnvironment().setCpu(cpu);
        process.getEnvironment().setTaskCpuNanos(kind -> 20_000);
        Cancellable busyLoops = cpu.startBusyLoops(128);
        measureWritesPerObject();
        assertThat(measureWritesPerObject()).isLessThan(1.05);
        assertThat(store.usage.readCount).isZero();

        busyLoops.cancel();
        measureWritesPerObject();
        assertThat(measureWritesPerObject()).isGreaterThan(2.95);
        assertThat(store.usage.readCount).isPositive();
    }

    private double measureWritesPerObject() {
        store.usage.writeCount = 0;
        store.usage.readCount = 0;
        for (int index = 0; index < OBJECT_COUNT; index++) {
            String key = "object" + environment.nanoTime();
            client.createAnyObject(
                    () -> List.of(key, key + "b", key + "c"), ObjectBody.of(ByteBuffer.allocate(8)), Priority.CRITICAL);
            environment.runFor(Duration.ofMillis(10));
        }
        return (double) store.usage.writeCount / OBJECT_COUNT;
    }
}
