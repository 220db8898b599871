package io.varve.client;

import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.LogStatus;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.testkit.VirtualEnvironment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Three nodes and one shard in virtual time. Tests script the responses to everything but status requests. */
final class ScriptedCluster implements Transport {
    static final String LEADER = "leader:1";
    static final String STANDBY = "standby:1";
    static final String LOCAL = "local:1";
    static final long LOG_POSITION = 17;

    record Attempt(String address, Request request, long sendMillis, CompletableFuture<Response> response) {}

    final VirtualEnvironment environment = new VirtualEnvironment(1);
    final List<Attempt> attempts = new ArrayList<>();
    final List<CompletableFuture<Response>> cancelledCalls = new ArrayList<>();
    final Set<String> unresponsiveNodes = new HashSet<>();
    final Set<String> deadNodes = new HashSet<>();
    /** Nodes that keep reporting the first leader. */
    final Set<String> staleNodes = new HashSet<>();

    private final Map<Request.OperationCase, Consumer<Attempt>> scripts = new HashMap<>();
    private String leaderAddress = LEADER;

    ScriptedCluster() {
        script(Request.OperationCase.GET_CLUSTER_STATUS, attempt -> reply(attempt, describeCluster(attempt)));
        respond(Request.OperationCase.GET_LOG_POSITION, newLogStatus(LOG_POSITION));
    }

    VarveClient.Builder newClientBuilder() {
        return VarveClient.builder()
                .endpoints(LOCAL + "," + LEADER)
                .transport(this)
                .environment(environment);
    }

    /** Returns a client that already knows the shard map. */
    VarveClient connect(VarveClient.Builder builder) {
        VarveClient client = builder.build();
        environment.await(client.getClusterStatusAsync());
        return client;
    }

    void script(Request.OperationCase operation, Consumer<Attempt> script) {
        scripts.put(operation, script);
    }

    /** Answers successive attempts with {@code responses}, and repeats the last one. */
    void respond(Request.OperationCase operation, Response... responses) {
        AtomicInteger index = new AtomicInteger();
        script(
                operation,
                attempt -> reply(attempt, responses[Math.min(index.getAndIncrement(), responses.length - 1)]));
    }

    void reply(Attempt attempt, Response response) {
        runAfter(1, () -> attempt.response().complete(response));
    }

    void runAfter(long delayMillis, Runnable task) {
        environment.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), task);
    }

    void promoteStandby() {
        leaderAddress = STANDBY;
    }

    boolean isLeader(String address) {
        return leaderAddress.equals(address);
    }

    long getTimeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(environment.nanoTime());
    }

    List<Attempt> getAttempts(Request.OperationCase operation) {
        return attempts.stream()
                .filter(attempt -> attempt.request().getOperationCase() == operation)
                .toList();
    }

    Throwable awaitFailure(CompletableFuture<?> future) {
        return environment.await(future.handle((result, error) -> error));
    }

    @Override
    public CompletableFuture<Response> send(String address, Request request, long timeoutNanos) {
        Attempt attempt = new Attempt(address, request, getTimeMillis(), new CompletableFuture<>());
        attempts.add(attempt);
        environment.schedule(timeoutNanos, () -> attempt.response().complete(newFailure(FailureCode.TIMEOUT)));
        if (deadNodes.contains(address)) {
            reply(attempt, newFailure(FailureCode.UNREACHABLE));
        } else if (!unresponsiveNodes.contains(address)) {
            scripts.getOrDefault(request.getOperationCase(), unanswered -> {}).accept(attempt);
        }
        return attempt.response();
    }

    @Override
    public void cancelIfUnsent(CompletableFuture<Response> call) {
        cancelledCalls.add(call);
    }

    @Override
    public void close() {}

    static Response newFailure(FailureCode code) {
        return Failures.newResponse(code, "Scripted " + code);
    }

    static Response newReceipt(long version) {
        return Response.newBuilder()
                .setReceipt(CommitReceipt.newBuilder().setVersion(version))
                .build();
    }

    static Response markReplayed(Response response) {
        return response.toBuilder().setReplayed(true).build();
    }

    static Response newLogStatus(long position) {
        return Response.newBuilder()
                .setLogStatus(LogStatus.newBuilder().setLogPosition(position))
                .build();
    }

    private Response describeCluster(Attempt attempt) {
        boolean isFirstEpoch = isLeader(LEADER) || staleNodes.contains(attempt.address());
        ClusterDescriptor.Builder cluster = ClusterDescriptor.newBuilder().setClusterId("cluster");
        List.of(LOCAL, LEADER, STANDBY)
                .forEach(address -> cluster.addNodesBuilder().setAddress(address));
        cluster.addShardsBuilder()
                .setEpoch(isFirstEpoch ? 1 : 2)
                .setLeaderAddress(isFirstEpoch ? LEADER : STANDBY)
                .setStandbyAddress(isFirstEpoch ? STANDBY : LOCAL);
        return Response.newBuilder()
                .setCluster(
                        Requests.filterStatus(cluster.build(), attempt.request().getGetClusterStatus()))
                .build();
    }
}
