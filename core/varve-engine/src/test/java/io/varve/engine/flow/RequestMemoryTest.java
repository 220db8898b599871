package io.varve.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import org.junit.jupiter.api.Test;

class RequestMemoryTest {
    @Test
    void eachCopyOfLargeBlockCountsAsWholeHeapRegion() {
        ByteString content = ByteString.copyFrom(new byte[4 << 20]);

        assertThat(estimateMebibytes(NewBlock.newBuilder().setUncompressedData(content)))
                .isEqualTo(24);
        assertThat(estimateMebibytes(NewBlock.newBuilder().setData(content))).isEqualTo(16);
        assertThat(estimateMebibytes(NewBlock.newBuilder().setData(content.substring(1 << 20))))
                .isEqualTo(6);
    }

    private static long estimateMebibytes(NewBlock.Builder block) {
        Request.Builder request = Request.newBuilder();
        request.getCommitBuilder().addChangesBuilder().addAddedBlocks(block);
        return RequestMemory.estimateBytes(request.build()) >> 20;
    }
}
