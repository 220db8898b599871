package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ReadAfterLeaderFailureTest extends StreamTestBase {
    /** The key that does not answer could hold the only copy of an acknowledged segment. */
    @Test
    void readWaitsWhileOneKeyOfASlotIsLocked() {
        long version = first.commitBlock(0);
        first.process.kill();
        reader.connection.holdRequests("get log/.*/\\d+");
        CompletableFuture<Response> read = reader.startStoreRead(0);
        runSeconds(10);
        assertThat(read).isNotDone();

        reader.connection.releaseRequests();
        runSeconds(1);
        assertThat(read)
                .isCompletedWithValueMatching(response -> response.getSnapshot().getVersion() == version);
    }

    @Test
    @ExpectedToFail(
            value = "A read from the store finds the end of the log first, even for an earlier version",
            withExceptions = AssertionError.class)
    void numberedVersionIsReadableWhileOneKeyOfASlotIsLocked() {
        assertNumberedVersionIsReadable("get log/.*/\\d+");
    }

    @Test
    @ExpectedToFail(
            value = "A read from the store finds the end of the log first, even for an earlier version",
            withExceptions = AssertionError.class)
    void numberedVersionIsReadableWhileListingsHang() {
        assertNumberedVersionIsReadable("list .*");
    }

    @Test
    void resumedLeaderServesNoVersionOfDroppedDatabase() {
        assertDropIsVisibleAfterPause(3);
    }

    @Test
    void leaderThatWasJustDeposedServesNoVersionOfDroppedDatabase() {
        assertDropIsVisibleAfterPause(0);
    }

    private void assertNumberedVersionIsReadable(String heldRequestRegex) {
        long version = first.commitBlock(0);
        // A checkpoint then covers the version.
        runSeconds(40);
        first.process.kill();
        reader.connection.holdRequests(heldRequestRegex);

        CompletableFuture<Response> read = reader.shards
                .get(0)
                .readFromStore(newRequest()
                        .setGetSnapshot(GetSnapshot.newBuilder().setVersion(version))
                        .build());
        runSeconds(10);

        assertThat(read)
                .isCompletedWithValueMatching(response -> response.getSnapshot().getVersion() == version);
    }

    private void assertDropIsVisibleAfterPause(int pauseSeconds) {
        first.commitBlock(0);
        runSeconds(40);
        Request.Builder request =
                newRequest().setGetSnapshot(GetSnapshot.newBuilder().setVersion(1));
        awaitVersion(first.sendRequest(0, request));
        first.process.getEnvironment().pause();
        second.takeOver(0);
        awaitVersion(second.sendRequest(0, newRequest().setDropDatabase(DropDatabase.getDefaultInstance())));

        runSeconds(pauseSeconds);
        CompletableFuture<Response> read = first.sendRequest(0, request);
        first.process.getEnvironment().resume();

        assertThat(environment.await(read).hasSnapshot()).isFalse();
    }
}
