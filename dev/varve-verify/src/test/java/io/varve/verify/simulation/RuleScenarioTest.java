package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.AlreadyCommittedException;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Erasure;
import io.varve.client.ExpiryRule;
import io.varve.client.Job;
import io.varve.client.Snapshot;
import io.varve.client.SupersededException;
import io.varve.client.Transaction;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VersionConflictException;
import io.varve.protocol.Limits;
import io.varve.protocol.RequestId;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Response;
import io.varve.simulator.FaultKind;
import io.varve.simulator.KeyClass;
import io.varve.simulator.Operation;
import io.varve.testkit.Message;
import io.varve.testkit.MessageFault;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The interleavings that particular rules exist for, where {@link PublicFailureTest} has none. */
final class RuleScenarioTest extends ScenarioTestBase {
    /** R2. */
    @Test
    void lateDeletionOfAbortedBlockSparesCommittedBlockWithEqualContent() {
        Transaction aborted = stageBlock(database, "a");
        await(stageBlock(database, "a").commitAsync());

        await(aborted.abortAsync());
        waitUntil(() -> getCount("deleted.data") > 0);

        assertThat(readTable()).containsExactly("a");
    }

    /** R11, which {@link RefusalInvariant} checks. An inline commit meets one overload check, and an uploaded one two. */
    @Test
    void shedCommitHasNoEffect() {
        for (int checkIndex = 0; checkIndex < 3; checkIndex++) {
            AtomicInteger remainingChecks = new AtomicInteger(checkIndex / 2);
            findLeader().getEnvironment().setOverloadInjector(() -> remainingChecks.getAndDecrement() == 0);
            byte[] content = new byte[1 + Math.min(1, checkIndex) * SimulationSettings.INLINE_COMMIT_BYTES];
            environment.getRandom().nextBytes(content);

            await(database.newCommit().addBlock(TABLE, content).commitAsync());
            assertThat(remainingChecks.get()).isNegative();
        }
    }

    /** R11. */
    @Test
    void shedRepeatOfCommitIsNotRejected() {
        RequestId savedId = RequestId.generate(environment.currentTimeMillis(), environment.getRandom());
        await(newCommit(database, "a").requestId(savedId).commitAsync());
        findLeader().getEnvironment().setOverloadInjector(() -> true);
        messageFaults.addTrigger(
                message -> message.request().hasResolve(),
                message -> findLeader().getEnvironment().setOverloadInjector(() -> false));

        assertThat(await(newCommit(database, "a").requestId(savedId).commitAsync())
                        .replayed())
                .isTrue();
    }

    /** R11. */
    @Test
    void repeatOfCommitBeyondMemoryLimitIsNotRejected() {
        await(newCommit(database, "a").idempotencyKey("job").commitAsync());
        Database limited = newClient("limited").maxPendingBytes(1).build().getDatabase(DATABASE);
        CompletableFuture<CommitResult> pending = newCommit(limited, "b").commitAsync();

        assertThat(awaitError(newCommit(limited, "a").idempotencyKey("job").commitAsync()))
                .isInstanceOf(AlreadyCommittedException.class);
        await(pending);
    }

    /** R11: a request for a credit is no attempt, so its refusal proves nothing about one. */
    @Test
    void refusedCreditDoesNotRejectCommitWhoseReplyWasLost() {
        byte[] content = new byte[Limits.MIN_UPLOAD_BYTES];
        environment.getRandom().nextBytes(content);
        Database target =
                newClient("sender").timeout(Duration.ofSeconds(10)).build().getDatabase(DATABASE);
        messageFaults.addRule(
                MessageFault.RESET,
                () -> Duration.ZERO,
                message -> message.isResponse()
                        ? message.request().hasCommit() && !message.request().hasInternal()
                        : message.request().getGetLogPosition().hasCredit());

        assertThat(awaitError(target.newCommit().addBlock(TABLE, content).commitAsync()))
                .isInstanceOf(UncertainOutcomeException.class);
        assertThat(await(database.getSnapshotAsync()).getVersion()).isEqualTo(1);
    }

    /** R3. */
    @Test
    void nothingDependsOnSegmentBehindGap() {
        SimulatedProcess leader = findLeader();
        List<String> keys = new ArrayList<>();
        storeFaults.addTrigger(request -> request.isWriteOf(KeyClass.LOG), request -> keys.add(request.key()));
        failStoreRequests(request -> request.sender() == leader
                && request.operation() == Operation.PUT
                && keys.contains(request.key().replaceFirst("-\\d$", "")));
        CompletableFuture<CommitResult> first = newCommit(database, "a").commitAsync();
        waitUntil(() -> !keys.isEmpty());
        CompletableFuture<CommitResult> second = newCommit(database, "b").commitAsync();
        environment.runFor(Duration.ofMillis(100));

        assertThat(await(database.getSnapshotAsync()).getVersion()).isZero();
        assertThat(second).isNotDone();
        leader.kill();
        await(CompletableFuture.allOf(first, second));
        assertThat(readTable()).containsExactlyInAnyOrder("a", "b");
    }

