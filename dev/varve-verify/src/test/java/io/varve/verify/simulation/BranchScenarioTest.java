package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.varve.client.BlockInfo;
import io.varve.client.BranchInfo;
import io.varve.client.BranchOptions;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Erasure;
import io.varve.client.ExpiryRule;
import io.varve.client.RejectedException;
import io.varve.client.RequestIdentity;
import io.varve.client.VarveClient;
import io.varve.protocol.BlockHeader;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.ColumnBounds;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetErasure;
import io.varve.protocol.v1.Request;
import io.varve.testkit.SimulatedProcess;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Branches (R93 to R97), through the client. */
final class BranchScenarioTest extends ScenarioTestBase {
    private static final String BRANCH = "staging";
    private static final int ERASURE_SECONDS = 20;
    private static final byte[] METADATA = ByteBuffer.allocate(BlockHeader.BYTES)
            .putInt(BlockHeader.MARKER)
            .putInt(4)
            .array();

    private final VarveClient client = newClient("operator").build();
    private final Database branch = database.getBranch(BRANCH);

    @Test
    void branchKeepsTheBlocksThatItsParentHasExpired() {
        appendText(database, "inherited");
        createBranch();
        await(newCommit(database, "later").truncateTable(TABLE).commitAsync());
        expireAndWait(database);

        assertThat(readLatest(branch)).containsExactly("inherited");
        assertThat(readTable()).containsExactly("later");
    }

    @Test
    void parentKeepsTheBlocksThatItsBranchHasRemoved() {
        long blockId = appendText(database, "inherited").firstBlockId();
        createBranch();
        await(newCommit(branch, "own").removeBlock(TABLE, blockId).commitAsync());
        expireAndWait(branch);
        assertThat(readLatest(branch)).containsExactly("own");

        dropBranch();
        runSeconds(ERASURE_SECONDS);
        assertThat(readTable()).containsExactly("inherited");
    }

    @Test
    void marksOfAnInheritedBlockSurviveTheirVersion() {
        long blockId = await(database.newCommit()
                        .addBlock(TABLE, encodeText("rows"), METADATA)
                        .commitAsync())
                .firstBlockId();
        markRow(database, blockId, 0);
        createBranch();
        markRow(branch, blockId, 1);
        markRow(database, blockId, 2);
        appendText(branch, "later");
        expireAndWait(branch);

        assertThat(listBlocks(branch).get(0).getMarkedRows().stream()).containsExactly(0, 1);
        publishBranch();
        assertThat(listBlocks(database).get(0).getMarkedRows().stream()).containsExactly(0, 1, 2);
    }

    @Test
    void parentWithABranchIsNotDropped() {
        createBranch();

        assertRefused(() -> await(client.forceDropDatabaseAsync(DATABASE)), FailureCode.DATABASE_IN_USE);
        dropBranch();
        await(client.dropDatabaseAsync(DATABASE));
    }

    @Test
    void branchIsRefusedAtAnExpiredVersion() {
        appendText(database, "first");
        appendText(database, "second");
        await(database.expireVersionsAsync(ExpiryRule.keepVersions(1)));

        assertRefused(
                () -> await(database.createBranchAsync(BRANCH, BranchOptions.DEFAULT.withForkVersion(1))),
                FailureCode.VERSION_EXPIRED);
    }

    @Test
    void erasureWaitsUntilTheBranchAndItsCopiesAreErased() {
        String secret = "secret-of-the-fork-version";
        appendText(database, secret);
        createBranch();
        appendText(branch, secret);
        await(newCommit(database, "later").truncateTable(TABLE).commitAsync());
        await(database.expireVersionsAsync(ExpiryRule.keepVersions(1)));
        Erasure erasure = await(database.getErasureAsync());
        runSeconds(ERASURE_SECONDS);

        assertThat(await(erasure.isCompleteAsync())).isFalse();
        assertThat(await(sendRequest(Request.newBuilder().setGetErasure(GetErasure.getDefaultInstance())))
                        .getErasure()
                        .getBlockingBranchesList())
                .containsExactly(BRANCH);
        assertThat(isStored(secret)).isTrue();

        dropBranch();
        for (int step = 0; !await(erasure.isCompleteAsync()); step++) {
            assertThat(step).isLessThan(1200);
            environment.runFor(Duration.ofMillis(50));
        }
        assertThat(isStored(secret)).isFalse();
    }

