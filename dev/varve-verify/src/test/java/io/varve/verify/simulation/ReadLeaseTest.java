package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R34: a leader that has not noticed its successor serves no version that the successor has expired. */
final class ReadLeaseTest extends StreamTestBase {
    @Test
    void expiryWaitsForLeaseOfPredecessor() {
        assertExpiryIsVisible(() -> second.takeOver(0));
    }

    @Test
    void handoverDoesNotShortenTheWaitForAnEarlierLease() {
        assertExpiryIsVisible(() -> {
            second.takeOver(0);
            second.stepDown(0);
            second.takeOver(0);
        });
    }

    private void assertExpiryIsVisible(Runnable takeover) {
        first.commitBlock(0);
        runSeconds(40);
        Request.Builder request =
                newRequest().setGetSnapshot(GetSnapshot.newBuilder().setVersion(0));
        awaitVersion(first.sendRequest(0, request));
        first.process.getEnvironment().pause();
        takeover.run();
        awaitVersion(second.sendRequest(
                0,
                newRequest()
                        .setExpireVersions(
                                ExpireVersions.newBuilder().setBeforeVersion(1).setObservedVersion(1))));

        CompletableFuture<Response> read = first.sendRequest(0, request);
        first.process.getEnvironment().resume();

        assertThat(environment.await(read).hasSnapshot()).isFalse();
    }
}