    /** R5: the node would repeat a non-admitted attempt, and the client would count it as proof of no effect. */
    @Test
    void leaderThatStepsDownGivesNoVerdictOnRequestsInFlight() {
        SimulatedProcess leader = findLeader();
        // A failed index read would end the attempt before it is in flight.
        storeFaults.addRule(
                FaultKind.REPLY_LOST,
                () -> Duration.ZERO,
                request -> request.sender() == leader && request.keyClass() != KeyClass.INDEX);
        List<Response> responses = new ArrayList<>();
        messageFaults.addTrigger(
                message -> message.source().equals(leader.getAddress())
                        && message.isResponse()
                        && message.request().hasCommit(),
                message -> responses.add(message.response()));

        CommitResult result = await(newCommit(database, "a").commitAsync());

        runSeconds(1);
        assertThat(responses.get(0).getFailure().getCode()).isEqualTo(FailureCode.LEADERSHIP_LOST);
        assertThat(result.replayed()).isTrue();
        assertThat(readTable()).containsExactly("a");
    }

    /** R5. */
    @Test
    void leaderThatMeetsSealAcknowledgesNothing() {
        SimulatedProcess leader = findLeader();
        connectOnlyWorker(leader);
        // Only the seal can tell the leader about its successor.
        failStoreRequests(request -> request.sender() == leader
                && (request.keyClass() == KeyClass.ROOT || request.keyClass() == KeyClass.STREAMS));
        await(newCommit(connectWorker("other"), "early").commitAsync());

        CompletableFuture<CommitResult> commit = newCommit(database, "late").commitAsync();
        runSeconds(1);

        assertThat(commit).isNotDone();
        messageFaults.clear();
        storeFaults.clear();
        await(commit);
        assertThat(readTable()).containsExactly("early", "late");
    }

    /** R6. */
    @Test
    void storeReaderThatTrimmingOvertookSeesLatestVersion() {
        SimulatedProcess leader = findLeader();
        // Reads must go to the store, through nodes that receive no updates.
        dropMessages(message -> message.request().getPeer().hasStandbyUpdate()
                || (message.involves(leader.getAddress()) && message.request().hasGetSnapshot()));
        advanceAndTrimLog(database);
        failStoreRequests(request -> request.isWriteOf(KeyClass.ROOT));

        long version = await(newCommit(database, "a").commitAsync()).version();

        assertThat(await(database.getSnapshotAsync()).getVersion()).isEqualTo(version);
    }

    /** R7. */
    @Test
    void candidateThatResumesBeforeItsRootSwapLeavesLaterEpochInPlace() {
        SimulatedProcess candidate = findStandby();
        delayWriteAndPause(candidate, KeyClass.ROOT);
        // Without a later checkpoint, the candidate's walk stays valid.
        failStoreRequests(request -> request.isWriteOf(KeyClass.INDEX));
        findLeader().kill();
        waitUntil(() -> getCount("store_fault.hang") > 0);
        await(newCommit(database, "a").commitAsync());

        environment.runFor(WRITE_DELAY);
        candidate.getEnvironment().resume();
        runSeconds(3);

        await(newCommit(database, "b").commitAsync());
        assertThat(readTable()).containsExactly("a", "b");
    }

    /** R9. */
    @Test
    void lateCopyOfRefusedCommitStaysRefused() {
        messageFaults.injectOnce(MessageFault.DUPLICATE, Duration.ofSeconds(1), this::isCommitFromWorker);
        assertThatThrownBy(() -> await(newCommit(database, "a").expectVersion(1).commitAsync()))
                .isInstanceOf(VersionConflictException.class);

        await(newCommit(database, "b").commitAsync());
        runSeconds(2);

        assertThat(readTable()).containsExactly("b");
    }

    /** R11. */
    @Test
    void nonAdmissionAfterUncertainAttemptIsUncertain() {
        messageFaults.addTrigger(
                this::isCommitResponseToWorker, message -> cluster.getNodes().forEach(SimulatedProcess::kill));
        messageFaults.injectOnce(MessageFault.RESET, Duration.ZERO, this::isCommitResponseToWorker);

        assertThatThrownBy(() -> await(newCommit(database, "a").commitAsync()))
                .isInstanceOf(UncertainOutcomeException.class);

        restartCluster();
        assertThat(readTable()).containsExactly("a");
    }

    /** R12. */
    @Test
    void deposedLeaderAnswersNoStaleRead() {
        SimulatedProcess leader = findLeader();
        connectOnlyWorker(leader);
        leader.getEnvironment().pause();
        long version =
                await(newCommit(connectWorker("other"), "a").commitAsync()).version();

        CompletableFuture<Snapshot> snapshot = database.getSnapshotAsync();
        environment.runFor(Duration.ofMillis(10));
        leader.getEnvironment().resume();

        assertThat(await(snapshot).getVersion()).isEqualTo(version);
    }

