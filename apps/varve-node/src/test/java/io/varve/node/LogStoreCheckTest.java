package io.varve.node;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.engine.identity.ClusterIdentity;
import io.varve.storage.ObjectStore;
import io.varve.storage.filesystem.FilesystemObjectStore;
import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogStoreCheckTest {
    @ParameterizedTest
    @CsvSource({
        "s3://main,s3://a--usw2-az1--x-s3?region=us-west-2,s3://b--usw2-az1--xa-s3/log,both in zone usw2-az1",
        "s3://main,azure://account/first,azure://account/second,both in 'account'",
        "s3://main,s3://log/a?endpoint=http://a:1,s3://log/b?endpoint=http://a:1,both in 'log' at http://a:1",
        "s3://main--usw2-az3--x-s3,s3://a--usw2-az1--x-s3,s3://b--usw2-az2--x-s3,is a directory bucket"
    })
    void refusesStoresThatFailTogether(String mainUri, String firstUri, String secondUri, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> LogStoreCheck.checkFailureDomains(mainUri, List.of(firstUri, secondUri)))
                .withMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "s3://log--usw2-az1--x-s3,s3://log--usw2-az2--x-s3",
        "s3://log?endpoint=http://a:1,s3://log?endpoint=http://b:1",
        "file:///a/log,file:///b/log"
    })
    void acceptsSeparateStores(String firstUri, String secondUri) {
        assertThatNoException()
                .isThrownBy(() -> LogStoreCheck.checkFailureDomains("s3://main", List.of(firstUri, secondUri)));
    }

    @Test
    void refusesMainStoreOfAnotherCluster(@TempDir Path directory) {
        try (ObjectStore mainStore = new MemoryObjectStore();
                ObjectStore otherStore = new FilesystemObjectStore(directory)) {
            otherStore
                    .putIfAbsent(ClusterIdentity.KEY, ByteBuffer.allocate(100))
                    .join();

            assertThatThrownBy(() -> LogStoreCheck.checkLogStores(
                            "file:///main", mainStore, List.of(directory.toUri().toString())))
                    .hasMessageContaining("has the object 'cluster'");
        }
    }
}
