package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.ClusterStatus;
import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.Transaction;
import io.varve.client.TransactionOptions;
import io.varve.client.VarveClient;
import io.varve.engine.index.IndexOptions;
import io.varve.engine.shard.EngineOptions;
import io.varve.protocol.RequestId;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.NodeOptions;
import io.varve.simulator.FaultKind;
import io.varve.simulator.KeyClass;
import io.varve.simulator.LatencyModel;
import io.varve.simulator.LatencyProfile;
import io.varve.storage.ByteRange;
import io.varve.storage.ListPage;
import io.varve.testkit.FaultRules;
import io.varve.testkit.Message;
import io.varve.testkit.MessageFault;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.StoreRequest;
import io.varve.testkit.VirtualEnvironment;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** Three real nodes with one shard, one database and one client in virtual time, for scripted faults. */
abstract class ScenarioTestBase implements Scenario {
    static final String DATABASE = "acme";
    static final String TABLE = "events";
    static final Duration WRITE_DELAY = Duration.ofSeconds(12);
    static final Duration LEDGER_RETENTION = Duration.ofSeconds(60);

    final VirtualEnvironment environment = new VirtualEnvironment(1);
    final SimulatedCluster cluster = new SimulatedCluster(
            environment,
            NodeOptions.builder()
                    .shardCount(1)
                    .blockCacheBytes(0)
                    .indexCacheBytes(0)
                    .engineOptions(EngineOptions.DEFAULT
                            .withLedgerRetention(LEDGER_RETENTION)
                            .withCheckpointInterval(Duration.ofMillis(100))
                            .withSweepInterval(Duration.ofMillis(250))
                            .withInlineCommitBytes(SimulationSettings.INLINE_COMMIT_BYTES)
                            .withIndex(IndexOptions.TINY))
                    .build(),
            new LatencyModel(LatencyProfile.EXPRESS),
            Boolean.getBoolean("varve.trace") ? System.out::println : null);
    final FaultRules<StoreRequest, FaultKind> storeFaults = cluster.getStore().getFaults();
    final FaultRules<Message, MessageFault> messageFaults = cluster.getNetwork().getFaults();
    final SimulatedProcess worker = cluster.startProcess("worker");
    final Database database;

    ScenarioTestBase() {
        IntStream.range(0, 3).forEach(index -> cluster.addNode());
        runSeconds(3);
        VarveClient client = cluster.newClient(worker, 0).build();
        await(client.createDatabaseAsync(DATABASE));
        database = client.getDatabase(DATABASE);
    }

    @AfterEach
    @Override
    public void checkInvariants() {
        assertThat(cluster.getTrace().getViolations()).isEmpty();
    }

    VarveClient.Builder newClient(String host) {
        return cluster.newClient(cluster.startProcess(host), 0);
    }

    Database connectWorker(String host) {
        return newClient(host).build().getDatabase(DATABASE);
    }

    /** Kills and restarts all nodes, so that later reads see only what the store holds. */
    void restartCluster() {
        cluster.getNodes().forEach(SimulatedProcess::kill);
        cluster.restartNodes();
        runSeconds(5);
    }

    /** Pauses {@code node} when it sends its next write of {@code keyClass}, which takes effect only much later. */
    void delayWriteAndPause(SimulatedProcess node, KeyClass keyClass) {
        delayWriteAndPause(node, request -> request.isWriteOf(keyClass));
    }

    void delayWriteAndPause(SimulatedProcess node, Predicate<StoreRequest> filter) {
        Predicate<StoreRequest> isWrite = filter.and(request -> request.sender() == node);
        storeFaults.addTrigger(isWrite, request -> {
            node.getEnvironment().pause();
            // The rule lasts until the end of the current task, which may send several copies.
            environment.execute(storeFaults.addRule(FaultKind.HANG, () -> WRITE_DELAY, isWrite)::cancel);
        });
    }

    SimulatedProcess findLeader() {
        return findNode(ClusterStatus.ShardInfo::leaderAddress);
    }

    SimulatedProcess findStandby() {
        return findNode(ClusterStatus.ShardInfo::standbyAddress);
    }

    private SimulatedProcess findNode(Function<ClusterStatus.ShardInfo, String> selector) {
        String address = selector.apply(
                await(newClient("observer").build().getClusterStatusAsync()).getShard(DATABASE));
        return cluster.getNodes().stream()
                .filter(node -> node.getAddress().equals(address))
                .findFirst()
                .orElseThrow();
    }

