package io.varve.storage;

import io.varve.storage.conformance.ConformanceKit;
import io.varve.storage.memory.MemoryObjectStore;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

class AdapterConformanceTest {
    @TestFactory
    Stream<DynamicTest> verifyMemoryAdapter() {
        return createTests(new MemoryObjectStore());
    }

    @TestFactory
    Stream<DynamicTest> verifyFilesystemAdapter(@TempDir Path directory) {
        return createTests(ObjectStores.open(directory.resolve("new store/data").toUri()));
    }

    @TestFactory
    Stream<DynamicTest> verifyPartitionedAdapter() {
        return createTests(new PartitionedObjectStore(
                Stream.generate(MemoryObjectStore::new).limit(3).toList()));
    }

    private static Stream<DynamicTest> createTests(ObjectStore store) {
        return ConformanceKit.getChecks().stream()
                .map(check -> DynamicTest.dynamicTest(check.getName(), () -> check.verifyStore(store)))
                .onClose(store::close);
    }
}
