package io.varve.storage.s3;

import io.varve.simulator.Fault;
import io.varve.simulator.FaultKind;
import io.varve.simulator.LatencyProfile;
import io.varve.simulator.SimulatorConfig;
import io.varve.simulator.StoreSimulator;
import io.varve.storage.ObjectStore;
import io.varve.storage.conformance.ConformanceKit;
import java.net.URI;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class S3ConformanceTest {
    @AutoClose
    private final StoreSimulator first = startSimulator();

    @AutoClose
    private final StoreSimulator second = startSimulator();

    static StoreSimulator startSimulator() {
        return StoreSimulator.start(
                new SimulatorConfig().profile(LatencyProfile.NONE).seed(1));
    }

    @TestFactory
    Stream<DynamicTest> verifyDirectoryBucket() {
        return createTests(
                "s3://log--use1-az4--x-s3/prefix?region=us-east-1&kms-key-id=1234abcd&endpoint=" + first.getEndpoint());
    }

    @TestFactory
    Stream<DynamicTest> verifyOneEndpoint() {
        return createTests("s3://bucket?region=us-east-1&endpoint=" + first.getEndpoint());
    }

    @TestFactory
    Stream<DynamicTest> verifyTwoEndpointsWithAPrefixAndIrregularPages() {
        first.getControl().addFault(new Fault(FaultKind.SHORT_LIST).probability(0.7));
        second.getControl().addFault(new Fault(FaultKind.SHUFFLED_LIST));
        return createTests("s3://bucket/some/prefix?region=us-east-1&endpoint=" + first.getEndpoint() + ","
                + second.getEndpoint());
    }

    private static Stream<DynamicTest> createTests(String uri) {
        ObjectStore store = S3ObjectStoreProvider.open(URI.create(uri), "key", "secret");
        return ConformanceKit.getChecks().stream()
                .map(check -> DynamicTest.dynamicTest(check.getName(), () -> check.verifyStore(store)))
                .onClose(store::close);
    }
}
