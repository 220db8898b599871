package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.CreateTag;
import io.varve.protocol.v1.DeleteTag;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.SetPolicy;
import io.varve.storage.WriteResult;
import io.varve.testkit.ProcessEnvironment;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** R19 and R33 hold for every combination of a stall, a restart and wrong clocks. */
class RemovalClockTest {
    enum Restart {
        NONE,
        PROCESS,
        HOST,
        PROCESS_WITHOUT_HOST_UPTIME
    }

    /** The node's clock has {@code firstErrorMillis} when the call begins, and {@code lastErrorMillis} when it arrives. */
    record Conditions(
            boolean hasStoreClock,
            Restart restart,
            long stallMillis,
            long callerErrorMillis,
            long firstErrorMillis,
            long lastErrorMillis) {}

    private static final String TAG = "nightly";

    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
    private final VirtualEnvironment environment = fixture.environment;
    private final ProcessEnvironment nodeEnvironment = new ProcessEnvironment(environment, Runnable::run);
    private ShardFixture.TestNode leader;

    static List<Conditions> listConditions() {
        List<Conditions> conditions = new ArrayList<>();
        List<Long> errors = List.of(0L, -30_000L, 120_000L);
        for (List<Long> times :
                Lists.cartesianProduct(List.of(100L, 20_000L), errors, errors, List.of(0L, 900L, -30_000L, 120_000L))) {
            for (Restart restart : Restart.values()) {
                for (boolean hasStoreClock : List.of(false, true)) {
                    conditions.add(new Conditions(
                            hasStoreClock, restart, times.get(0), times.get(1), times.get(2), times.get(3)));
                }
            }
        }
        return conditions;
    }

    @ParameterizedTest
    @MethodSource("listConditions")
    void stalledCallSparesWhatItsCallerDidNotSee(Conditions conditions) {
        createTargets(conditions);
        Request.Builder tagDeletion = beginCall(conditions, newTagDeletion());
        Request.Builder expiry = beginCall(conditions, newExpiry());
        Request.Builder policyChange = beginCall(conditions, newQuotaChange(2000));
        List<Request.Builder> callsOnOldDatabase = List.of(
                beginCall(conditions, newDrop()),
                beginCall(conditions, newExpiry()),
                beginCall(conditions, newTagDeletion()));
        applyMutation(newTagDeletion());
        applyMutation(newTagCreation(1));
        applyMutation(fixture.newCommit("later"));
        applyMutation(newQuotaChange(3000));
        stallCalls(conditions);

        assertThat(applyMutation(expiry)).isEqualTo(1);
        assertConflict(tagDeletion);
        assertConflict(policyChange);
        assertThat(leader.getUsage().getPolicy().getMaxBytes()).isEqualTo(3000);
        assertThat(readTaggedVersion()).isEqualTo(1);

        applyMutation(newDrop());
        applyMutation(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
        applyMutation(fixture.newCommit("namesake"));
        applyMutation(newTagCreation(3));
        callsOnOldDatabase.forEach(this::assertConflict);
        assertThat(readTaggedVersion()).isEqualTo(3);
    }

    @ParameterizedTest
    @MethodSource("listConditions")
    void stalledCallAppliesToWhatItsCallerSaw(Conditions conditions) {
        createTargets(conditions);
        Request.Builder tagDeletion = beginCall(conditions, newTagDeletion());
        Request.Builder expiry = beginCall(conditions, newExpiry());
        Request.Builder policyChange = beginCall(conditions, newQuotaChange(2000));
        Request.Builder drop = beginCall(conditions, newDrop());
        stallCalls(conditions);

        assertThat(applyMutation(tagDeletion)).isEqualTo(1);
        assertThat(applyMutation(expiry)).isEqualTo(1);
        applyMutation(policyChange);
        assertThat(leader.getUsage().getPolicy().getMaxBytes()).isEqualTo(2000);
        assertThat(applyMutation(drop)).isEqualTo(1);
    }

    /** Creates the database with version 1, a tag of that version, and a policy. */
    private void createTargets(Conditions conditions) {
        if (conditions.restart != Restart.PROCESS_WITHOUT_HOST_UPTIME) {
            nodeEnvironment.setHostUptime(1, Duration.ofHours(1));
        }
        nodeEnvironment.setWallOffsetMillis(conditions.firstErrorMillis);
        startLeader(conditions.hasStoreClock);
        applyMutation(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
        applyMutation(fixture.newCommit("earlier"));
        applyMutation(newTagCreation(1));
        applyMutation(newQuotaChange(1000));
    }

    private Request.Builder beginCall(Conditions conditions, Request.Builder call) {
        long callerMillis = environment.currentTimeMillis() + conditions.callerErrorMillis;
        return leader.observeTarget(call)
                .setRequestId(RequestId.generate(callerMillis, environment.getRandom())
                        .toString())
                .setClientTimeMs(callerMillis);
    }

    private void stallCalls(Conditions conditions) {
        if (conditions.restart != Restart.NONE) {
            leader.connection.holdRequests("put .*");
        }
        environment.runFor(Duration.ofMillis(conditions.stallMillis));
        nodeEnvironment.setWallOffsetMillis(conditions.lastErrorMillis);
        if (conditions.restart == Restart.HOST) {
            nodeEnvironment.setHostUptime(2, Duration.ZERO);
        }
        if (conditions.restart != Restart.NONE) {
            startLeader(conditions.hasStoreClock);
        }
    }

    private void startLeader(boolean hasStoreClock) {
        leader = fixture.startNode(nodeEnvironment);
        leader.connection.mapWriteReplies(reply -> hasStoreClock && reply instanceof WriteResult.Applied applied
                ? new WriteResult.Applied(applied.token(), OptionalLong.of(environment.currentTimeMillis()))
                : reply);
        environment.await(leader.startTakeover());
    }

    /** Returns the version of the receipt. */
    private long applyMutation(Request.Builder request) {
        Response response = leader.execute(request);
        assertThat(response.hasReceipt()).as("%s", response).isTrue();
        return response.getReceipt().getVersion();
    }

    private void assertConflict(Request.Builder request) {
        assertThat(leader.execute(request).getFailure().getCode()).isEqualTo(FailureCode.VERSION_CONFLICT);
    }

    private long readTaggedVersion() {
        return leader.execute(fixture.newRequest()
                        .setGetSnapshot(GetSnapshot.newBuilder().setTag(TAG)))
                .getSnapshot()
                .getVersion();
    }

    private Request.Builder newDrop() {
        return fixture.newRequest().setDropDatabase(DropDatabase.newBuilder().setForce(true));
    }

    private Request.Builder newExpiry() {
        return fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1));
    }

    private Request.Builder newTagCreation(long version) {
        return fixture.newRequest()
                .setCreateTag(CreateTag.newBuilder().setName(TAG).setVersion(version));
    }

    private Request.Builder newTagDeletion() {
        return fixture.newRequest().setDeleteTag(DeleteTag.newBuilder().setName(TAG));
    }

    private Request.Builder newQuotaChange(long maxBytes) {
        return fixture.newRequest()
                .setSetPolicy(SetPolicy.newBuilder()
                        .setSettings(PolicySettings.newBuilder().setMaxBytes(maxBytes)));
    }
}
