package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.flow.FlowControl;
import io.varve.protocol.RequestId;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ShardDescriptor;
import io.varve.protocol.v1.TableChange;
import io.varve.server.placement.PlacementOptions;
import io.varve.simulator.FaultKind;
import io.varve.simulator.KeyClass;
import io.varve.simulator.Operation;
import io.varve.storage.ListPage;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.testkit.FaultRules;
import io.varve.testkit.Message;
import io.varve.testkit.MessageFault;
import io.varve.testkit.StoreRequest;
import io.varve.testkit.Testbed;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Nodes that share one store and one network, on one thread in virtual time. */
final class VirtualCluster {
    final VirtualEnvironment environment;
    final Testbed testbed;
    final MemoryObjectStore store;
    final Map<String, VirtualProcess> processes = new TreeMap<>();
    final int shardCount;
    /** Drops requests and responses by sender and receiver address. */
    BiPredicate<String, String> dropsMessage = (from, to) -> false;
    /** Drops only requests, like a firewall that blocks connections in one direction. */
    BiPredicate<String, String> dropsRequest = (from, to) -> false;

    /** Resets the connections of requests and responses, like a firewall that rejects them. */
    BiPredicate<String, String> resetsMessage = (from, to) -> false;

    /** Like {@link #resetsMessage}, only for requests. */
    BiPredicate<String, String> resetsRequest = (from, to) -> false;

    /** The extra delay of a message. */
    ToLongFunction<Message> extraDelayNanos = message -> 0;

    /** For nodes that start later. By default all nodes lead, so that a test can select any of them as a leader. */
    PlacementOptions placementOptions = new PlacementOptions(Integer.MAX_VALUE, 15_000);

    /** Adjusts the options of nodes that start later. */
    UnaryOperator<NodeOptions.Builder> optionsCustomizer = UnaryOperator.identity();

    long messageCount;
    long storeRequestCount;
    /** Writes and listings of node records, which have the same price. */
    long membershipWriteCount;

    VirtualCluster(long seed, int shardCount) {
        environment = new VirtualEnvironment(seed);
        this.shardCount = shardCount;
        testbed = Testbed.create(environment, request -> getSender(request).sampleStoreLatencyNanos(request));
        store = testbed.store().getObjects();
        addNetworkRules(testbed.network().getFaults());
        addStoreRules(testbed.store().getFaults());
    }

    private void addNetworkRules(FaultRules<Message, MessageFault> faults) {
        faults.addObserver(message -> messageCount += message.isResponse() ? 0 : 1);
        faults.addRule(
                MessageFault.DROP,
                message -> 0,
                message -> dropsMessage.test(message.source(), message.destination())
                        || (!message.isResponse() && dropsRequest.test(message.source(), message.destination())));
        faults.addRule(
                MessageFault.RESET,
                message -> 0,
                message -> resetsMessage.test(message.source(), message.destination())
                        || (!message.isResponse() && resetsRequest.test(message.source(), message.destination())));
        faults.addRule(MessageFault.DELAY, message -> extraDelayNanos.applyAsLong(message), message -> true);
    }

    private void addStoreRules(FaultRules<StoreRequest, FaultKind> faults) {
        faults.addObserver(request -> {
            storeRequestCount++;
            boolean hasWritePrice = request.operation() == Operation.PUT || request.operation() == Operation.LIST;
            membershipWriteCount += hasWritePrice && request.key().startsWith("nodes/") ? 1 : 0;
        });
        faults.addRule(FaultKind.OUTAGE, request -> 0, request -> !getSender(request).isStoreReachable);
        faults.addRule(
                FaultKind.INTERNAL_ERROR,
                request -> 0,
                request -> getSender(request).isLogFailing && request.isWriteOf(KeyClass.LOG));
        faults.addRule(
                FaultKind.OUTAGE,
                request -> 0,
                request -> request.operation() == Operation.PUT
                        && getSender(request).isUnwritableKey.test(request.key()));
        faults.addRule(
                FaultKind.THROTTLE,
                request -> 0,
                request -> getSender(request).isThrottledRequest.test(request));
        faults.addRule(FaultKind.HANG, request -> getSender(request).reserveLink(request), StoreRequest::isCreation);
    }

    private static VirtualProcess getSender(StoreRequest request) {
        return (VirtualProcess) request.sender();
    }

    static VirtualCluster startBalanced(long seed, int nodeCount, int shardCount) {
        VirtualCluster cluster = new VirtualCluster(seed, shardCount);
        IntStream.range(0, nodeCount).forEach(cluster::startNode);
        cluster.awaitBalance(Duration.ofSeconds(15));
        cluster.runSeconds(2);
        return cluster;
    }