    @Test
    void jobFromBeforeTheForkIsReplayedOnTheBranch() {
        CommitResult before = runJob(database, "before");
        runJob(database, "after");
        await(database.createBranchAsync(BRANCH, BranchOptions.DEFAULT.withForkVersion(before.version())));

        CommitResult replay = runJob(branch, "before");
        assertThat(replay.replayed()).isTrue();
        assertThat(replay.undone()).isFalse();
        assertThat(replay.version()).isEqualTo(before.version());
        assertThat(runJob(branch, "after").replayed()).isFalse();
        assertThat(readLatest(branch)).containsExactly("before", "after");
    }

    @Test
    void publishedBlockOutlivesEitherOfItsEntries() {
        createBranch();
        long removedId = appendText(branch, "removed-by-the-parent").firstBlockId();
        appendText(branch, "kept-by-the-parent");
        long publishedId = publishBranch().firstBlockId();
        await(database.newCommit().removeBlock(TABLE, publishedId).commitAsync());
        expireAndWait(database);
        assertThat(listBlocks(branch).get(0).getId()).isEqualTo(removedId);
        assertThat(readLatest(branch)).containsExactly("removed-by-the-parent", "kept-by-the-parent");

        dropBranch();
        runSeconds(ERASURE_SECONDS);
        assertThat(readTable()).containsExactly("kept-by-the-parent");
        assertThat(isStored("removed-by-the-parent")).isFalse();
    }

    @Test
    void publicationAppliesOnceWithItsKeysAndOffsets() {
        createBranch();
        runJob(branch, "job");
        await(branch.newCommit().advanceOffset("source", 0, 7).commitAsync());
        appendText(database, "concurrent");
        CommitResult published = publishBranch();
        restartCluster();

        assertThat(publishBranch())
                .extracting(CommitResult::version, CommitResult::replayed)
                .containsExactly(published.version(), true);
        assertThat(runJob(database, "job"))
                .extracting(CommitResult::version, CommitResult::replayed)
                .containsExactly(published.version(), true);
        assertThat(await(await(database.getSnapshotAsync()).getOffsetAsync("source")))
                .isEqualTo(7);
        appendText(branch, "too late");
        assertRefused(this::publishBranch, FailureCode.BRANCH_NOT_PUBLISHABLE);
        assertThat(readTable()).containsExactly("concurrent", "job");
    }

    @Test
    void publicationOfAKeyThatTheParentHasCommittedHasNoEffect() {
        createBranch();
        runJob(branch, "a");
        runJob(branch, "b");
        runJob(database, "b");

        assertRefused(this::publishBranch, FailureCode.VERSION_CONFLICT);
        assertThat(runJob(database, "a").replayed()).isFalse();
        assertThat(readTable()).containsExactly("b", "a");
    }

    @Test
    void jobThatCommitsBetweenTheStepsOfAPublicationRefusesIt() {
        createBranch();
        IntStream.range(0, 40).forEach(index -> runJob(branch, "job-" + index));
        Request.Builder emptyJob = Request.newBuilder()
                .setIdempotencyKey("job-0")
                .setLogPosition(0)
                .setCommit(Commit.getDefaultInstance());
        emptyJob.getJobBuilder().getSummaryBuilder().setArgumentsDigest(ByteString.copyFrom(new byte[16]));
        SimulatedProcess leader = findLeader();
        CompletableFuture<CommitResult> publication =
                database.newPublication(BRANCH).commitAsync();
        environment.runFor(Duration.ofMillis(100));
        assertThat(publication).isNotDone();
        // The publication's re-send is lost, so the next leader finds its steps unfinished.
        Cancellable loss = dropMessages(message -> message.request().hasPublishBranch());
        leader.kill();
        runSeconds(5);

        assertThat(await(sendRequest(emptyJob)).hasReceipt()).isTrue();
        loss.cancel();
        assertRefused(() -> await(publication), FailureCode.VERSION_CONFLICT);
        assertThat(readTable()).isEmpty();
        assertThat(runJob(database, "job-1").replayed()).isFalse();
    }

