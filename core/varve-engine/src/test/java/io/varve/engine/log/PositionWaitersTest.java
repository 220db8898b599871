package io.varve.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PositionWaitersTest {
    @Test
    void matchesSortedMapWhileItGrowsAndWraps() {
        SplittableRandom random = new SplittableRandom(1);
        long durablePosition = (1L << 32) - 100;
        PositionWaiters waiters = new PositionWaiters(durablePosition);
        NavigableMap<Long, CompletableFuture<?>> model = new TreeMap<>();
        for (int step = 0; step < 5000; step++) {
            long position = durablePosition + random.nextInt(1, 2 + step / 10);
            if (random.nextInt(20) > 0) {
                CompletableFuture<?> waiter = waiters.getOrAddWaiter(position);
                assertThat(model.computeIfAbsent(position, ignored -> waiter)).isSameAs(waiter);
            } else {
                List<CompletableFuture<?>> removed = new ArrayList<>();
                waiters.removeWaiters(position, removed::add);
                assertThat(removed)
                        .containsExactlyElementsOf(model.headMap(position, true).values());
                model.headMap(position, true).clear();
                durablePosition = position;
            }
        }
    }

    /** A completed waiter can append further decisions, and wait for them. */
    @Test
    void keepsWaitersThatCompleterAdds() {
        PositionWaiters waiters = new PositionWaiters(0);
        List<CompletableFuture<?>> expected =
                new ArrayList<>(List.of(waiters.getOrAddWaiter(1), waiters.getOrAddWaiter(2)));
        List<CompletableFuture<?>> removed = new ArrayList<>();

        waiters.removeWaiters(2, waiter -> {
            removed.add(waiter);
            expected.add(waiters.getOrAddWaiter(100L * removed.size()));
        });
        assertThat(removed).containsExactlyElementsOf(expected.subList(0, 2));
        waiters.removeWaiters(200, removed::add);
        assertThat(removed).containsExactlyElementsOf(expected);
    }
}
