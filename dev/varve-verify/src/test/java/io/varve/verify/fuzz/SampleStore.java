package io.varve.verify.fuzz;

import io.varve.client.BlockInfo;
import io.varve.client.Database;
import io.varve.client.RequestIdentity;
import io.varve.client.Savepoint;
import io.varve.client.Snapshot;
import io.varve.client.Transaction;
import io.varve.client.VarveClient;
import io.varve.client.VersionInfo;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.Node;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.IntStream;

/** A small store with every type of object, the requests that built it, and the correct answer to many reads. */
final class SampleStore {
    static final SampleStore INSTANCE = new SampleStore();

    /** One database for each of the two shards. */
    final List<String> databases =
            IntStream.range(0, 2).mapToObj(SampleStore::findDatabaseName).toList();

    final List<Request> mutations = new ArrayList<>();
    final Map<Request, Response> reads = new LinkedHashMap<>();
    final NavigableMap<String, byte[]> objects;

    private final FuzzNode cluster = new FuzzNode(1, Map.of());
    private final VirtualEnvironment environment = cluster.environment;

    private SampleStore() {
        Node node = cluster.startNode();
        RequestHandler recorder = request -> node.handle(request).whenComplete((response, error) -> {
            if (Requests.getKind(request) == Requests.Kind.MUTATION) {
                mutations.add(request);
            } else if (Requests.getKind(request) == Requests.Kind.READ) {
                reads.put(request, response);
            }
        });
        VarveClient client = VarveClient.builder()
                .handler(recorder)
                .environment(environment)
                .callbackExecutor(environment)
                .build();
        for (String name : databases) {
            environment.await(client.createDatabaseAsync(name));
            writeHistory(client.getDatabase(name));
        }
        environment.runFor(Duration.ofSeconds(5));
        // These commits are only in the log, beyond the checkpoint.
        databases.forEach(name -> environment.await(
                client.getDatabase(name).newCommit().addBlock("t", new byte[5]).commitAsync()));
        reads.clear();
        databases.forEach(name -> readVersions(client.getDatabase(name)));
        objects = cluster.copyObjects();
    }

    private void writeHistory(Database database) {
        environment.await(database.newCommit()
                .addBlock("t", new byte[1])
                .idempotencyKey("job")
                .commitAsync());
        environment.await(database.newCommit()
                .addBlock("t", new byte[2])
                .removeBlock("t", 1)
                .expectVersion(1)
                .commitAsync());
        Transaction transaction = environment.await(database.beginTransactionAsync());
        environment.await(transaction.stageBlockAsync("t", new byte[3]));
        Savepoint savepoint = environment.await(transaction.createSavepointAsync());
        environment.await(transaction.stageBlockAsync("t", new byte[4]));
        environment.await(transaction.rollbackToAsync(savepoint));
        environment.await(transaction.renewAsync());
        environment.await(transaction.commitAsync());
        environment.await(database.createTagAsync("release", 2));
        environment.await(database.newRestore(2).commitAsync());
        environment.await(database.expireVersionsAsync(2));
        environment.await(environment.await(database.beginTransactionAsync()).abortAsync());
    }

    private void readVersions(Database database) {
        environment.await(database.getSnapshotAsync());
        environment.await(database.getOutcomeAsync(RequestIdentity.ofIdempotencyKey("job")));
        for (VersionInfo version : environment.await(database.listHistory().toListAsync())) {
            Snapshot snapshot = environment.await(database.getSnapshotAsync(version.version()));
            for (BlockInfo block : environment.await(snapshot.listBlocks("t").toListAsync())) {
                environment.await(snapshot.readBlockAsync("t", block.getId()));
            }
        }
    }

    private static String findDatabaseName(int shard) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "db" + index)
                .filter(name -> Requests.getShard(name, 2) == shard)
                .findFirst()
                .orElseThrow();
    }
}