    @Test
    void publicationContinuesAfterAFailover() {
        createBranch();
        List<String> jobs =
                IntStream.range(0, 60).mapToObj(index -> "job-" + index).toList();
        jobs.forEach(job -> runJob(branch, job));
        SimulatedProcess leader = findLeader();
        CompletableFuture<CommitResult> publication =
                database.newPublication(BRANCH).commitAsync();
        environment.runFor(Duration.ofMillis(100));
        assertThat(publication).isNotDone();
        leader.kill();

        assertThat(await(publication).version()).isEqualTo(1);
        assertThat(readTable()).isEqualTo(jobs);
        assertThat(jobs).allMatch(job -> runJob(database, job).replayed());
    }

    @Test
    void publicationIsRefusedIfBothSidesInsertedAKey() {
        createBranch();
        await(database.createBranchAsync("disjoint", BranchOptions.DEFAULT));
        insertKey(branch, "k");
        insertKey(database.getBranch("disjoint"), "m");
        insertKey(database, "k");
        appendText(database, "later");
        appendText(branch, "later");
        expireAndWait(database);
        expireAndWait(branch);

        assertRefused(this::publishBranch, FailureCode.VERSION_CONFLICT);
        await(database.newPublication("disjoint").commitAsync());
        assertThat(readTable()).containsExactly("k", "later", "m");
    }

    @Test
    void publicationOfOneTableCarriesOnlyItsOwnJobs() {
        createBranch();
        runJob(branch, "events-job");
        await(branch.newCommit()
                .addBlock("users", encodeText("user"))
                .idempotencyKey("users-job")
                .commitAsync());
        await(database.newPublication(BRANCH).addTable(TABLE).commitAsync());

        assertThat(runJob(database, "events-job").replayed()).isTrue();
        assertThat(await(database.getOutcomeAsync(RequestIdentity.ofIdempotencyKey("users-job")))
                        .commit())
                .isEmpty();
        long version = await(database.newPublication(BRANCH).addTable("users").commitAsync())
                .version();
        assertThat(await(database.getOutcomeAsync(RequestIdentity.ofIdempotencyKey("users-job")))
                        .commit()
                        .map(CommitResult::version))
                .contains(version);
    }

    @Test
    void publicationCarriesTheKeysOfChangesThatCancelOut() {
        appendText(database, "inherited");
        createBranch();
        await(branch.newCommit().addBlock("users", encodeText("user")).commitAsync());
        await(branch.newCommit()
                .removeBlock(TABLE, runJob(branch, "removed").firstBlockId())
                .commitAsync());
        await(database.newPublication(BRANCH).addTable("users").commitAsync());

        assertThat(publishBranch().replayed()).isFalse();
        assertThat(publishBranch().replayed()).isTrue();
        assertThat(runJob(database, "removed").replayed()).isTrue();
        assertThat(readTable()).containsExactly("inherited");
    }

    @Test
    void publishedJobStaysUndone() {
        createBranch();
        runJob(branch, "truncated");
        await(branch.newCommit().truncateTable(TABLE).commitAsync());
        runJob(branch, "kept");
        publishBranch();

        assertThat(runJob(database, "truncated").undone()).isTrue();
        assertThat(runJob(database, "kept").undone()).isFalse();
    }

