package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.varve.client.BlockInfo;
import io.varve.client.Database;
import io.varve.client.Erasure;
import io.varve.client.ExpiryRule;
import io.varve.protocol.BlockHeader;
import io.varve.protocol.v1.ErasureStatus;
import io.varve.protocol.v1.GetErasure;
import io.varve.protocol.v1.Request;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/** Commits blocks that can be marked, and searches the whole store for {@link #SECRET} as soon as an erasure is complete. */
abstract class ErasureTestBase extends ScenarioTestBase {
    static final String SECRET = "ann@secret.example";
    static final int ERASURE_SECONDS = 20;
    static final int ROW_COUNT = 1000;
    static final BitSet FIRST_ROW = BitSet.valueOf(new long[] {1});

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_POLL_COUNT = 600;

    /** {@code bounds} stands for the least and greatest values, which a typed block has in its metadata. */
    static byte[] encodeMetadata(String bounds) {
        return ByteBuffer.allocate(BlockHeader.BYTES + bounds.length())
                .putInt(BlockHeader.MARKER)
                .putInt(ROW_COUNT)
                .put(BlockHeader.BYTES, encodeText(bounds))
                .array();
    }

    BlockInfo appendBlock(Database target, String content) {
        await(target.newCommit()
                .addBlock(TABLE, encodeText(content), encodeMetadata(""))
                .commitAsync());
        return Iterables.getLast(listBlocks(target));
    }

    void markRow(Database target, BlockInfo block) {
        await(target.newCommit().markRows(TABLE, block.getId(), FIRST_ROW).commitAsync());
    }

    void rewriteBlock(BlockInfo block) {
        await(database.newCommit()
                .removeBlock(TABLE, block)
                .addBlock(TABLE, encodeText("copy"), encodeMetadata(""))
                .commitAsync());
    }

    List<BlockInfo> listBlocks(Database target) {
        return await(await(target.getSnapshotAsync()).listBlocks(TABLE).toListAsync());
    }

    void expireVersions() {
        await(database.expireVersionsAsync(ExpiryRule.keepVersions(1)));
    }

    void expireVersionsBefore(long version) {
        await(database.expireVersionsAsync(ExpiryRule.beforeVersion(version)));
    }

    Erasure startErasure(Database target) {
        return await(target.getErasureAsync());
    }

    ErasureStatus readStatus() {
        return await(sendRequest(Request.newBuilder().setGetErasure(GetErasure.getDefaultInstance())))
                .getErasure();
    }

    void awaitCompletion(Erasure erasure) {
        awaitCompletion(erasure, () -> environment.runFor(POLL_INTERVAL));
    }

    /** Runs {@code step} between the checks. */
    void awaitCompletion(Erasure erasure, Runnable step) {
        for (int count = 0; !await(erasure.expediteAndCheckAsync()); count++) {
            assertThat(count).as("checks of an incomplete erasure").isLessThan(MAX_POLL_COUNT);
            step.run();
        }
    }

    void assertErased(Erasure erasure) {
        awaitCompletion(erasure);
        assertThat(findKeysWithSecret()).isEmpty();
    }

    List<String> findKeysWithSecret() {
        return cluster.getStore().getObjects().list("", null).join().entries().stream()
                .map(entry -> entry.key())
                .filter(key -> containsText(key, SECRET))
                .toList();
    }
}
