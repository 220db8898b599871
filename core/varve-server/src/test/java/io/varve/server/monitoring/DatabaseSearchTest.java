package io.varve.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.VarveClient;
import io.varve.engine.shard.EngineOptions;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.v1.InternalContext;
import io.varve.protocol.v1.NodeIdentity;
import io.varve.protocol.v1.Response;
import io.varve.server.NodeServer;
import io.varve.server.security.Authorizer;
import io.varve.server.security.Grant;
import io.varve.server.security.Permission;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatabaseSearchTest {
    private static final Grant TENANT = new Grant("tenant", Permission.READ, List.of("a", "z\u00e9"), List.of("m/"));

    @Test
    void leaderListsOnlyTheDatabasesOfTheToken(@TempDir Path directory) throws Exception {
        try (MonitoredCluster cluster = new MonitoredCluster(directory)) {
            NodeServer node = cluster.startNode(EngineOptions.DEFAULT);
            List<String> covered = List.of("a", "m/", "m/1", "m/\ud83d\ude00", "z\u00e9");
            try (VarveClient client = cluster.connectClient(node);
                    GrpcTransport transport =
                            GrpcTransport.forPeer(Credentials.NONE.withToken(MonitoredCluster.OPERATOR_TOKEN))) {
                Futures.collectResults(Stream.concat(
                                        Stream.concat(covered.stream(), Stream.of("a1", "m", "m0", "z", "z\u00e9z")),
                                        IntStream.range(0, 400).mapToObj(index -> (index % 2 == 0 ? "b" : "n") + index))
                                .map(client::createDatabaseAsync)
                                .toList())
                        .join();
                List<String> listedNames = Collections.synchronizedList(new ArrayList<>());
                DatabaseSearch search = new DatabaseSearch(new Authorizer(request -> transport
                        .send(
                                node.getAddress(),
                                request.toBuilder()
                                        .setInternal(InternalContext.getDefaultInstance())
                                        .setReceiver(NodeIdentity.getDefaultInstance())
                                        .build(),
                                MonitoredCluster.TIMEOUT.toNanos())
                        .whenComplete((response, error) -> response.getDatabasePage()
                                .getDatabasesList()
                                .forEach(database -> listedNames.add(database.getName())))));

                assertThat(findNames(search, "", "")).isEqualTo(covered);
                assertThat(listedNames).containsExactlyInAnyOrderElementsOf(covered);
                assertThat(findNames(search, "m/", "")).isEqualTo(covered.subList(1, 4));
                assertThat(findNames(search, "", "m/1")).isEqualTo(covered.subList(3, 5));
                assertThat(findNames(search, "b", "")).isEmpty();
            }
        }
    }

    @Test
    void boundsTheRequestsOfOneTokenWithoutDelayingAnother() {
        Queue<CompletableFuture<Response>> pending = new ArrayDeque<>();
        DatabaseSearch search = new DatabaseSearch(new Authorizer(request -> {
            CompletableFuture<Response> response = new CompletableFuture<>();
            pending.add(response);
            return response;
        }));
        List<CompletableFuture<DatabaseSearch.Page>> searches = IntStream.range(0, 30)
                .mapToObj(index -> search.findDatabases(TENANT, 256, "", "", DatabaseSearch.Order.NAME))
                .toList();
        assertThat(pending).hasSize(32);
        assertThat(searches)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(22);

        search.findDatabases(Grant.UNRESTRICTED, 256, "", "", DatabaseSearch.Order.NAME);
        assertThat(pending).hasSize(64);
        while (!pending.isEmpty()) {
            pending.remove().complete(Response.getDefaultInstance());
        }
        assertThat(searches).allMatch(CompletableFuture::isDone);
        assertThat(search.findDatabases(TENANT, 256, "", "", DatabaseSearch.Order.NAME))
                .isNotDone();
    }

    private static List<String> findNames(DatabaseSearch search, String prefix, String afterName) {
        DatabaseSearch.Page page = search.findDatabases(
                        TENANT, MonitoredCluster.SHARD_COUNT, prefix, afterName, DatabaseSearch.Order.NAME)
                .join();
        assertThat(page.errors()).isEmpty();
        assertThat(page.hasMore()).isFalse();
        return page.databases().stream().map(DatabaseSearch.Match::name).toList();
    }
}
