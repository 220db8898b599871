package io.varve.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.varve.protocol.BlockCodec;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.NewBlock;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockGeneratorTest {
    private static final BlockGenerator GENERATOR = new BlockGenerator(BlockSizes.MAX_BYTES, new SplittableRandom(1));

    @ParameterizedTest
    @ValueSource(ints = {1024, 2048, 16_384, 65_536, BlockSizes.MAX_BYTES})
    void makesDistinctCompressibleBlocksOfTheNominalStoredSize(int nominalBytes) {
        List<NewBlock> blocks = IntStream.range(0, 10)
                .mapToObj(sequence -> BlockCodec.compressBlock(GENERATOR.createBlock(sequence, nominalBytes))
                        .build())
                .toList();

        assertThat(blocks.stream()
                        .mapToInt(block -> block.getData().size())
                        .average()
                        .orElseThrow())
                .isCloseTo(nominalBytes, withinPercentage(2));
        assertThat(blocks).extracting(NewBlock::getContentHash).doesNotHaveDuplicates();
        assertThat(blocks)
                .extracting(block -> block.getData().size())
                .allMatch(size -> size <= Limits.MAX_STORED_BLOCK_BYTES);
        assertThat((double) blocks.get(0).getUncompressedSize() / nominalBytes).isBetween(1.6, 2.6);
    }
}
