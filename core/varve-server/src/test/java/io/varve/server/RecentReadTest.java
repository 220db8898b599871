package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.BlockCodec;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentReadTest {
    private final VirtualCluster cluster = VirtualCluster.startBalanced(1, 2, 2);
    private final SplittableRandom random = new SplittableRandom(2);
    private final String database = cluster.createDatabaseOn(0);

    /** Node 0 leads. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void firstReadOfARecentBlockNeedsNoStoreRequest(int readerIndex) {
        List<String> readKeys = new ArrayList<>();
        cluster.getProcess(readerIndex).store.observeReads((key, object) -> readKeys.add(key));
        // Only a node that has served a read retains blocks.
        commitAndRead(1, readerIndex);
        assertThat(readKeys).anyMatch(key -> key.contains("/pack/"));
        // A hedge of that read can still be under way.
        cluster.runSeconds(1);
        readKeys.clear();

        commitAndRead(20, readerIndex);

        assertThat(readKeys).noneMatch(key -> key.contains("/pack/"));
    }

    /** The blocks straddle the chunks of their pack, which is stored before the reads. */
    private void commitAndRead(int blockCount, int readerIndex) {
        List<byte[]> blocks = new ArrayList<>();
        List<CommitReceipt> receipts = new ArrayList<>();
        for (int count = 0; count < blockCount; count++) {
            byte[] block = new byte[random.nextInt(20_000, 200_000)];
            random.nextBytes(block);
            blocks.add(block);
            receipts.add(cluster.callNode(0, cluster.newCommit(database, BlockCodec.compressBlock(block)))
                    .getReceipt());
        }
        cluster.runSeconds(40);
        for (int index = 0; index < blockCount; index++) {
            Request read = Request.newBuilder()
                    .setDatabase(database)
                    .setReadBlock(ReadBlock.newBuilder()
                            .setTable("events")
                            .setVersion(receipts.get(index).getVersion())
                            .setBlockId(receipts.get(index).getFirstBlockId()))
                    .build();
            assertThat(BlockCodec.decompressBlock(
                            cluster.callNode(readerIndex, read).getBlockContent()))
                    .isEqualTo(blocks.get(index));
        }
    }
}
