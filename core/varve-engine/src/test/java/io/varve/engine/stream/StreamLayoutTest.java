package io.varve.engine.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.storage.StoreKeys;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StreamLayoutTest {
    private static final long STREAM_ID = 0xab;

    @Test
    void keysMatchTheStorageFormat() {
        assertThat(StreamLayout.getSlotKey(STREAM_ID, 300)).isEqualTo("log/00000000000000ab/300");
        assertThat(getKey(0)).isEqualTo("log/00000000000000ab/t/b0/1000000000000");
        assertThat(getKey(300)).isEqualTo("log/00000000000000ab/t/b2/b0/1000000000300");
        assertThat(getKey(1100)).isEqualTo("log/00000000000000ab/t/t/b4/b1/1000000001100");
    }

    @Test
    void tailOfEarlierReleaseIsItsWholeDirectory() {
        assertThat(StreamLayout.listTailPrefixes(STREAM_ID, 300)).containsExactly("log/00000000000000ab/");
    }

    @Test
    void tailPrefixesCoverEachLaterSlotOnceAndNoEarlierGroup() {
        Random random = new Random(1);
        for (int trial = 0; trial < 20_000; trial++) {
            long firstIndex = random.nextLong(1L << random.nextInt(41));
            long distance = random.nextLong(1L << random.nextInt(41));
            long index = Math.max(0, random.nextBoolean() ? firstIndex + distance : firstIndex - distance);
            List<String> prefixes = StreamLayout.listTailPrefixes(STREAM_ID, StreamLayout.FIRST_SLOT + firstIndex);
            boolean isInTail = index >= firstIndex - firstIndex % SlotDirectories.SLOTS_PER_GROUP;
            String key = getKey(index);

            assertThat(prefixes.stream().filter(key::startsWith).count())
                    .as("prefixes of '%s' among %s", key, prefixes)
                    .isEqualTo(isInTail ? 1 : 0);
            assertThat(prefixes)
                    .hasSizeLessThanOrEqualTo(Long.toBinaryString(firstIndex).length() + 1);
            assertThat(StoreKeys.isValidKey(key)).isTrue();
            assertThat(StreamLayout.parseSlotKey(key + "-11"))
                    .contains(new StreamLayout.SlotId(STREAM_ID, StreamLayout.FIRST_SLOT + index));
        }
    }

    private static String getKey(long slotIndex) {
        return StreamLayout.getSlotKey(STREAM_ID, StreamLayout.FIRST_SLOT + slotIndex);
    }
}
