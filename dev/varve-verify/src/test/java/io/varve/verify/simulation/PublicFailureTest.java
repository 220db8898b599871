package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.varve.client.AlreadyCommittedException;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Outcome;
import io.varve.client.RejectedException;
import io.varve.client.RequestIdReusedException;
import io.varve.client.RequestIdentity;
import io.varve.client.Transaction;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VersionInfo;
import io.varve.protocol.RequestId;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.FailureCode;
import io.varve.simulator.FaultKind;
import io.varve.simulator.KeyClass;
import io.varve.simulator.Operation;
import io.varve.testkit.MessageFault;
import io.varve.testkit.SimulatedProcess;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Kinds of failure that have been reported against other systems, each as a scenario for real nodes and clients. */
final class PublicFailureTest extends ScenarioTestBase {
    @Test
    void resendAfterLostReplyReturnsOriginalResult() {
        messageFaults.injectOnce(MessageFault.RESET, Duration.ZERO, this::isCommitResponseToWorker);

        CommitResult result = await(newCommit(database, "a").expectVersion(0).commitAsync());

        assertThat(result.version()).isEqualTo(1);
        assertThat(result.replayed()).isTrue();
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void appliedWriteAnswered412Or500Succeeds() {
        List<String> contents = new ArrayList<>();
        long takeoverCount = getCount("engine.takeovers");
        for (FaultKind kind : List.of(FaultKind.APPLIED_THEN_412, FaultKind.APPLIED_THEN_500)) {
            Set<String> writtenKeys = new HashSet<>();
            Cancellable fault = storeFaults.addRule(
                    kind,
                    () -> Duration.ZERO,
                    request -> request.operation() == Operation.PUT && writtenKeys.add(request.key()));
            for (String content : List.of("inline " + kind, generateLargeContent())) {
                contents.add(content);
                assertThat(await(newCommit(database, content).commitAsync()).replayed())
                        .isFalse();
            }
            advanceAndTrimLog(database);
            fault.cancel();
        }

        assertThat(readTable()).isEqualTo(contents);
        assertThat(getCount("engine.takeovers")).isEqualTo(takeoverCount);
    }

    @Test
    void writeThatLandsAfterEmptyReadBackIsNeverPlainError() {
        Database target =
                newClient("writer").timeout(Duration.ofSeconds(3)).build().getDatabase(DATABASE);
        SimulatedProcess leader = findLeader();
        storeFaults.injectOnce(
                FaultKind.APPLIED_LATE, Duration.ofSeconds(5), request -> request.isWriteOf(KeyClass.LOG));
        failStoreRequests(request -> request.isWriteOf(KeyClass.LOG));

        UncertainOutcomeException error = catchThrowableOfType(
                UncertainOutcomeException.class,
                () -> await(newCommit(target, "a").commitAsync()));
        leader.kill();
        assertThat(await(target.getOutcomeAsync(error.request())).state()).isEqualTo(Outcome.State.NOT_FOUND);
        runSeconds(3);
        storeFaults.clear();

        assertThat(await(database.resolveAsync(error.request())).state()).isEqualTo(Outcome.State.COMMITTED);
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void resendAfterLostReplyAndFailoverReturnsOriginalResult() {
        SimulatedProcess leader = findLeader();
        messageFaults.addTrigger(this::isCommitResponseToWorker, message -> leader.kill());
        messageFaults.injectOnce(MessageFault.RESET, Duration.ZERO, this::isCommitResponseToWorker);

        CommitResult result = await(newCommit(database, "a").expectVersion(0).commitAsync());

        assertThat(leader.isAlive()).isFalse();
        assertThat(result.version()).isEqualTo(1);
        assertThat(result.replayed()).isTrue();
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void commitOfDeadWorkerCannotLandAfterItsSuccessorResolvedTheKey() {
        messageFaults.addTrigger(this::isCommitFromWorker, message -> worker.kill());
        messageFaults.injectOnce(MessageFault.DELAY, Duration.ofSeconds(2), this::isCommitFromWorker);
        newCommit(database, "first run").idempotencyKey("job").commitAsync();
        waitUntil(() -> !worker.isAlive());

        Database successor = connectWorker("successor");
        Outcome outcome = await(successor.resolveAsync(RequestIdentity.ofIdempotencyKey("job")));
        runSeconds(3);

        assertThat(outcome.state()).isEqualTo(Outcome.State.CANCELLED);
        assertThat(readTable()).isEmpty();
        assertThat(getCount("failure.superseded")).isPositive();
        await(newCommit(successor, "second run").idempotencyKey("job").commitAsync());
        assertThat(readTable()).containsExactly("second run");
    }

    @Test
    void identityReusedForNewDataIsDistinctError() {
        RequestId id = RequestId.generate(environment.currentTimeMillis(), environment.getRandom());
        await(newCommit(database, "a").requestId(id).commitAsync());
        await(newCommit(database, "b").idempotencyKey("job").commitAsync());

        assertThatThrownBy(() -> await(newCommit(database, "c").requestId(id).commitAsync()))
                .isInstanceOf(RequestIdReusedException.class);
        assertThatThrownBy(() ->
                        await(newCommit(database, "d").idempotencyKey("job").commitAsync()))
                .isInstanceOf(AlreadyCommittedException.class);
        assertThat(readTable()).containsExactly("a", "b");
    }

    @Test
    void retryAfterPauseBeyondLedgerRetentionIsUncertainAndNeverExecutes() {
        messageFaults.addTrigger(
                this::isCommitResponseToWorker,
                message -> worker.getEnvironment().pause());
        messageFaults.injectOnce(MessageFault.RESET, Duration.ZERO, this::isCommitResponseToWorker);
        CompletableFuture<CommitResult> commit = newCommit(database, "a").commitAsync();

        environment.runFor(LEDGER_RETENTION.multipliedBy(2));
        worker.getEnvironment().resume();

        assertThatThrownBy(() -> await(commit))
                .isInstanceOf(UncertainOutcomeException.class)
                .hasMessageContaining("horizon");
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void conflictStatusForAbsentKeyIsRetried() {
        long takeoverCount = getCount("engine.takeovers");
        storeFaults.addRule(
                FaultKind.CONFLICT,
                () -> Duration.ZERO,
                request -> request.isWriteOf(KeyClass.LOG) && getCount("store_fault.conflict") < 4);

        assertThat(await(newCommit(database, "a").commitAsync()).version()).isEqualTo(1);

        assertThat(getCount("store_fault.conflict")).isEqualTo(4);
        assertThat(getCount("engine.takeovers")).isEqualTo(takeoverCount);
        restartCluster();
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void leaderThatResumesAfterLogTrimmingAcknowledgesNothingFalse() {
        SimulatedProcess leader = findLeader();
        delayWriteAndPause(leader, KeyClass.LOG);

        checkCommitAcrossTrimming(leader);
    }

    @Test
    void candidateThatResumesAfterLogTrimmingAcknowledgesNothingFalse() {
        SimulatedProcess candidate = findStandby();
        delayWriteAndPause(candidate, KeyClass.LOG);
        Cancellable partition = isolateProcess(findLeader());
        waitUntil(() -> getCount("store_fault.hang") > 0);
        partition.cancel();

        checkCommitAcrossTrimming(candidate);
    }

    /** The worker reaches only {@code node}, whose log write lands in a slot that others have used or sealed since. */
    private void checkCommitAcrossTrimming(SimulatedProcess node) {
        connectOnlyWorker(node);
        CompletableFuture<CommitResult> commit = newCommit(database, "late").commitAsync();
        waitUntil(() -> getCount("store_fault.hang") > 0);
        long pauseNanos = environment.nanoTime();
        Database other = connectWorker("other");
        advanceAndTrimLog(other);
        long version = await(newCommit(other, "early").commitAsync()).version();
        environment.runFor(
                WRITE_DELAY.minusNanos(environment.nanoTime() - pauseNanos).plusSeconds(1));
        node.getEnvironment().resume();
        runSeconds(2);
        messageFaults.clear();

        assertThat(await(commit).version()).isEqualTo(version + 1);
        restartCluster();
        assertThat(readTable()).containsExactly("early", "late");
    }

    @Test
    void expiryThatResumesAfterCommitLeavesBlocksIntact() {
        SimulatedProcess leader = findLeader();
        Transaction transaction = stageBlock(database, "a");
        worker.getEnvironment().pause();
        // Without renewals, the next segment that names the transaction holds its expiry.
        delayWriteAndPause(
                leader,
                request -> request.isWriteOf(KeyClass.LOG)
                        && StandardCharsets.ISO_8859_1
                                .decode(request.body().duplicate())
                                .toString()
                                .contains(transaction.getId()));
        waitUntil(() -> getCount("store_fault.hang") > 0);

        worker.getEnvironment().resume();
        long version = await(transaction.commitAsync()).version();
        leader.getEnvironment().resume();
        runSeconds(30);

        assertThat(await(database.getTransactionAsync(transaction.getId())).committedVersion())
                .hasValue(version);
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void commitReplayedAfterAbortIsRefused() {
        Transaction transaction = stageBlock(database, "a");
        Cancellable fault = dropMessages(this::isCommitFromWorker);
        CompletableFuture<CommitResult> commit = transaction.commitAsync();

        await(connectWorker("operator").abortTransactionAsync(transaction.getId()));
        fault.cancel();

        assertThat(catchThrowableOfType(RejectedException.class, () -> await(commit))
                        .getCode())
                .isEqualTo(FailureCode.TRANSACTION_CLOSED);
        assertThat(readTable()).isEmpty();
        waitUntilUploadsAreDeleted();
    }

    @Test
    void lateAbortLeavesNextTransactionUntouched() {
        messageFaults.injectOnce(
                MessageFault.DUPLICATE,
                Duration.ofSeconds(1),
                message -> message.request().hasAbortTransaction());
        await(stageBlock(database, "a").abortAsync());
        Transaction next = stageBlock(database, "b");

        runSeconds(15);
        await(next.commitAsync());

        assertThat(getCount("message_fault.duplicate")).isOne();
        assertThat(readTable()).containsExactly("b");
        assertThat(listKeys("data/")).hasSize(1);
    }

    @Test
    void uploadThatIsNeverJournaledOrLandsAfterSweepIsReclaimed() {
        for (Duration delay : List.of(Duration.ZERO, Duration.ofSeconds(20))) {
            SimulatedProcess uploader = cluster.startProcess("uploader");
            storeFaults.addTrigger(request -> request.isWriteOf(KeyClass.DATA), request -> {
                request.sender().kill();
                uploader.kill();
            });
            storeFaults.injectOnce(FaultKind.APPLIED_LATE, delay, request -> request.isWriteOf(KeyClass.DATA));
            newCommit(cluster.newClient(uploader, 0).build().getDatabase(DATABASE), generateLargeContent())
                    .commitAsync();
            long uploadCount = getCount("written.data");

            waitUntil(() -> getCount("written.data") > uploadCount);

            assertThat(listKeys("data/")).hasSize(1);
            waitUntilUploadsAreDeleted();
        }
    }

    private void waitUntilUploadsAreDeleted() {
        waitUntil(() -> getCount("deleted.data") == getCount("written.data"));
        assertThat(listKeys("data/")).isEmpty();
    }

    @Test
    void everyListedVersionIsReadableAfterGarbageCollection() {
        SortedMap<Long, List<String>> contentsByVersion = new TreeMap<>(Map.of(0L, List.of()));
        CommitResult previous = null;
        for (String content : List.of("a", generateLargeContent(), "b", generateLargeContent())) {
            CommitBuilder commit = newCommit(database, content);
            previous = await(
                    (previous == null ? commit : commit.removeBlock(TABLE, previous.firstBlockId())).commitAsync());
            contentsByVersion.put(previous.version(), List.of(content));
            advanceAndTrimLog(database);
        }
        restartCluster();

        assertThat(getCount("deleted.index")).isPositive();
        List<VersionInfo> versions = await(database.listHistory().toListAsync());
        assertThat(versions).hasSize((int) await(database.getSnapshotAsync()).getVersion() + 1);
        for (VersionInfo version : versions) {
            assertThat(readTable(await(database.getSnapshotAsync(version.version()))))
                    .isEqualTo(contentsByVersion.get(
                            contentsByVersion.headMap(version.version() + 1).lastKey()));
        }
    }
}
