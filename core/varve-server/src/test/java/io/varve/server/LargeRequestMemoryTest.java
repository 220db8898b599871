package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.flow.FlowControl;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One valid commit reaches an idle node. Its later reservations must fit beside its first. */
class LargeRequestMemoryTest {
    private static final int BLOCK_BYTES = 4 << 20;

    @ParameterizedTest
    @CsvSource({"256, 2", "1024, 8"})
    void commitThatFitsThePoolIsAdmitted(long heapMebibytes, int blockCount) {
        Response response = commitBlocks(heapMebibytes, blockCount);

        assertThat(response.hasReceipt()).as("%s", response).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"256, 3", "256, 15", "512, 8", "1024, 15"})
    void commitThatExceedsThePoolIsRefusedAsTooLarge(long heapMebibytes, int blockCount) {
        Failure failure = commitBlocks(heapMebibytes, blockCount).getFailure();

        assertThat(failure.getCode()).isEqualTo(FailureCode.TOO_LARGE);
        assertThat(failure.getOutcomeClass()).isEqualTo(OutcomeClass.NOT_ADMITTED);
        assertThat(failure.getMessage()).contains("the limit is " + heapMebibytes / 4 + " MiB");
    }

    @ParameterizedTest
    @ValueSource(longs = {128, 256, 384, 512})
    void idleNodeShedsNoCommitOfAnySize(long heapMebibytes) {
        for (int blockCount = 1; blockCount < 9; blockCount++) {
            Response response = commitBlocks(heapMebibytes, blockCount);

            assertThat(response.hasReceipt() || Failures.hasCode(response, FailureCode.TOO_LARGE))
                    .as("%s blocks: %s", blockCount, response)
                    .isTrue();
        }
    }

    private static Response commitBlocks(long heapMebibytes, int blockCount) {
        VirtualCluster cluster = new VirtualCluster(1, 1);
        VirtualProcess process = new VirtualProcess(cluster, "node0");
        cluster.processes.put(process.address, process);
        process.node = cluster.environment.await(Node.open(
                new NodeRuntime(process.getEnvironment(), process.store, process.transport, process.address),
                NodeOptions.builder().shardCount(1).build(),
                new FlowControl(process.getEnvironment(), (heapMebibytes << 20) / 2)));
        cluster.environment.await(process.node.joinCluster());
        cluster.runSeconds(2);
        NewBlock.Builder block = NewBlock.newBuilder().setUncompressedData(ByteString.copyFrom(new byte[BLOCK_BYTES]));
        Request.Builder commit = cluster.newCommit(cluster.createDatabase(0, "acme"), block).toBuilder();
        for (int index = 1; index < blockCount; index++) {
            commit.getCommitBuilder().getChangesBuilder(0).addAddedBlocks(block);
        }
        return cluster.callNode(0, commit.build());
    }
}
