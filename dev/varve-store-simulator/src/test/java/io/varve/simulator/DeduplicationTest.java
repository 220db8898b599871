package io.varve.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DeduplicationTest extends SimulatorTestBase {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void everyRangeKeepsItsBytesAndTemplatesAreKeptOnce() {
        ChunkDictionary dictionary = new ChunkDictionary();
        List<Body> bodies = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            byte[] content = index % 25 == 0 ? new byte[random.nextInt(1, 30_000)] : createBlocks(10);
            Body body = dictionary.deduplicateBody(Unpooled.wrappedBuffer(content));
            bodies.add(body);

            int offset = random.nextInt(content.length);
            int end = random.nextInt(offset, content.length + 1);
            assertThat(ByteBufUtil.getBytes(body.readRange(offset, end - offset)))
                    .isEqualTo(Arrays.copyOfRange(content, offset, end));
            assertThat(ByteBufUtil.getBytes(body.readRange(0, content.length))).isEqualTo(content);
        }

        assertThat(dictionary.countBytes())
                .isLessThan(bodies.stream().mapToLong(Body::getSize).sum() / 15);
    }

    @Test
    void deduplicatedObjectsFreeTheirSlabsAndStayReadable() throws Exception {
        restartSimulator(
                createConfig().memoryLimitMib(SlabAllocator.SLAB_BYTES >> 20).deduplicateBodies(true));
        List<byte[]> contents = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            String path = "/b/log/1/" + index;
            byte[] content = createBlocks(40);
            contents.add(content);
            waitUntil(() -> sendRequest("PUT", path, content).status() == 200);
        }

        for (int index = 0; index < contents.size(); index++) {
            assertThat(getObject("log/1/" + index).body()).isEqualTo(contents.get(index));
        }
    }

    private byte[] createBlocks(int blockCount) {
        ByteArrayOutputStream blocks = new ByteArrayOutputStream();
        for (int index = 0; index < blockCount; index++) {
            blocks.writeBytes(createRandomBytes(random.nextInt(20, 40), random.nextInt()));
            blocks.writeBytes(createRandomBytes(64 << 10, random.nextInt(4)));
        }
        return blocks.toByteArray();
    }
}