    static CommitBuilder newCommit(Database target, String content) {
        return target.newCommit().addBlock(TABLE, encodeText(content));
    }

    /** Begins a transaction, and waits until {@code content} is in its journal. */
    Transaction stageBlock(Database target, String content) {
        Transaction transaction =
                await(target.beginTransactionAsync(TransactionOptions.DEFAULT.withLease(Duration.ofSeconds(5))));
        await(transaction.stageBlockAsync(TABLE, encodeText(content)));
        await(transaction.createSavepointAsync());
        return transaction;
    }

    static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    /** Returns text that is too large for a log segment even after compression. */
    String generateLargeContent() {
        byte[] bytes = new byte[2 * SimulationSettings.INLINE_COMMIT_BYTES];
        environment.getRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    /** Commits versions without blocks, whose segments can be trimmed, and waits for merges and sweeps. */
    void advanceAndTrimLog(Database target) {
        long deletedCount = getCount("deleted.log");
        for (int index = 0; index < 8; index++) {
            await(target.newCommit()
                    .setTableMetadata("filler", encodeText("metadata " + index))
                    .commitAsync());
            runSeconds(1);
        }
        assertThat(getCount("deleted.log")).isGreaterThan(deletedCount);
    }

    /** Reads the latest version through a new client. */
    List<String> readTable() {
        return readTable(await(connectWorker("reader").getSnapshotAsync()));
    }

    List<String> readTable(Snapshot snapshot) {
        if (await(snapshot.listTables().toListAsync()).stream()
                .noneMatch(table -> table.getName().equals(TABLE))) {
            return List.of();
        }
        return await(snapshot.listBlocks(TABLE).toListAsync()).stream()
                .map(block -> new String(await(snapshot.readBlockAsync(TABLE, block.getId())), StandardCharsets.UTF_8))
                .toList();
    }

    List<String> listKeys(String directory) {
        return cluster.getStore().getObjects().list("shards/0/" + directory, null).join().entries().stream()
                .map(ListPage.Entry::key)
                .toList();
    }

    Cancellable dropMessages(Predicate<Message> filter) {
        return messageFaults.addRule(MessageFault.DROP, () -> Duration.ZERO, filter);
    }

    Cancellable failStoreRequests(Predicate<StoreRequest> filter) {
        return storeFaults.addRule(FaultKind.REQUEST_LOST, () -> Duration.ZERO, filter);
    }

    Cancellable isolateProcess(SimulatedProcess process) {
        return dropMessages(message -> message.involves(process.getAddress()));
    }

    /** Separates {@code node} and the worker from all other processes. */
    void connectOnlyWorker(SimulatedProcess node) {
        dropMessages(message -> message.involves(node.getAddress()) != message.involves(worker.getAddress()));
    }

    boolean isCommitFromWorker(Message message) {
        return message.source().equals(worker.getAddress()) && message.request().hasCommit();
    }

    boolean isCommitResponseToWorker(Message message) {
        return message.destination().equals(worker.getAddress())
                && message.request().hasCommit();
    }

    long getCount(String counter) {
        return cluster.getTrace().getCount(counter);
    }

    void runSeconds(int seconds) {
        environment.runFor(Duration.ofSeconds(seconds));
    }

    void waitUntil(BooleanSupplier condition) {
        assertThat(environment.runUntil(condition, Duration.ofMinutes(10)))
                .as("condition within 10 virtual minutes")
                .isTrue();
    }

    /** Returns the result of {@code future}, or throws its own exception. */
    <T> T await(CompletableFuture<T> future) {
        try {
            return environment.await(future);
        } catch (CompletionException e) {
            throw (RuntimeException) Futures.unwrapCause(e);
        }
    }

    RequestId generateId() {
        return RequestId.generate(worker.getEnvironment().currentTimeMillis(), environment.getRandom());
    }

    /** Sends {@code request} once from the worker, as a caller without the client library does. */
    CompletableFuture<Response> sendRequest(Request.Builder request) {
        return cluster.getNetwork()
                .connect(worker)
                .send(
                        findLeader().getAddress(),
                        request.setDatabase(DATABASE).build(),
                        Duration.ofMinutes(1).toNanos());
    }

    boolean containsText(String key, String text) {
        return cluster.getStore()
                .getObjects()
                .get(key, ByteRange.all())
                .join()
                .filter(object -> StandardCharsets.ISO_8859_1
                        .decode(object.bytes())
                        .toString()
                        .contains(text))
                .isPresent();
    }
}