    void startNode(int index) {
        VirtualProcess process = new VirtualProcess(this, "node" + index);
        processes.put(process.address, process);
        NodeOptions options = optionsCustomizer
                .apply(NodeOptions.builder())
                .shardCount(shardCount)
                .placementOptions(placementOptions)
                .build();
        process.flowControl = new FlowControl(process.getEnvironment(), options.getMemoryPoolBytes());
        Node.open(
                        new NodeRuntime(
                                process.getEnvironment(),
                                process.store,
                                process.transport,
                                process.transport,
                                process.getEnvironment().newEventLoop(),
                                process.address,
                                "",
                                0,
                                process::startWarmUp),
                        options,
                        process.flowControl)
                .thenAccept(node -> {
                    process.node = node;
                    testbed.network().addListener(process, node);
                    node.joinCluster();
                });
    }

    VirtualProcess getProcess(int index) {
        return processes.get("node" + index + ":7400");
    }

    CompletableFuture<Void> terminateNode(int index) {
        VirtualProcess process = getProcess(index);
        return process.node.shutDown().thenRun(process::kill);
    }

    void isolateNode(int index) {
        String address = getProcess(index).address;
        dropsMessage = (from, to) -> from.equals(address) != to.equals(address);
    }

    void healNetwork() {
        dropsMessage = (from, to) -> false;
        dropsRequest = dropsMessage;
    }

    void runSeconds(int seconds) {
        environment.runFor(Duration.ofSeconds(seconds));
    }

    /** Waits until all running nodes except {@code excluded} agree on a balanced placement among themselves. */
    void awaitBalance(Duration timeout, VirtualProcess... excluded) {
        List<VirtualProcess> expected = processes.values().stream()
                .filter(process -> !process.isKilled() && !List.of(excluded).contains(process))
                .toList();
        long deadlineNanos = environment.nanoTime() + timeout.toNanos();
        while (!isBalanced(expected)) {
            assertThat(environment.nanoTime())
                    .as("time at which the cluster is still unbalanced")
                    .isLessThan(deadlineNanos);
            environment.runFor(Duration.ofMillis(20));
        }
    }

    private boolean isBalanced(List<VirtualProcess> expected) {
        if (expected.stream().anyMatch(process -> process.node == null)) {
            return false;
        }
        List<String> leaderIds = getLeaderIds(expected.get(0));
        IntSummaryStatistics loads = expected.stream()
                .mapToInt(process -> Collections.frequency(leaderIds, process.node.getId()))
                .summaryStatistics();
        return loads.getSum() == shardCount
                && loads.getMax() - loads.getMin() <= 1
                && expected.stream()
                        .allMatch(process -> process.node.getStatus().getNodesCount() >= expected.size()
                                && getLeaderIds(process).equals(leaderIds));
    }

    static List<String> getLeaderIds(VirtualProcess observer) {
        return observer.node.getStatus().getShardsList().stream()
                .map(ShardDescriptor::getLeaderId)
                .toList();
    }

    /** Returns the number of takeovers so far, which is the sum of the highest epoch of each shard. */
    long countTakeovers() {
        return IntStream.range(0, shardCount)
                .mapToLong(shard -> processes.values().stream()
                        .mapToLong(process ->
                                process.node.getStatus().getShards(shard).getEpoch())
                        .max()
                        .orElseThrow())
                .sum();
    }

    int countLedShards(int index) {
        return Collections.frequency(
                getLeaderIds(getProcess(index)), getProcess(index).node.getId());
    }

    List<String> listKeys(String prefix) {
        List<String> keys = new ArrayList<>();
        String continuation = null;
        do {
            ListPage page = store.list(prefix, continuation).join();
            page.entries().forEach(entry -> keys.add(entry.key()));
            continuation = page.continuation();
        } while (continuation != null);
        return keys;
    }

    /** Creates a database in a shard that node {@code index} leads. */
    String createDatabaseOn(int index) {
        VirtualProcess leader = getProcess(index);
        return createDatabase(
                index, findDatabaseName(shard -> getLeaderIds(leader).get(shard).equals(leader.node.getId())));
    }

    String createDatabase(int index, String name) {
        Request.Builder create = newMutation(name).setCreateDatabase(CreateDatabase.getDefaultInstance());
        assertThat(callNode(index, create.build()).hasReceipt()).isTrue();
        return name;
    }

    String findDatabaseName(IntPredicate isMatchingShard) {
        return IntStream.range(0, 10_000)
                .mapToObj(number -> "database" + number)
                .filter(name -> isMatchingShard.test(Requests.getShard(name, shardCount)))
                .findFirst()
                .orElseThrow();
    }

    Response callNode(int index, Request request) {
        return environment.await(getProcess(index).node.handle(request));
    }

    Request newCommit(String database, NewBlock.Builder block) {
        return newMutation(database)
                .setCommit(Commit.newBuilder()
                        .addChanges(TableChange.newBuilder().setTable("events").addAddedBlocks(block)))
                .build();
    }

    Request.Builder newMutation(String database) {
        RequestId id = RequestId.generate(environment.currentTimeMillis(), environment.getRandom());
        return Request.newBuilder().setDatabase(database).setRequestId(id.toString());
    }
}
