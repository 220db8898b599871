package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.varve.client.Database;
import io.varve.client.ExpiryRule;
import io.varve.client.Job;
import io.varve.client.NotFoundException;
import io.varve.client.TagInfo;
import io.varve.client.VarveClient;
import io.varve.client.VersionConflictException;
import io.varve.protocol.runtime.Cancellable;
import io.varve.testkit.Message;
import io.varve.testkit.MessageFault;
import io.varve.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** R19 through the client library and real nodes, for every combination of a stall and wrong clocks. */
class StalledExpiryTest extends ScenarioTestBase {
    enum Stall {
        SLOW_REQUESTS,
        SLOW_REPLIES,
        ISOLATION,
        /** An isolation during which all nodes crash and restart. */
        FAILOVER
    }

    /** The caller's clock is always wrong by its error. The nodes' clocks get theirs during the stall. */
    record Conditions(Stall stall, long callerErrorMillis, long nodeErrorMillis) {}

    private static final Duration MESSAGE_DELAY = Duration.ofSeconds(2);
    private static final String TAG = "nightly";
    private static final ExpiryRule KEEP_LATEST = ExpiryRule.keepVersions(1);

    private final VarveClient client = cluster.newClient(worker, 0).build();
    private final VarveClient operator = newClient("operator").build();
    private final Database other = operator.getDatabase(DATABASE);

    static List<Conditions> listConditions() {
        List<Conditions> conditions = new ArrayList<>();
        for (Stall stall : Stall.values()) {
            for (long callerErrorMillis : List.of(0L, 300L, -300L, 30_000L, -30_000L)) {
                for (long nodeErrorMillis : List.of(0L, 300L, -20_000L)) {
                    conditions.add(new Conditions(stall, callerErrorMillis, nodeErrorMillis));
                }
            }
        }
        return conditions;
    }

    @ParameterizedTest
    @MethodSource("listConditions")
    void expiryAndTagDeletionSpareWhatTheirCallerDidNotSee(Conditions conditions) {
        TagInfo tag = createTargets();
        Cancellable stall = beginStall(conditions);
        CompletableFuture<Long> expiry = database.expireVersionsAsync(KEEP_LATEST.withObservedVersion(1));
        CompletableFuture<Long> fullExpiry = database.expireVersionsAsync(
                ExpiryRule.beforeVersion(Long.MAX_VALUE).withObservedVersion(1));
        await(newCommit(other, "b").commitAsync());
        await(other.deleteTagAsync(TAG));
        TagInfo namesake = await(other.createTagAsync(TAG, 1));
        CompletableFuture<Long> deletion = database.deleteTagAsync(TAG, tag.id());
        endStall(conditions, stall);

        assertThat(await(expiry)).isEqualTo(1);
        assertThat(await(fullExpiry)).isEqualTo(1);
        assertThrows(VersionConflictException.class, () -> await(deletion));
        assertThat(await(other.listTags().toListAsync())).containsExactly(namesake);
    }

    @ParameterizedTest
    @MethodSource("listConditions")
    void removalsSpareNewDatabase(Conditions conditions) {
        TagInfo tag = createTargets();
        Cancellable stall = beginStall(conditions);
        await(operator.forceDropDatabaseAsync(DATABASE));
        await(operator.createDatabaseAsync(DATABASE));
        await(newCommit(other, "new").commitAsync());
        TagInfo namesake = await(other.createTagAsync(TAG, 2));
        List<CompletableFuture<?>> calls = List.of(
                client.forceDropDatabaseAsync(DATABASE, 1),
                database.expireVersionsAsync(KEEP_LATEST.withObservedVersion(1)),
                database.deleteTagAsync(TAG, tag.id()));
        endStall(conditions, stall);

        calls.forEach(call -> assertThrows(VersionConflictException.class, () -> await(call)));
        assertThat(readTable()).containsExactly("new");
        assertThat(await(other.listTags().toListAsync())).containsExactly(namesake);
    }

