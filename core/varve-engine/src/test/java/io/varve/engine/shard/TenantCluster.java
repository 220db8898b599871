package io.varve.engine.shard;

import static com.google.common.base.Preconditions.checkState;
import static io.varve.engine.shard.ClusterBackupTest.newProgress;
import static io.varve.engine.shard.ShardFixture.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.backup.Backup;
import io.varve.engine.backup.CopyUpdater;
import io.varve.engine.backup.DatabaseRestore;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.LogStatus;
import io.varve.protocol.v1.PlanRestore;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RestorePage;
import io.varve.protocol.v1.RestorePlan;
import io.varve.protocol.v1.RunStart;
import io.varve.protocol.v1.SetPolicy;
import io.varve.storage.ObjectStore;
import io.varve.storage.memory.MemoryObjectStore;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One of the clusters between which a test copies a database. Each has its own virtual time. */
final class TenantCluster implements CopyUpdater.Target {
    private static final String INTERRUPTION_MESSAGE = "The update was killed";

    final ShardFixture fixture;
    final String clusterId;
    TestNode leader;

    /** The requests that a killed update had sent, and that have not arrived yet. */
    final List<Request.Builder> delayedRequests = new ArrayList<>();

    /** The steps that an update may still send. */
    private int remainingStepCount;

    TenantCluster(long seed, EngineOptions options) {
        fixture = new ShardFixture(seed, options);
        leader = fixture.startLeader();
        clusterId = HexFormat.of()
                .toHexDigits(fixture.environment
                        .await(ClusterIdentity.read(fixture.store, fixture.environment))
                        .orElseThrow()
                        .clusterId());
    }

    Response execute(Request.Builder request) {
        return leader.execute(ShardFixture.receiveIn(clusterId, request));
    }

    CommitReceipt commit(Request.Builder request) {
        Response response = execute(request);
        assertThat(response.hasReceipt()).as("%s", response).isTrue();
        return response.getReceipt();
    }

    Request.Builder newRequest(String database) {
        return ShardFixture.issueIn(clusterId, fixture.newRequest().setDatabase(database));
    }

    Request.Builder newCommit(String... blocks) {
        return ShardFixture.issueIn(clusterId, fixture.newCommit(blocks));
    }

    /** Returns the commit of a run of the job {@code key} that begins now. */
    Request.Builder newJob(String key) {
        LogStatus status = execute(newRequest(DATABASE).setGetLogPosition(GetLogPosition.getDefaultInstance()))
                .getLogStatus();
        return newCommit(key)
                .setIdempotencyKey(key)
                .setLogPosition(status.getLogPosition())
                .setRunStart(RunStart.newBuilder().setShardTimeUs(status.getShardTimeUs()));
    }

    void createDatabase() {
        commit(newRequest(DATABASE).setCreateDatabase(CreateDatabase.getDefaultInstance()));
    }

    void dropDatabase(String database) {
        commit(newRequest(database).setDropDatabase(DropDatabase.newBuilder().setForce(true)));
    }

    Request.Builder newReadOnlyChange(boolean isReadOnly) {
        return newRequest(DATABASE)
                .setSetPolicy(SetPolicy.newBuilder()
                        .setSettings(PolicySettings.newBuilder().setReadOnly(isReadOnly)));
    }

    void setReadOnly(boolean isReadOnly) {
        commit(newReadOnlyChange(isReadOnly));
    }

    long getVersion(String database) {
        Response response = execute(newRequest(database).setGetSnapshot(GetSnapshot.getDefaultInstance()));
        assertThat(response.hasSnapshot()).as("%s", response).isTrue();
        return response.getSnapshot().getVersion();
    }

    List<String> readLatest(String database) {
        return leader.readTable(database, getVersion(database));
    }

    ObjectStore createBackup() {
        return createBackup(new MemoryObjectStore(), DATABASE);
    }

    ObjectStore createBackup(ObjectStore destination, String scope) {
        fixture.environment.await(
                Backup.createBackup(fixture.connectStore(), destination, scope, fixture.environment, newProgress()));
        return destination;
    }

    void restoreDatabase(ObjectStore backup, String name) {
        remainingStepCount = Integer.MAX_VALUE;
        fixture.environment.await(DatabaseRestore.restoreDatabase(
                backup, DATABASE, newDestination(name), fixture.environment, newProgress()));
    }

    CopyUpdater.Report updateDatabase(ObjectStore backup, String name) {
        return updateDatabase(backup, DATABASE, name, Integer.MAX_VALUE);
    }

    /** Returns whether the update has completed within {@code maxStepCount} requests. */
    boolean tryUpdateDatabase(ObjectStore backup, String name, int maxStepCount) {
        try {
            updateDatabase(backup, DATABASE, name, maxStepCount);
            return true;
        } catch (RuntimeException e) {
            if (!String.valueOf(e.getMessage()).contains(INTERRUPTION_MESSAGE)) {
                throw e;
            }
            return false;
        }
    }

    CopyUpdater.Report updateDatabase(ObjectStore backup, String sourceName, String name, int maxStepCount) {
        remainingStepCount = maxStepCount;
        return fixture.environment.await(CopyUpdater.updateDatabase(
                backup, sourceName, newDestination(name), this, fixture.environment, newProgress()));
    }

    private DatabaseRestore.Destination newDestination(String name) {
        return new DatabaseRestore.Destination(
                clusterId, name, (database, page) -> sendStep(database, page).thenApply(Math::toIntExact));
    }

    @Override
    public CompletableFuture<RestorePlan> planRestore(String database, RestorePage firstPage) {
        return send(newRequest(database).setPlanRestore(PlanRestore.newBuilder().setFirstPage(firstPage)))
                .thenApply(Response::getRestorePlan);
    }

    @Override
    public CompletableFuture<Long> sendStep(String database, RestorePage page) {
        boolean isKilled = remainingStepCount-- <= 0;
        return leader.startUpload(newRequest(database).setRestorePage(page)).thenCompose(request -> {
            if (isKilled) {
                delayedRequests.add(request.toBuilder());
                throw new IllegalStateException(INTERRUPTION_MESSAGE);
            }
            return send(request.toBuilder())
                    .thenApply(response -> response.getReceipt().getVersion());
        });
    }

    @Override
    public CompletableFuture<?> dropStagingCopy(String database, RestorePlan plan) {
        return send(newRequest(database)
                .setDropDatabase(DropDatabase.newBuilder().setForce(true).setObservedVersion(plan.getVersion())));
    }

    private CompletableFuture<Response> send(Request.Builder request) {
        return leader.shard
                .executeAsLeader(ShardFixture.receiveIn(clusterId, request).build())
                .thenApply(response -> {
                    Failure failure = response.getFailure();
                    checkState(!response.hasFailure(), "%s: %s", failure.getCode(), failure.getMessage());
                    return response;
                });
    }
}
