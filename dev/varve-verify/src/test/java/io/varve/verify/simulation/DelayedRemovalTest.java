package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.ExpiryRule;
import io.varve.client.NotFoundException;
import io.varve.client.TagInfo;
import io.varve.client.VarveClient;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.DeleteHold;
import io.varve.protocol.v1.DeleteTag;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.ListHolds;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.testkit.MessageFault;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A removal or a policy change by name reads its target once, and its delayed request spares what came later (R19, R33). */
class DelayedRemovalTest extends ScenarioTestBase {
    private final VarveClient client = cluster.newClient(worker, 0).build();
    private final VarveClient operator = newClient("operator").build();
    private final Database other = operator.getDatabase(DATABASE);

    @Test
    void delayedDropSparesNewDatabase() {
        assertNotFound(FailureCode.DATABASE_NOT_FOUND, recreateDuring(() -> client.dropDatabaseAsync(DATABASE)));
        assertThat(readTable()).containsExactly("new");
    }

    @Test
    void delayedDropOfAbsentDatabaseSparesNewOne() {
        CompletableFuture<?> call = startDelayed(() -> client.dropDatabaseAsync("new"));
        await(operator.createDatabaseAsync("new"));

        assertNotFound(FailureCode.DATABASE_NOT_FOUND, call);
        assertThat(await(operator.getDatabase("new").getSnapshotAsync()).getVersion())
                .isZero();
    }

    @Test
    void delayedDropAppliesAfterCommitsAndRestores() {
        CompletableFuture<CommitResult> call = startDelayed(() -> client.dropDatabaseAsync(DATABASE));
        await(newCommit(other, "a").commitAsync());
        await(other.newRestore(0).commitAsync());

        assertThat(await(call).version()).isEqualTo(2);
    }

    @Test
    void delayedExpirySparesNewDatabase() {
        assertNotFound(
                FailureCode.DATABASE_NOT_FOUND,
                recreateDuring(() -> database.expireVersionsAsync(ExpiryRule.keepVersions(1))));
        assertThat(await(other.getSnapshotAsync(1)).getVersion()).isEqualTo(1);
    }

    @Test
    void delayedTagDeletionSparesNewDatabase() {
        CompletableFuture<?> call = recreateDuring(() -> database.deleteTagAsync("audit"));
        await(other.createTagAsync("audit", 1));

        assertNotFound(FailureCode.TAG_NOT_FOUND, call);
        assertThat(await(other.listTags().toListAsync())).hasSize(1);
    }

    @Test
    void holdDeletionWithPositionZeroApplies() {
        await(database.setHoldAsync("consumer", 0, Duration.ofHours(1)));
        runSeconds(1);
        await(sendRequest(Request.newBuilder()
                .setRequestId(generateId().toString())
                .setLogPosition(0)
                .setDeleteHold(DeleteHold.newBuilder().setName("consumer"))));

        Request.Builder listing = Request.newBuilder().setListHolds(ListHolds.getDefaultInstance());
        assertThat(await(sendRequest(listing)).getHoldPage().getHoldsCount()).isZero();
    }

    @Test
    void delayedHoldDeletionSparesLaterHold() {
        Duration maxAge = Duration.ofHours(1);
        await(database.setHoldAsync("consumer", 0, maxAge));
        long position = await(sendRequest(Request.newBuilder()
                        .setGetLogPosition(GetLogPosition.newBuilder().setConfirmed(true))))
                .getLogStatus()
                .getLogPosition();
        Request.Builder withoutPosition = Request.newBuilder()
                .setRequestId(generateId().toString())
                .setDeleteHold(DeleteHold.newBuilder().setName("consumer"));
        runSeconds(1);
        await(database.setHoldAsync("consumer", 0, maxAge));

        assertThat(await(sendRequest(withoutPosition)).getFailure().getCode()).isEqualTo(FailureCode.VERSION_CONFLICT);
        Request.Builder withPosition =
                withoutPosition.setRequestId(generateId().toString()).setLogPosition(position);
        assertThat(await(sendRequest(withPosition)).hasReceipt()).isTrue();

        Request.Builder listing = Request.newBuilder().setListHolds(ListHolds.getDefaultInstance());
        assertThat(await(sendRequest(listing)).getHoldPage().getHoldsCount()).isOne();
        await(sendRequest(withPosition.setRequestId(generateId().toString()).clearLogPosition()));
        assertThat(await(sendRequest(listing)).getHoldPage().getHoldsCount()).isZero();
    }

    @Test
    void delayedTagDeletionSparesNewTag() {
        await(other.createTagAsync("nightly", 0));
        CompletableFuture<?> call = startDelayed(() -> database.deleteTagAsync("nightly"));
        await(other.deleteTagAsync("nightly"));
        TagInfo namesake = await(other.createTagAsync("nightly", 0));

        assertNotFound(FailureCode.TAG_NOT_FOUND, call);
        assertThat(await(other.listTags().toListAsync())).containsExactly(namesake);
    }

