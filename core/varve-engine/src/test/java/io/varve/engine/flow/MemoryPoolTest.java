package io.varve.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.flow.MemoryPool.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
    private static final long MEBIBYTE = 1 << 20;

    private final MemoryPool pool = new MemoryPool(800 * MEBIBYTE);
    private final List<MemoryPool.Reservation> reservations = new ArrayList<>();

    @Test
    void floodsLeaveRoomForOtherOwnersAndReleaseEverything() {
        long firstBytes = reserveUntilShed(Stage.REQUESTS, "first");
        assertThat(firstBytes).isBetween(240 * MEBIBYTE, 260 * MEBIBYTE);
        IntStream.range(0, 20).forEach(index -> reserveUntilShed(Stage.REQUESTS, "flood" + index));
        assertThat(reserveUntilShed(Stage.REQUESTS, "neighbor")).isPositive();

        reservations.forEach(MemoryPool.Reservation::release);

        assertThat(pool.getUsedBytes(Stage.REQUESTS)).isZero();
        assertThat(reserveUntilShed(Stage.REQUESTS, "first")).isEqualTo(firstBytes);
    }

    @Test
    void everyStageKeepsItsEighthWithinTheCapacity() {
        List<Stage> stages = List.of(Stage.REQUESTS, Stage.PRIORITY_REQUESTS, Stage.RESPONSES, Stage.MEMORY_TABLES);
        for (Stage stage : stages) {
            IntStream.range(0, 100).forEach(index -> reserveUntilShed(stage, "flood" + index));
        }

        assertThat(stages)
                .extracting(stage -> pool.getUsedBytes(stage) / MEBIBYTE)
                .containsExactly(500L, 100L, 100L, 100L);
    }

    private long reserveUntilShed(Stage stage, String owner) {
        for (long byteCount = 0; ; byteCount += MEBIBYTE) {
            MemoryPool.Reservation reservation = pool.newReservation(stage, owner);
            if (!reservation.tryResize(MEBIBYTE)) {
                return byteCount;
            }
            reservations.add(reservation);
        }
    }
}
