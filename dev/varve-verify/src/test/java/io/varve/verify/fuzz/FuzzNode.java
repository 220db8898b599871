package io.varve.verify.fuzz;

import com.google.protobuf.ByteString;
import io.varve.engine.shard.EngineOptions;
import io.varve.protocol.Failures;
import io.varve.protocol.Transport;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.Node;
import io.varve.server.NodeOptions;
import io.varve.server.NodeRuntime;
import io.varve.storage.ByteRange;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.testkit.VirtualEnvironment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A one-node cluster with two shards in virtual time, on a private copy of some objects. */
final class FuzzNode {
    private static final NodeOptions OPTIONS = NodeOptions.builder()
            .shardCount(2)
            .engineOptions(EngineOptions.DEFAULT
                    .withCheckpointInterval(Duration.ofMillis(300))
                    .withSweepInterval(Duration.ofSeconds(1)))
            .build();

    final VirtualEnvironment environment;
    final ObjectStore store = new MemoryObjectStore();

    FuzzNode(long seed, Map<String, byte[]> objects) {
        environment = new VirtualEnvironment(seed);
        objects.forEach((key, bytes) -> store.putIfAbsent(key, ByteBuffer.wrap(bytes)));
    }

    Node startNode() {
        Node node = environment.await(Node.open(new NodeRuntime(environment, store, new NoPeers(), "node:1"), OPTIONS));
        node.joinCluster();
        return node;
    }

    NavigableMap<String, byte[]> copyObjects() {
        NavigableMap<String, byte[]> objects = new TreeMap<>();
        for (ListPage.Entry entry : store.list("", null).join().entries()) {
            ByteBuffer bytes =
                    store.get(entry.key(), ByteRange.all()).join().orElseThrow().bytes();
            objects.put(entry.key(), ByteString.copyFrom(bytes).toByteArray());
        }
        return objects;
    }

    private static final class NoPeers implements Transport {
        @Override
        public CompletableFuture<Response> send(String address, Request request, long timeoutNanos) {
            return CompletableFuture.completedFuture(Failures.newResponse(FailureCode.UNREACHABLE, address));
        }

        @Override
        public void close() {}
    }
}