    @Test
    void publicationOfOneTableIsRefusedIfAJobOrAnOffsetSpansAnother() {
        createBranch();
        await(newCommit(branch, "event")
                .addBlock("users", encodeText("user"))
                .idempotencyKey("both")
                .commitAsync());
        await(database.createBranchAsync("consumer", BranchOptions.DEFAULT));
        Database consumer = database.getBranch("consumer");
        appendText(consumer, "event");
        await(consumer.newCommit()
                .addBlock("users", encodeText("user"))
                .advanceOffset("source", 0, 1)
                .commitAsync());

        for (String name : List.of(BRANCH, "consumer")) {
            assertRefused(
                    () -> await(database.newPublication(name).addTable(TABLE).commitAsync()),
                    FailureCode.BRANCH_NOT_PUBLISHABLE);
        }
        assertThat(await(database.getSnapshotAsync()).getVersion()).isZero();
    }

    @Test
    void branchEndsAtItsMaximumAgeAndNotByTheTimeOfDay() {
        await(database.createBranchAsync(BRANCH, BranchOptions.DEFAULT.withMaxAge(Duration.ofSeconds(30))));
        appendText(branch, "temporary-content");
        restartCluster();
        cluster.getNodes()
                .forEach(node -> node.getEnvironment()
                        .setWallOffsetMillis(Duration.ofMinutes(2).toMillis()));
        runSeconds(10);
        assertThat(await(database.listBranchesAsync()))
                .extracting(BranchInfo::name)
                .containsExactly(BRANCH);

        runSeconds(30 + ERASURE_SECONDS);
        assertThat(await(database.listBranchesAsync())).isEmpty();
        assertThat(isStored("temporary-content")).isFalse();
    }

    @Test
    void branchWithAUsedNameRepeatsNoVersionAndNoBlockId() {
        createBranch();
        CommitResult first = appendText(branch, "first");
        dropBranch();

        assertThat(createBranch().version()).isGreaterThan(first.version());
        assertThat(appendText(branch, "second").firstBlockId()).isGreaterThan(first.firstBlockId());
        assertThat(readLatest(branch)).containsExactly("second");
    }

    private CommitResult createBranch() {
        return await(database.createBranchAsync(BRANCH, BranchOptions.DEFAULT));
    }

    private CommitResult publishBranch() {
        return await(database.newPublication(BRANCH).commitAsync());
    }

    private void dropBranch() {
        await(client.dropDatabaseAsync(branch.getName()));
    }

    private CommitResult appendText(Database target, String content) {
        return await(newCommit(target, content).commitAsync());
    }

    private CommitResult runJob(Database target, String key) {
        return await(newCommit(target, key).idempotencyKey(key).commitAsync());
    }

    private void insertKey(Database target, String key) {
        ByteString value = ByteString.copyFromUtf8(key);
        ColumnBounds bounds = ColumnBounds.newBuilder()
                .setColumn("id")
                .setLower(value)
                .setUpper(value)
                .build();
        await(newCommit(target, key)
                .declareInsertion(TABLE, 1, List.of(bounds))
                .expectNoInsertion(TABLE, await(target.getSnapshotAsync()).getVersion(), List.of(bounds))
                .commitAsync());
    }

    private void markRow(Database target, long blockId, int row) {
        await(target.newCommit()
                .markRows(TABLE, blockId, BitSet.valueOf(new long[] {1L << row}))
                .commitAsync());
    }

    private void expireAndWait(Database target) {
        await(target.expireVersionsAsync(ExpiryRule.keepVersions(1)));
        runSeconds(ERASURE_SECONDS);
    }

    private List<BlockInfo> listBlocks(Database target) {
        return await(await(target.getSnapshotAsync()).listBlocks(TABLE).toListAsync());
    }

    private List<String> readLatest(Database target) {
        return readTable(await(target.getSnapshotAsync()));
    }

    private boolean isStored(String text) {
        return listKeys("").stream().anyMatch(key -> containsText(key, text));
    }

    private static void assertRefused(Runnable call, FailureCode code) {
        assertThatThrownBy(call::run)
                .isInstanceOfSatisfying(
                        RejectedException.class,
                        error -> assertThat(error.getCode()).as("%s", error).isEqualTo(code));
    }
}
