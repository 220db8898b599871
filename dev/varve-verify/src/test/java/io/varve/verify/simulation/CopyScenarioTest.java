package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.Database;
import io.varve.client.ExpiryRule;
import io.varve.client.Outcome;
import io.varve.client.RejectedException;
import io.varve.client.ReleaseEstimate;
import io.varve.client.RequestIdentity;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.client.VersionConflictException;
import io.varve.engine.backup.Backup;
import io.varve.engine.backup.BackupProgress;
import io.varve.engine.backup.CopyUpdater;
import io.varve.engine.backup.DatabaseRestore;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RestorePage;
import io.varve.protocol.v1.RestorePlan;
import io.varve.protocol.v1.SetPolicy;
import io.varve.storage.ObjectStore;
import io.varve.storage.memory.MemoryObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Updates of a copy (R88) and read-only databases (R89), through the client. */
final class CopyScenarioTest extends ScenarioTestBase {
    private static final String STAGING = "staging";

    private final VarveClient client = newClient("operator").build();
    private final BackupProgress progress = new BackupProgress(byteCount -> {});

    @Test
    void stagingCopyWithOwnCommitGetsNewVersionNumbers() {
        await(newCommit(database, "a").commitAsync());
        updateCopy(createBackup(), STAGING);
        Database staging = client.getDatabase(STAGING);
        await(newCommit(staging, "trial").commitAsync());
        await(newCommit(database, "b").commitAsync());

        updateCopy(createBackup(), STAGING);

        Snapshot snapshot = await(staging.getSnapshotAsync());
        assertThat(snapshot.getVersion()).isEqualTo(5);
        assertThat(readTable(snapshot)).containsExactly("a", "b");
    }

    @Test
    void readOnlyDatabaseReplaysAndRefuses() {
        await(newCommit(database, "a").idempotencyKey("a").commitAsync());
        Request change = Request.newBuilder()
                .setDatabase(DATABASE)
                .setRequestId(RequestId.generate(environment.currentTimeMillis(), environment.getRandom())
                        .toString())
                .setLogPosition(0)
                .setSetPolicy(SetPolicy.newBuilder()
                        .setSettings(PolicySettings.newBuilder().setReadOnly(true)))
                .build();
        await(cluster.getNetwork()
                .connect(worker)
                .send(findLeader().getAddress(), change, Duration.ofMinutes(1).toNanos()));

        assertThat(await(newCommit(database, "a").idempotencyKey("a").commitAsync())
                        .replayed())
                .isTrue();
        assertThatThrownBy(() -> await(newCommit(database, "b").commitAsync()))
                .isInstanceOf(RejectedException.class)
                .hasMessageContaining("read-only");
    }

    @Test
    void copyWithoutFinalVersionCancelsNoKey() {
        ObjectStore backup = createBackup();
        await(client.dropDatabaseAsync(DATABASE));
        updateCopy(backup, DATABASE);

        assertThatThrownBy(() -> await(database.resolveAsync(RequestIdentity.ofIdempotencyKey("job"))))
                .hasMessageContaining("final version");
    }

    @Test
    void onlyARemovalThatSawTheNewCopyRemovesIt() {
        long version = await(newCommit(database, "a").commitAsync()).version();
        ObjectStore backup = createBackup();
        await(client.dropDatabaseAsync(DATABASE));
        updateCopy(backup, DATABASE);
        Database copy = client.getDatabase(DATABASE);
        ExpiryRule rule = ExpiryRule.keepVersions(1);
        ReleaseEstimate outdated = await(copy.estimateExpiryAsync(rule));
        await(client.dropDatabaseAsync(DATABASE));
        updateCopy(backup, DATABASE);

        assertThatThrownBy(() -> await(client.dropDatabaseAsync(DATABASE, version)))
                .isInstanceOf(VersionConflictException.class);
        assertThatThrownBy(() -> await(copy.expireVersionsAsync(rule.limitTo(outdated))))
                .isInstanceOf(VersionConflictException.class);
        assertThat(await(copy.expireVersionsAsync(rule.limitTo(await(copy.estimateExpiryAsync(rule))))))
                .isEqualTo(version);
        assertThat(await(copy.expireVersionsAsync(rule))).isEqualTo(version);
    }

    @Test
    void updateOfACopyThatLacksRetainedVersionsIsRefused() {
        await(newCommit(database, "a").commitAsync());
        ObjectStore backup = createBackup();
        await(client.dropDatabaseAsync(DATABASE));
        updateCopy(backup, DATABASE);
        await(client.getDatabase(DATABASE).expireVersionsAsync(ExpiryRule.keepVersions(1)));

        assertThatThrownBy(() -> updateCopy(backup, DATABASE)).hasMessageContaining("The backup retains the versions");
    }

    @Test
    void keyThatTheSourceCancelledStaysFencedInTheCopy() {
        // The second backup updates an existing copy.
        for (String key : List.of("imported", "updated")) {
            await(database.resolveAsync(RequestIdentity.ofIdempotencyKey(key)));
            updateCopy(createBackup(), STAGING);
        }

        for (String key : List.of("imported", "updated")) {
            Request.Builder delayed = Request.newBuilder().setDatabase(STAGING).setIdempotencyKey(key);
            delayed.getCommitBuilder().addChangesBuilder().setTable(TABLE);
            Response response = await(cluster.getNetwork()
                    .connect(worker)
                    .send(
                            findLeader().getAddress(),
                            delayed.build(),
                            Duration.ofMinutes(1).toNanos()));
            assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.SUPERSEDED);
            assertThat(await(newCommit(client.getDatabase(STAGING), key)
                                    .idempotencyKey(key)
                                    .commitAsync())
                            .replayed())
                    .isFalse();
        }
    }

    @Test
    void copyWithoutFinalVersionReportsNoKeyAsCancelled() {
        RequestIdentity job = RequestIdentity.ofIdempotencyKey("job");
        await(database.resolveAsync(job));
        ObjectStore backup = createBackup();
        await(client.dropDatabaseAsync(DATABASE));
        updateCopy(backup, DATABASE);

        assertThat(await(database.getOutcomeAsync(job)).state()).isEqualTo(Outcome.State.NOT_FOUND);
    }

    private ObjectStore createBackup() {
        ObjectStore backup = new MemoryObjectStore();
        await(Backup.createBackup(cluster.getStoredObjects(), backup, DATABASE, environment, progress));
        return backup;
    }

    private void updateCopy(ObjectStore backup, String name) {
        CopyUpdater.Target target = new CopyUpdater.Target() {
            @Override
            public CompletableFuture<RestorePlan> planRestore(String copy, RestorePage firstPage) {
                return client.planRestoreAsync(copy, firstPage);
            }

            @Override
            public CompletableFuture<Long> sendStep(String copy, RestorePage page) {
                return client.sendUpdateStepAsync(copy, page);
            }

            @Override
            public CompletableFuture<?> dropStagingCopy(String copy, RestorePlan plan) {
                return client.forceDropDatabaseAsync(copy, plan.getVersion());
            }
        };
        await(CopyUpdater.updateDatabase(
                backup,
                null,
                new DatabaseRestore.Destination("", name, client::restorePageAsync),
                target,
                environment,
                progress));
    }
}
