package io.varve.engine.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.v1.BlockLocation;
import io.varve.testkit.StoreConnection;
import io.varve.testkit.Testbed;
import io.varve.testkit.VirtualEnvironment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BlockStoreTest {
    private static final String OBJECT = "data/0/object";
    private static final int BLOCK_BYTES = 64 << 10;
    private static final int BLOCK_COUNT = 40;

    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final StoreConnection store =
            Testbed.create(environment, request -> 1_000_000).connectStore("node");
    private final BlockStore blockStore = new BlockStore(new StoreClient(store, new ObjectFormat(1), environment));
    private final byte[] content = new byte[BLOCK_COUNT * BLOCK_BYTES];

    @BeforeEach
    void generateContent() {
        new SplittableRandom(2).nextBytes(content);
    }

    @Test
    void concurrentReadsOfAdjacentBlocksShareRequests() {
        List<CompletableFuture<ByteString>> reads = readAllBlocks(content);

        for (int index = 0; index < BLOCK_COUNT; index++) {
            assertThat(reads.get(index)).isCompletedWithValue(getBlock(index));
        }
        // Eight immediate reads, and two ranges of 1 MiB.
        assertThat(store.usage.readCount).isEqualTo(10);
    }

    @Test
    void damageFailsOnlyTheDamagedBlocks() {
        byte[] damaged = Arrays.copyOf(content, content.length - 1);
        damaged[12 * BLOCK_BYTES]++;

        List<CompletableFuture<ByteString>> reads = readAllBlocks(damaged);

        for (int index = 0; index < BLOCK_COUNT; index++) {
            CompletableFuture<ByteString> read = reads.get(index);
            if (index == 12 || index == BLOCK_COUNT - 1) {
                assertThatThrownBy(() -> read.getNow(null)).hasCauseInstanceOf(CorruptObjectException.class);
            } else {
                assertThat(read).isCompletedWithValue(getBlock(index));
            }
        }
    }

    private List<CompletableFuture<ByteString>> readAllBlocks(byte[] storedBytes) {
        environment.await(store.putIfAbsent(ShardLayout.getShardPrefix(0) + OBJECT, ByteBuffer.wrap(storedBytes)));
        List<CompletableFuture<ByteString>> reads = IntStream.range(0, BLOCK_COUNT)
                .mapToObj(index -> blockStore.readBlock(
                        0,
                        BlockLocation.newBuilder()
                                .setObject(OBJECT)
                                .setOffset((long) index * BLOCK_BYTES)
                                .setSize(BLOCK_BYTES)
                                .setChecksum(ObjectFormat.computeChecksum(getBlock(index)))
                                .build()))
                .toList();
        environment.runFor(Duration.ofSeconds(30));
        return reads;
    }

    private ByteString getBlock(int index) {
        return ByteString.copyFrom(content, index * BLOCK_BYTES, BLOCK_BYTES);
    }
}
