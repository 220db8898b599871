package io.varve.bench.machines;

import static java.util.Objects.requireNonNull;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.LoggedOperation.Result;
import io.varve.bench.load.OperationLog;
import io.varve.bench.machines.MachineList.Machine;
import io.varve.protocol.Requests;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Sends each record of a host's workers to the host that verifies its database. All databases of a shard have the same verifier,
 * so each shard's log and index are read only once.
 */
final class RecordExchange {
    private static final int CONCURRENT_REQUEST_COUNT = 16;

    private final Coordinator coordinator;
    private final Machine self;
    private final List<Machine> verifiers;
    private final List<Machine> verifiersByDatabase;

    /** {@code hosts} are those that completed the load. */
    RecordExchange(MachinePlan plan, Coordinator coordinator, List<Machine> hosts, int shardCount) {
        this.coordinator = coordinator;
        self = plan.getMachine();
        verifiers = hosts.subList(0, Math.min(shardCount, hosts.size()));
        LoadSpec spec = plan.hostLoad();
        verifiersByDatabase = IntStream.range(0, spec.traffic().databaseCount())
                .map(index -> Requests.getShard(spec.getDatabaseName(index), shardCount))
                .mapToObj(shard -> verifiers.get(shard % verifiers.size()))
                .toList();
    }

    boolean isOwnDatabase(int databaseIndex) {
        return verifiersByDatabase.get(databaseIndex).equals(self);
    }

    /** Widens the interval of each request to one that certainly contains it on {@code clock}. */
    void publishRecords(List<OperationLog> logs, ReferenceClock clock) {
        Map<Machine, OperationLog> partitions = new HashMap<>();
        verifiers.forEach(verifier -> partitions.put(verifier, new OperationLog()));
        for (OperationLog log : logs) {
            for (LoggedOperation operation : log) {
                if (operation.isCommit() || operation.showsVersion() || operation.getResult() == Result.INCORRECT) {
                    LoggedOperation copy = requireNonNull(
                                    partitions.get(verifiersByDatabase.get(operation.getDatabaseIndex())))
                            .appendOperation();
                    copy.copyFrom(operation);
                    copy.setInterval(
                            clock.findEarliestMicros(operation.getSendMicros()),
                            clock.findLatestMicros(operation.getCompletionMicros()));
                }
            }
        }
        runConcurrently(verifiers, verifier -> {
            coordinator.writeRecords(
                    getKey(self, verifier),
                    requireNonNull(partitions.get(verifier)).getRecords());
            return verifier;
        });
    }

    List<OperationLog> fetchRecords(List<Machine> senders) {
        return runConcurrently(
                verifiers.contains(self) ? senders : List.of(),
                sender -> OperationLog.wrapRecords(coordinator.readRecords(getKey(sender, self))));
    }

    private static <T> List<T> runConcurrently(List<Machine> machines, Function<Machine, T> request) {
        ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_REQUEST_COUNT);
        try {
            return machines.stream()
                    .map(machine -> CompletableFuture.supplyAsync(() -> request.apply(machine), executor))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
        } finally {
            executor.shutdownNow();
        }
    }

    private static String getKey(Machine sender, Machine verifier) {
        return "operations/" + verifier.index() + "-" + sender.index();
    }
}
