package io.varve.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.storage.ObjectBody;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentBlocksTest {
    private static final int BLOCK_BYTES = 64 << 10;
    private static final int MAX_BLOCK_COUNT = 4;

    private final RecentBlocks blocks = new RecentBlocks(MAX_BLOCK_COUNT * BLOCK_BYTES);
    private final Set<Integer> unreleasedNumbers = new HashSet<>();

    @Test
    void keepsNewestBlocksWhileTheyAreRead() {
        assertThat(blocks.findBlock(newKey("acme", 0), false)).isEmpty();
        for (int number = 0; number < 20; number++) {
            addBlock(number);
            assertThat(blocks.findBlock(newKey("acme", number), false))
                    .contains(ByteString.copyFrom(newContent(number)));
        }
        assertThat(unreleasedNumbers).containsExactlyInAnyOrder(16, 17, 18, 19);
        assertThat(blocks.findBlock(newKey("acme", 15), false)).isEmpty();
        assertThat(blocks.findBlock(newKey("other", 19), false)).isEmpty();
    }

    @Test
    void retainsNothingWithoutReads() {
        addBlock(0);
        assertThat(unreleasedNumbers).isEmpty();

        blocks.findBlock(newKey("acme", 0), false);
        addBlock(1);
        assertThat(unreleasedNumbers).containsExactly(1);
        IntStream.rangeClosed(2, 2 * MAX_BLOCK_COUNT).forEach(this::addBlock);
        assertThat(unreleasedNumbers).isEmpty();
    }

    @Test
    void sendsEachBlockToOnePeerOnly() {
        blocks.findBlock(newKey("acme", 0), true);
        addBlock(0);
        assertThat(blocks.findBlock(newKey("acme", 0), true)).isPresent();
        assertThat(blocks.findBlock(newKey("acme", 0), true)).isEmpty();
        assertThat(blocks.findBlock(newKey("acme", 0), false)).isPresent();
    }

    private void addBlock(int number) {
        unreleasedNumbers.add(number);
        ObjectBody body = ObjectBody.of(List.of(newContent(number)), () -> unreleasedNumbers.remove(number));
        blocks.addBlock(newKey("acme", number), body);
        body.release();
    }

    private static ByteBuffer newContent(int number) {
        return ByteBuffer.allocate(BLOCK_BYTES).putInt(0, number);
    }

    private static RecentBlocks.Key newKey(String database, int number) {
        return new RecentBlocks.Key(database, ByteString.copyFromUtf8("hash " + number), BLOCK_BYTES, 0);
    }
}
