package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.varve.client.BranchOptions;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.ExpiryRule;
import io.varve.client.NotFoundException;
import io.varve.client.Outcome;
import io.varve.client.RejectedException;
import io.varve.client.RequestIdentity;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.PublishBranch;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.testkit.MessageFault;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a database and its branches answer about each other's jobs and publications. */
final class BranchOutcomeTest extends ScenarioTestBase {
    private static final String BRANCH = "staging";

    private final VarveClient operator = newClient("operator").build();
    private final Database parent = operator.getDatabase(DATABASE);
    private final Database branch = parent.getBranch(BRANCH);

    @Test
    void idOfPublishedJobResolvesToItsCommit() {
        createBranch();
        RequestId id = generateId();
        await(newCommit(branch, "row").idempotencyKey("job").requestId(id).commitAsync());
        long version = publishBranch().version();
        dropBranch();

        assertThat(resolveId(parent, id).commit().map(CommitResult::version)).contains(version);
        createBranch();
        assertThat(resolveId(branch, id).state()).isEqualTo(Outcome.State.COMMITTED);
    }

    @Test
    void idThatTookEffectInRelatedDatabaseIsNotCancelled() {
        RequestId inheritedId = generateId();
        await(newCommit(parent, "inherited").requestId(inheritedId).commitAsync());
        createBranch();
        RequestId publishedId = generateId();
        await(newCommit(branch, "published").requestId(publishedId).commitAsync());
        publishBranch();

        assertThatThrownBy(() -> resolveId(branch, inheritedId)).isInstanceOf(UncertainOutcomeException.class);
        assertThatThrownBy(() -> resolveId(parent, publishedId))
                .isInstanceOf(UncertainOutcomeException.class)
                .hasMessageContaining("branch 'staging'");
        assertThat(resolveId(parent, generateId()).state()).isEqualTo(Outcome.State.CANCELLED);
    }

    @Test
    void keyThatCanStillBePublishedIsNotCancelled() {
        createBranch();
        runJob(branch, "job");
        RequestIdentity job = RequestIdentity.ofIdempotencyKey("job");

        assertThatThrownBy(() -> await(parent.resolveAsync(job)))
                .isInstanceOf(UncertainOutcomeException.class)
                .hasMessageContaining("branch 'staging'");
        dropBranch();
        createBranch();
        assertThat(await(parent.resolveAsync(job)).state()).isEqualTo(Outcome.State.CANCELLED);
    }

    @Test
    void idOfDatabaseWithLongerNameIsUnrelated() {
        createBranch();
        await(operator.createDatabaseAsync(DATABASE + " 2"));
        RequestId id = generateId();
        await(newCommit(operator.getDatabase(DATABASE + " 2"), "row")
                .requestId(id)
                .commitAsync());

        assertThat(resolveId(parent, id).state()).isEqualTo(Outcome.State.CANCELLED);
    }

    @Test
    void jobWithoutVersionIsInheritedOnlyFromBeforeTheFork() {
        runEmptyJob("before");
        createBranch();
        runEmptyJob("after");

        assertThat(lookUpKey(branch, "before").state()).isEqualTo(Outcome.State.COMMITTED);
        assertThat(runJob(branch, "after").replayed()).isFalse();
        assertThatThrownBy(this::publishBranch).hasMessageContaining("would apply twice");
    }

