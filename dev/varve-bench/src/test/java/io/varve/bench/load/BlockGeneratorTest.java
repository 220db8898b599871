package io.varve.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.google.protobuf.ByteString;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.NewBlock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlockGeneratorTest {
    private static final BlockGenerator GENERATOR = new BlockGenerator(BlockSizes.MAX_BYTES, new SplittableRandom(1));
    private static final BlockGenerator JSON_GENERATOR =
            new BlockGenerator(ContentFormat.JSON, BlockSizes.MAX_BYTES, new SplittableRandom(1));
    private static final ObjectReader LINE_READER =
            new ObjectMapper().reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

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

    @ParameterizedTest
    @ValueSource(ints = {256, 2048, 65_536, BlockSizes.MAX_BYTES})
    void jsonBlocksConsistOfValidLines(int nominalBytes) throws IOException {
        byte[] block = JSON_GENERATOR.createBlock(7, nominalBytes);

        assertThat(block).endsWith('\n').isNotEqualTo(JSON_GENERATOR.createBlock(8, nominalBytes));
        for (String line : new String(block, UTF_8).lines().toList()) {
            assertThat(LINE_READER.readTree(line).isObject()).as(line).isTrue();
        }
        assertThat(BlockCodec.compressContent(block).length)
                .isCloseTo(nominalBytes, withinPercentage(nominalBytes < 65_536 ? 25 : 1));
    }

    @ParameterizedTest
    @EnumSource
    void precompressedBlocksAreDistinctAndMatchTheirFrames(ContentFormat format) {
        OperationLog log = new OperationLog();
        IntStream.concat(
                        IntStream.of(64, 200, 1000, 300_000, BlockSizes.MAX_BYTES),
                        IntStream.generate(() -> 65_536).limit(40))
                .forEach(nominalBytes -> log.appendOperation().setCommitPlan(nominalBytes, false, false));
        PrecompressedBlocks blocks =
                new PrecompressedBlocks(format == ContentFormat.JSON ? JSON_GENERATOR : GENERATOR, log);
        List<ByteString> hashes = new ArrayList<>();

        for (LoggedOperation commit : log) {
            byte[] content = blocks.createBlock(commit);
            ByteString frame = ByteString.copyFrom(blocks.createFrame(commit, content));
            ByteString hash = BlockCodec.hashContent(content);
            hashes.add(hash);
            BlockCodec.verifyContent("The block", frame, content.length, hash);
            assertThat(Arrays.equals(BlockCodec.decompressContent("The block", frame, content.length, hash), content))
                    .isTrue();
            assertThat(frame.size()).isCloseTo(commit.getNominalBytes(), within(100 + commit.getNominalBytes() / 20));
        }
        assertThat(hashes).doesNotHaveDuplicates();
    }
}