    @Test
    void delayedDeletionOfAbsentTagSparesNewOne() {
        CompletableFuture<?> call = startDelayed(() -> database.deleteTagAsync("nightly"));
        TagInfo namesake = await(other.createTagAsync("nightly", 0));

        assertNotFound(FailureCode.TAG_NOT_FOUND, call);
        assertThat(await(other.listTags().toListAsync())).containsExactly(namesake);
    }

    @Test
    void delayedExpiryCountsFromVersionAtItsStart() {
        await(newCommit(database, "a").commitAsync());
        CompletableFuture<Long> call = startDelayed(() -> database.expireVersionsAsync(ExpiryRule.keepVersions(1)));
        await(newCommit(other, "b").commitAsync());
        assertThat(await(call)).isEqualTo(1);
    }

    @Test
    void expiryByAgeKeepsObservedVersion() {
        await(newCommit(other, "a").commitAsync());
        await(newCommit(other, "b").commitAsync());
        runSeconds(10);

        assertThat(await(database.expireVersionsAsync(
                        ExpiryRule.olderThan(Duration.ZERO).withObservedVersion(1))))
                .isEqualTo(1);
        assertThat(await(database.expireVersionsAsync(ExpiryRule.olderThan(Duration.ZERO))))
                .isEqualTo(2);
    }

    @Test
    void repeatedRemovalWithSavedIdIsReplayedAndSparesNamesake() {
        await(newCommit(database, "a").commitAsync());
        RequestId dropId = generateId();
        assertThat(await(client.dropDatabaseAsync(DATABASE, dropId)).replayed()).isFalse();
        assertThat(await(client.dropDatabaseAsync(DATABASE, dropId)).replayed()).isTrue();
        await(operator.createDatabaseAsync(DATABASE));
        await(newCommit(other, "new").commitAsync());

        assertThat(await(client.dropDatabaseAsync(DATABASE, dropId)).version()).isEqualTo(1);
        assertThat(await(client.dropDatabaseAsync(DATABASE, 3, dropId)).version())
                .isEqualTo(1);
        assertThat(readTable()).containsExactly("new");
    }

    @Test
    void requestThatNamesNoTargetIsInvalid() {
        await(other.createTagAsync("nightly", 0));
        Map<String, Request.Builder> requests = Map.of(
                "drop_database requires observed_version",
                newRequest().setDropDatabase(DropDatabase.newBuilder().setForce(true)),
                "expire_versions requires observed_version",
                newRequest().setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1)),
                "delete_tag requires tag_id",
                newRequest().setDeleteTag(DeleteTag.newBuilder().setName("nightly")),
                "set_policy requires log_position",
                newRetentionChange(1000));

        new TreeMap<>(requests).forEach((message, request) -> {
            Failure failure = await(sendRequest(request)).getFailure();
            assertThat(failure.getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
            assertThat(failure.getMessage()).startsWith(message);
        });
    }

    @Test
    void delayedPolicyChangeSparesLaterOne() {
        Request.Builder read = Request.newBuilder()
                .setGetLogPosition(GetLogPosition.newBuilder().setConfirmed(true));
        long position = await(sendRequest(read)).getLogStatus().getLogPosition();
        CompletableFuture<Response> call =
                startDelayed(() -> sendRequest(newRetentionChange(1000).setLogPosition(position)));
        Request later = newRetentionChange(1_000_000)
                .setDatabase(DATABASE)
                .setLogPosition(position)
                .build();
        await(cluster.getNetwork()
                .connect(cluster.startProcess("second operator"))
                .send(findLeader().getAddress(), later, Duration.ofMinutes(1).toNanos()));

        assertThat(await(call).getFailure().getCode()).isEqualTo(FailureCode.VERSION_CONFLICT);
    }

    private void assertNotFound(FailureCode code, CompletableFuture<?> call) {
        assertThat(assertThrows(NotFoundException.class, () -> await(call)).getCode())
                .isEqualTo(code);
    }

    private Request.Builder newRequest() {
        return Request.newBuilder().setRequestId(generateId().toString());
    }

    private Request.Builder newRetentionChange(long retentionMillis) {
        Request.Builder request = newRequest();
        request.getSetPolicyBuilder().getSettingsBuilder().setRetentionMs(retentionMillis);
        return request;
    }

    private <T> CompletableFuture<T> startDelayed(Supplier<CompletableFuture<T>> removal) {
        messageFaults.addRule(
                MessageFault.DELAY,
                () -> Duration.ofSeconds(5),
                message -> message.source().equals(worker.getAddress())
                        && !message.request().getRequestId().isEmpty());
        CompletableFuture<T> call = removal.get();
        runSeconds(1);
        return call;
    }

    /** Drops and creates the database while the network delays {@code removal}. */
    private <T> CompletableFuture<T> recreateDuring(Supplier<CompletableFuture<T>> removal) {
        CompletableFuture<T> call = startDelayed(removal);
        await(operator.dropDatabaseAsync(DATABASE));
        await(operator.createDatabaseAsync(DATABASE));
        await(newCommit(operator.getDatabase(DATABASE), "new").commitAsync());
        return call;
    }
}
