package io.varve.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotCopiesTest {
    private static final String KEY = "shards/0/log/1-0000000000000001/0/7";

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void findsSegmentWhileLateWriteAndSweepMoveItToLowerKey(int readCountBeforeMove) {
        for (List<String> move : List.of(List.of(KEY + "-2", KEY + "-1"), List.of(KEY + "-1", KEY))) {
            AtomicInteger readCount = new AtomicInteger();

            CompletableFuture<String> found = SlotCopies.readAnyCopy(KEY, key -> {
                String holder = move.get(readCount.getAndIncrement() < readCountBeforeMove ? 0 : 1);
                return CompletableFuture.completedFuture(Optional.of(key).filter(holder::equals));
            });

            assertThat(found.join()).isIn(move);
        }
    }
}
