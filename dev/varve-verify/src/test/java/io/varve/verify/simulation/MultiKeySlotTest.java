package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.engine.fsck.Fsck;
import io.varve.protocol.runtime.Cancellable;
import io.varve.simulator.FaultKind;
import io.varve.simulator.KeyClass;
import io.varve.storage.ByteRange;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.StoreRequest;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Slots with several keys, on a store that refuses overlapping writes to one key. */
final class MultiKeySlotTest extends ScenarioTestBase {
    @Test
    void slotsHaveOneKeyWithoutConflicts() {
        for (int index = 0; index < 50; index++) {
            commitFiller();
            assertThat(listKeys("log/")).noneMatch(MultiKeySlotTest::isExtraKey);
        }
    }

    /** R3, R14. */
    @Test
    void segmentInExtraKeySurvivesSealInFirstKey() {
        SimulatedProcess leader = enableExtraKeys();
        failStoreRequests(request ->
                request.sender() == leader && (isFirstKeyWrite(request) || request.isWriteOf(KeyClass.ROOT)));
        // The standby then takes the segment's slot for the end of the log.
        dropMessages(message -> message.request().getPeer().hasStandbyUpdate());
        await(newCommit(database, "a").commitAsync());

        leader.kill();
        await(newCommit(database, "b").commitAsync());

        assertThat(getCount("engine.partly_sealed_segments")).isPositive();
        advanceAndTrimLog(database);
        restartCluster();
        assertThat(readTable()).containsExactly("a", "b");
        assertThat(await(Fsck.checkStore(cluster.getStore().getObjects(), environment))
                        .findings())
                .isEmpty();
    }

    /** R4. */
    @Test
    void deposedLeaderMeetsSealInEveryKey() {
        SimulatedProcess leader = enableExtraKeys();
        connectOnlyWorker(leader);
        // Only a seal in an extra key can tell the leader about its successor.
        failStoreRequests(request ->
                request.sender() == leader && (isFirstKeyWrite(request) || request.keyClass() == KeyClass.ROOT));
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

    /** R14. */
    @Test
    void oneCopyOfBlockRemainsUntilItsDatabaseIsDropped() {
        enableExtraKeys();
        await(newCommit(database, "unique").commitAsync());
        waitUntil(() -> countCopies("unique") == 2);

        runSeconds(5);
        assertThat(countCopies("unique")).isOne();
        assertThat(readTable()).containsExactly("unique");

        await(newClient("operator").build().forceDropDatabaseAsync(DATABASE));
        waitUntil(() -> countCopies("unique") == 0);
    }

    /** Returns the leader, once it has observed enough conflicts. */
    private SimulatedProcess enableExtraKeys() {
        SimulatedProcess leader = findLeader();
        storeFaults.addRule(FaultKind.OVERLAP_CONFLICT, () -> Duration.ZERO, StoreRequest::isOverlapping);
        IntStream.range(0, 30).forEach(index -> commitFiller());
        assertThat(listKeys("log/")).anyMatch(MultiKeySlotTest::isExtraKey);
        return leader;
    }

    private void commitFiller() {
        await(database.newCommit()
                .setTableMetadata("filler", encodeText("metadata"))
                .commitAsync());
    }

    private long countCopies(String text) {
        return listKeys("log/").stream()
                .map(key -> cluster.getStore()
                        .getObjects()
                        .get(key, ByteRange.all())
                        .join()
                        .orElseThrow())
                .filter(object -> containsText(object.bytes(), text))
                .count();
    }

    private static boolean containsText(ByteBuffer bytes, String text) {
        return StandardCharsets.ISO_8859_1.decode(bytes.duplicate()).toString().contains(text);
    }

    private static boolean isFirstKeyWrite(StoreRequest request) {
        return request.isWriteOf(KeyClass.LOG) && !isExtraKey(request.key());
    }

    private static boolean isExtraKey(String key) {
        return key.matches(".*/\\d+-\\d");
    }
}