    @ParameterizedTest
    @MethodSource("listConditions")
    void removalsApplyToWhatTheirCallerSaw(Conditions conditions) {
        TagInfo tag = createTargets();
        await(operator.createDatabaseAsync("second"));
        Cancellable stall = beginStall(conditions);
        verifyRemovals(
                conditions,
                stall,
                database.expireVersionsAsync(KEEP_LATEST.withObservedVersion(1)),
                database.deleteTagAsync(TAG, tag.id()),
                client.dropDatabaseAsync("second", 0));
    }

    @ParameterizedTest
    @MethodSource("listConditions")
    void removalsByNameApplyToWhatAnotherClientCreatedBeforeTheCall(Conditions conditions) {
        createTargets();
        await(operator.createDatabaseAsync("second"));
        Cancellable stall = beginStall(conditions);
        verifyRemovals(
                conditions,
                stall,
                database.expireVersionsAsync(KEEP_LATEST),
                database.deleteTagAsync(TAG),
                client.dropDatabaseAsync("second"));
    }

    @Test
    void removalInJobCountsFromItsOwnCall() {
        Job expiry = database.newJob(null, null);
        Job deletion = database.newJob(null, null);
        runSeconds(2);
        createTargets();

        assertThat(await(expiry.getDatabase().expireVersionsAsync(KEEP_LATEST))).isEqualTo(1);
        assertThat(await(deletion.getDatabase().deleteTagAsync(TAG))).isEqualTo(1);
    }

    @Test
    void expiryBesideWriterPassesVersionsOfClockThatWasAhead() {
        setClockErrors(30_000);
        await(newCommit(other, "ahead").commitAsync());
        setClockErrors(0);
        await(newCommit(other, "a").commitAsync());
        await(newCommit(other, "b").commitAsync());
        delayMessages(message -> message.request().hasExpireVersions());
        CompletableFuture<Long> call = database.expireVersionsAsync(KEEP_LATEST);
        environment.runFor(Duration.ofMillis(100));
        await(newCommit(other, "c").commitAsync());

        assertThat(await(call)).isEqualTo(3);
    }

    private void verifyRemovals(
            Conditions conditions,
            Cancellable stall,
            CompletableFuture<Long> expiry,
            CompletableFuture<Long> deletion,
            CompletableFuture<?> drop) {
        endStall(conditions, stall);

        assertThat(await(expiry)).isEqualTo(1);
        assertThat(await(deletion)).isEqualTo(1);
        await(drop);
        assertThrows(
                NotFoundException.class,
                () -> await(operator.getDatabase("second").getSnapshotAsync()));
    }

    /** Another client commits version 1, and tags it. */
    private TagInfo createTargets() {
        await(newCommit(other, "a").commitAsync());
        return await(other.createTagAsync(TAG, 1));
    }

    private Cancellable beginStall(Conditions conditions) {
        worker.getEnvironment().setWallOffsetMillis(conditions.callerErrorMillis);
        return switch (conditions.stall) {
            case SLOW_REQUESTS -> delayMessages(message -> message.source().equals(worker.getAddress()));
            case SLOW_REPLIES -> delayMessages(message -> message.destination().equals(worker.getAddress()));
            case ISOLATION, FAILOVER -> isolateProcess(worker);
        };
    }

    private void endStall(Conditions conditions, Cancellable stall) {
        if (conditions.stall == Stall.FAILOVER) {
            cluster.getNodes().forEach(SimulatedProcess::kill);
            runSeconds(5);
            cluster.restartNodes();
        }
        cluster.getNodes().forEach(node -> node.getEnvironment().setWallOffsetMillis(conditions.nodeErrorMillis));
        runSeconds(3);
        stall.cancel();
    }

    private void setClockErrors(long errorMillis) {
        cluster.getProcesses().forEach(process -> process.getEnvironment().setWallOffsetMillis(errorMillis));
    }

    private Cancellable delayMessages(Predicate<Message> filter) {
        return messageFaults.addRule(MessageFault.DELAY, () -> MESSAGE_DELAY, filter);
    }
}
