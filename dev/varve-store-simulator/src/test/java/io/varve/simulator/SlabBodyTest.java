package io.varve.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SlabBodyTest {
    @Test
    void viewOfIncrementallyWrittenBodyOutlivesDeletion() {
        try (SlabAllocator allocator = new SlabAllocator(SlabAllocator.SLAB_BYTES, 1)) {
            byte[] expected = SimulatorTestBase.createRandomBytes(50_000, 1);
            SlabBody body = new SlabBody(allocator);
            for (int offset = 0; offset < expected.length; offset += 50) {
                body.appendBytes(Arrays.copyOfRange(expected, offset, offset + 50), 50);
            }
            ByteBuf view = body.readRange(0, expected.length);
            body.release();
            new SlabBody(allocator).appendBytes(new byte[100_000], 100_000);
            assertThat(ByteBufUtil.getBytes(view)).isEqualTo(expected);
        }
    }
}
