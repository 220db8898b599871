package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.engine.fsck.Fsck;
import io.varve.protocol.runtime.Cancellable;
import io.varve.simulator.KeyClass;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.StoreRequest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Slots with several keys, of which a leader can write only some. */
final class MultiKeySlotTest extends ScenarioTestBase {
    /** S1. */
    @Test
    void segmentInExtraKeySurvivesFailover() {
        SimulatedProcess leader = findLeader();
        failStoreRequests(request ->
                request.sender() == leader && (isFirstKeyWrite(request) || request.isWriteOf(KeyClass.ROOT)));
        dropMessages(message -> message.request().getPeer().hasStandbyUpdate());
        await(newCommit(database, "a").commitAsync());

        leader.kill();
        await(newCommit(database, "b").commitAsync());

        advanceAndTrimLog(database);
        restartCluster();
        assertThat(readTable()).containsExactly("a", "b");
        assertThat(await(Fsck.checkStore(cluster.getStore().getObjects(), environment))
                        .findings())
                .isEmpty();
    }

    /** S3. */
    @Test
    void deposedLeaderMeetsSealInEveryKey() {
        SimulatedProcess leader = findLeader();
        connectOnlyWorker(leader);
        // Only a seal in an extra key can tell the leader about its successor.
        failStoreRequests(request -> request.sender() == leader
                && (isFirstKeyWrite(request)
                        || request.keyClass() == KeyClass.ROOT
                        || request.keyClass() == KeyClass.STREAMS));
        Cancellable outage =
                failStoreRequests(request -> request.sender() == leader && request.keyClass() == KeyClass.LOG);
        CompletableFuture<CommitResult> commit = newCommit(database, "late").commitAsync();
        runSeconds(1);
        Database other = connectWorker("other");
        await(newCommit(other, "early").commitAsync());
        advanceAndTrimLog(other);

        outage.cancel();
        runSeconds(3);

        assertThat(commit).isNotDone();
        messageFaults.clear();
        storeFaults.clear();
        await(commit);
        assertThat(readTable()).containsExactly("early", "late");
    }

    private static boolean isFirstKeyWrite(StoreRequest request) {
        return request.isWriteOf(KeyClass.LOG) && !isExtraKey(request.key());
    }

    private static boolean isExtraKey(String key) {
        return key.matches(".*/\\d+-\\d");
    }
}
