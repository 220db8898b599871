package io.varve.engine.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class SingletonCacheTest {
    private static final Function<ByteString, String> TEXT = ByteString::toStringUtf8;
    private static final Function<ByteString, Integer> SIZE = ByteString::size;

    /** The index cache is empty, so each lookup in a file reads the store. */
    private final IndexFixture fixture = new IndexFixture(1, IndexOptions.TINY, 0);

    @Test
    void matchesModelAcrossWritesFlushesAndFailovers() {
        SplittableRandom random = new SplittableRandom(1);
        Map<List<Object>, String> model = new HashMap<>();
        for (int step = 0; step < 3000; step++) {
            Family family = random.nextInt(4) == 0 ? Family.POLICIES : Family.SHARD;
            byte[] key = {(byte) random.nextInt(-1, 2)};
            List<Object> modelKey = List.of(family, key[0]);
            int choice = random.nextInt(100);
            if (choice < 15) {
                model.put(modelKey, "value " + step);
                fixture.put(family, key, ("value " + step).getBytes(StandardCharsets.UTF_8));
            } else if (choice < 20) {
                model.remove(modelKey);
                WriteBatch batch = new WriteBatch();
                batch.delete(family, key);
                fixture.index.applyBatch(batch);
            } else if (choice < 22) {
                fixture.flushAndMerge();
                if (choice == 21) {
                    fixture.failOver();
                }
            } else if (choice < 30) {
                assertThat(readValue(family, key, SIZE))
                        .isEqualTo(Optional.ofNullable(model.get(modelKey)).map(String::length));
            } else {
                assertThat(readValue(family, key, TEXT)).isEqualTo(Optional.ofNullable(model.get(modelKey)));
            }
        }
    }

    @Test
    void cachesValueButNotFailedRead() {
        byte[] key = {2};
        fixture.put(Family.SHARD, key, "horizon".getBytes(StandardCharsets.UTF_8));
        fixture.flushAndMerge();
        fixture.failOver();

        fixture.failsReads = true;
        assertThatThrownBy(() -> readValue(Family.SHARD, key, TEXT)).isInstanceOf(RuntimeException.class);
        fixture.failsReads = false;
        assertThat(readValue(Family.SHARD, key, TEXT)).contains("horizon");
        fixture.failsReads = true;
        assertThat(readValue(Family.SHARD, key, TEXT)).contains("horizon");
    }

    private <V> Optional<V> readValue(Family family, byte[] key, Function<ByteString, V> decoder) {
        return fixture.read(view -> Optional.ofNullable(view.getDecoded(family, key, decoder)));
    }
}
