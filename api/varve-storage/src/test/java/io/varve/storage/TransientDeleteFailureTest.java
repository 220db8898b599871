package io.varve.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.storage.conformance.ConformanceKit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TransientDeleteFailureTest {
    /** {@code varve store check} repeats a check whose failure has that cause. */
    @Test
    void conformanceKitReportsAnUnconfirmedDeleteAsAFailedRequest() {
        ObjectStore store = new DefectiveStore() {
            @Override
            public CompletableFuture<DeleteResult> delete(List<String> keys) {
                return memory.delete(keys)
                        .thenApply(result ->
                                keys.isEmpty() ? result : new DeleteResult(Map.of(keys.get(0), "InternalError")));
            }
        };
        assertThat(ConformanceKit.runChecks(store).values())
                .isNotEmpty()
                .allSatisfy(failure -> assertThat(failure).hasRootCauseInstanceOf(StorageException.class));
    }
}