    @Test
    void branchOfJobHandleRefusesMutations() {
        createBranch();
        Database jobDatabase = parent.newJob("job", null).getDatabase();
        Database jobBranch = jobDatabase.getBranch(BRANCH);

        assertThatThrownBy(() -> newCommit(jobBranch, "row").commitAsync()).isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(jobBranch::beginTransactionAsync).isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> jobBranch.newJob(null, null)).isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> jobDatabase.createBranchAsync("other", BranchOptions.DEFAULT))
                .isInstanceOf(IllegalStateException.class);
        assertThat(await(jobBranch.getSnapshotAsync()).getVersion()).isZero();
    }

    @Test
    void delayedPublicationSparesLaterBranch() {
        createBranch();
        messageFaults.addRule(
                MessageFault.DELAY,
                () -> Duration.ofSeconds(5),
                message -> message.source().equals(worker.getAddress())
                        && message.request().hasPublishBranch());
        CompletableFuture<CommitResult> delayed =
                database.newPublication(BRANCH).commitAsync();
        runSeconds(1);
        dropBranch();
        createBranch();
        runJob(branch, "experiment");

        assertThatThrownBy(() -> await(delayed)).isInstanceOf(NotFoundException.class);
        assertThat(readTable()).isEmpty();
    }

    @Test
    void publicationWithoutObservedVersionIsRefusedForReusedName() {
        createBranch();
        assertThat(sendUnobservedPublication().hasReceipt()).isTrue();
        dropBranch();
        createBranch();
        runJob(branch, "experiment");

        assertThat(sendUnobservedPublication().getFailure().getCode()).isEqualTo(FailureCode.VERSION_CONFLICT);
        assertThat(readTable()).isEmpty();
    }

    @Test
    void publicationIsReplayedAfterCompactionOfTheBranch() {
        createBranch();
        CommitResult job = runJob(branch, "row");
        long version = publishBranch().version();
        long blockId = job.firstBlockId();
        for (int index = 0; index < 2; index++) {
            blockId = await(newCommit(branch, "row")
                            .removeBlock(TABLE, blockId)
                            .declareRowsUnchanged(TABLE)
                            .commitAsync())
                    .firstBlockId();
        }

        assertThat(publishBranch().version()).isEqualTo(version);
        runJob(branch, "too late");
        assertThatThrownBy(this::publishBranch).isInstanceOf(RejectedException.class);
        assertThat(await(parent.newPublication(BRANCH)
                                .expectBranchVersion(job.version())
                                .commitAsync())
                        .version())
                .isEqualTo(version);
    }

    @Test
    void publishedTruncationUndoesOnlyTheInheritedJobs() {
        runJob(parent, "inherited");
        createBranch();
        await(branch.newCommit().truncateTable(TABLE).commitAsync());
        runJob(branch, "published");
        long previousVersion = runJob(parent, "concurrent").version();
        long version = publishBranch().version();

        assertThat(readTable()).containsExactly("concurrent", "published");
        assertThat(runJob(parent, "inherited").undone()).isTrue();
        assertThat(runJob(parent, "concurrent").undone()).isFalse();
        assertThat(runJob(parent, "published").undone()).isFalse();
        await(parent.newRestore(previousVersion).commitAsync());
        assertThat(runJob(parent, "inherited").undone()).isFalse();
        await(parent.newRestore(version).commitAsync());
        assertThat(runJob(parent, "inherited").undone()).isTrue();
    }

    @Test
    void publicationStaysUndoneAfterItsVersionExpires() {
        createBranch();
        runJob(branch, "row");
        RequestId id = generateId();
        await(parent.newPublication(BRANCH).requestId(id).commitAsync());
        await(parent.newCommit().dropTable(TABLE).commitAsync());
        await(parent.expireVersionsAsync(ExpiryRule.keepVersions(1)));
        runSeconds(20);

        assertThat(publishBranch().undone()).isTrue();
        assertThat(resolveId(parent, id).commit().map(CommitResult::undone)).contains(true);
    }

    @Test
    void offsetOfABranchWaitsForItsUndonePublication() {
        createBranch();
        runJob(branch, "record");
        await(parent.newRestore(publishBranch().version() - 1).commitAsync());
        await(branch.newCommit().advanceOffset("topic", 0, 1).commitAsync());

        assertThatThrownBy(this::publishBranch).hasMessageContaining("a restore has undone its publication");
    }

    private Response sendUnobservedPublication() {
        return await(sendRequest(Request.newBuilder()
                .setRequestId(generateId().toString())
                .setPublishBranch(PublishBranch.newBuilder().setBranch(BRANCH))));
    }

    private void runEmptyJob(String key) {
        Request.Builder job = Request.newBuilder().setIdempotencyKey(key).setCommit(Commit.getDefaultInstance());
        job.getJobBuilder().getSummaryBuilder().setArgumentsDigest(ByteString.copyFrom(new byte[16]));
        assertThat(await(sendRequest(job)).hasReceipt()).isTrue();
    }

    private Outcome resolveId(Database target, RequestId id) {
        return await(target.resolveAsync(RequestIdentity.ofRequestId(id)));
    }

    private Outcome lookUpKey(Database target, String key) {
        return await(target.getOutcomeAsync(RequestIdentity.ofIdempotencyKey(key)));
    }

    private CommitResult runJob(Database target, String key) {
        return await(newCommit(target, key).idempotencyKey(key).commitAsync());
    }

    private void createBranch() {
        await(parent.createBranchAsync(BRANCH, BranchOptions.DEFAULT));
    }

    private CommitResult publishBranch() {
        return await(parent.newPublication(BRANCH).commitAsync());
    }

    private void dropBranch() {
        await(operator.dropDatabaseAsync(branch.getName()));
    }
}
