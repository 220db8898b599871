package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.junit.jupiter.api.Test;

class CommitRowsMemoryTest {
    private static final int ROW_COUNT = 100_000;

    private final VirtualCluster cluster = new VirtualCluster(1, 1);

    @Test
    void encodedBlocksAreReservedUntilTheReply() throws IOException {
        VirtualProcess process = new VirtualProcess(cluster, "node0");
        FlowControl flowControl = new FlowControl(process.getEnvironment(), 64 << 20);
        Node node = cluster.environment.await(Node.open(
                new NodeRuntime(process.getEnvironment(), process.store, process.transport, process.address),
                NodeOptions.builder().shardCount(1).build(),
                flowControl));
        cluster.environment.await(node.joinCluster());
        cluster.runSeconds(2);
        Request.Builder creation = newMutation();
        creation.getCreateDatabaseBuilder();
        cluster.environment.await(node.handle(creation.build()));
        Request.Builder commit = newMutation();
        commit.getCommitRowsBuilder()
                .setRows(encodeRandomRows())
                .getCommitBuilder()
                .addChangesBuilder()
                .setTable("t");

        process.isLogFailing = true;
        CompletableFuture<Response> response = node.handle(commit.build());
        cluster.runSeconds(1);
        assertThat(flowControl.memoryPool().getUsedBytes(Stage.REQUESTS)).isGreaterThan((long) Long.BYTES * ROW_COUNT);

        process.isLogFailing = false;
        assertThat(cluster.environment.await(response).hasReceipt()).isTrue();
        assertThat(flowControl.memoryPool().getUsedBytes(Stage.REQUESTS)).isZero();
    }

    private Request.Builder newMutation() {
        return Request.newBuilder()
                .setDatabase("acme")
                .setRequestId(
                        RequestId.generate(cluster.environment.currentTimeMillis(), cluster.environment.getRandom())
                                .toString());
    }

    private ByteString encodeRandomRows() throws IOException {
        ByteString.Output output = ByteString.newOutput();
        try (BufferAllocator allocator = new RootAllocator();
                BigIntVector values = new BigIntVector("v", allocator)) {
            for (int index = 0; index < ROW_COUNT; index++) {
                values.setSafe(index, cluster.environment.getRandom().nextLong());
            }
            values.setValueCount(ROW_COUNT);
            try (ArrowStreamWriter writer = new ArrowStreamWriter(VectorSchemaRoot.of(values), null, output)) {
                writer.writeBatch();
            }
        }
        return output.toByteString();
    }
}