    /** R14. */
    @Test
    void uploadThatWasSweptIsNeverRegistered() {
        SimulatedProcess leader = findLeader();
        dropMessages(message -> message.involves(leader.getAddress()) && message.involves(worker.getAddress()));
        Predicate<Message> isRegistration =
                message -> message.request().getInternal().getUploadsCount() > 0;
        messageFaults.addTrigger(
                isRegistration, message -> worker.getEnvironment().pause());
        messageFaults.injectOnce(MessageFault.DELAY, WRITE_DELAY, isRegistration);
        String content = generateLargeContent();
        CompletableFuture<CommitResult> commit = newCommit(database, content).commitAsync();

        waitUntil(() -> getCount("deleted.data") > 0);
        environment.runFor(WRITE_DELAY);
        worker.getEnvironment().resume();

        await(commit);
        assertThat(readTable()).containsExactly(content);
    }

    /** R16. */
    @Test
    void erasureWaitsForTheRepackingOfASharedUpload() {
        Cancellable readFault = failStoreRequests(
                request -> request.operation() == Operation.GET && request.keyClass() == KeyClass.DATA);
        String keptContent = generateLargeContent();
        CompletableFuture<CommitResult> kept = newCommit(database, keptContent).commitAsync();
        await(database.newCommit()
                .addBlock("erased", encodeText(generateLargeContent()))
                .commitAsync());
        await(kept);
        List<String> sharedKeys = listKeys("data/");
        assertThat(sharedKeys).hasSize(1);
        await(database.newCommit().dropTable("erased").commitAsync());
        await(database.expireVersionsAsync(ExpiryRule.keepVersions(1)));
        Erasure erasure = await(database.getErasureAsync());
        runSeconds(60);
        assertThat(await(erasure.isCompleteAsync())).isFalse();

        readFault.cancel();
        runSeconds(60);
        assertThat(await(erasure.isCompleteAsync())).isTrue();
        assertThat(listKeys("data/")).doesNotContainAnyElementsOf(sharedKeys);
        assertThat(readTable()).containsExactly(keptContent);
    }

    /** R14. */
    @Test
    void deposedLeaderDeletesNothingOfItsSuccessor() {
        SimulatedProcess leader = findLeader();
        Predicate<StoreRequest> isListing =
                request -> request.sender() == leader && request.operation() == Operation.LIST;
        // With its sweeps failing, the leader stops writing, so it will not meet its successor's seal.
        Cancellable indexFault = failStoreRequests(isListing);
        failStoreRequests(isListing.and(request -> request.keyClass() != KeyClass.INDEX));
        runSeconds(35);
        failStoreRequests(request -> request.sender() == leader && request.keyClass() == KeyClass.ROOT);
        isolateProcess(leader);
        await(newCommit(database, "a").commitAsync());
        runSeconds(2);

        indexFault.cancel();
        runSeconds(2);

        restartCluster();
        assertThat(readTable()).containsExactly("a");
    }

    /** P5. */
    @Test
    void readsContinueWhileNoNodeCanTakeOver() {
        await(newCommit(database, "a").commitAsync());
        failStoreRequests(request -> request.operation() == Operation.PUT);

        findLeader().kill();

        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void callWithLogPositionOfDeposedLeaderIsSupersededAndNextCallCommits() {
        SimulatedProcess leader = findLeader();
        connectOnlyWorker(leader);
        failStoreRequests(request -> request.sender() == leader);
        leader.getEnvironment().pause();
        CommitBuilder conflicting =
                newCommit(connectWorker("other"), "a").idempotencyKey("job").expectVersion(7);
        assertThatThrownBy(() -> await(conflicting.commitAsync())).isInstanceOf(VersionConflictException.class);

        messageFaults.addTrigger(this::isCommitFromWorker, message -> environment.execute(leader::kill));
        CompletableFuture<CommitResult> commit =
                newCommit(database, "a").idempotencyKey("job").commitAsync();
        leader.getEnvironment().resume();
        waitUntil(() -> !leader.isAlive());
        messageFaults.clear();

        assertThatThrownBy(() -> await(commit)).isInstanceOf(SupersededException.class);
        assertThat(readTable()).isEmpty();
        await(newCommit(database, "a").idempotencyKey("job").commitAsync());
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void delayedCopyOfRetryableConflictCommitsJobOnce() {
        Job job = database.newJob(null, null);
        job.setArguments(List.of("append"));
        job.enableConflictRetries();
        Cancellable fault =
                messageFaults.addRule(MessageFault.DELAY, () -> Duration.ofSeconds(10), this::isCommitFromWorker);
        CompletableFuture<CommitResult> first =
                newCommit(job.getDatabase(), "first").expectVersion(1).commitAsync();
        runSeconds(1);
        fault.cancel();
        assertThatThrownBy(() -> await(first)).isInstanceOf(VersionConflictException.class);
        assertThat(job.mayHaveEffect()).isTrue();

        await(newCommit(database, "other").commitAsync());
        runSeconds(10);
        assertThat(await(newCommit(job.getDatabase(), "second").commitAsync()).replayed())
                .isTrue();
        assertThat(readTable()).containsExactly("other", "first");
    }

    private Throwable awaitError(CompletableFuture<?> call) {
        return await(call.handle((result, error) -> error == null ? null : Futures.unwrapCause(error)));
    }
}
