package io.varve.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class WorkerQueueTest {
    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final WorkerQueue queue = new WorkerQueue(environment);
    private final WriteWindow window = new WriteWindow(32 << 20, environment);

    @Test
    void fullWindowServesEveryOwnerBeforeAnyOwnerTwice() {
        int ownerCount = 1000;
        List<String> startedOwners = new ArrayList<>();
        Executor store = task -> environment.schedule(environment.getRandom().nextLong(30_000_000, 90_000_000), task);
        for (int index = 0; index < 3 * ownerCount; index++) {
            String owner = "owner" + index % ownerCount;
            queue.submitWrite(owner, Long.MAX_VALUE, window, new OwnerLimit(() -> Integer.MAX_VALUE), 64 << 10, () -> {
                startedOwners.add(owner);
                return CompletableFuture.runAsync(() -> {}, store);
            });
        }

        environment.runFor(Duration.ofMillis(1));
        int initialCount = startedOwners.size();
        environment.runFor(Duration.ofSeconds(1));

        assertThat(initialCount).isEqualTo(256);
        assertThat(startedOwners).hasSize(3 * ownerCount);
        assertThat(startedOwners.subList(initialCount, initialCount + ownerCount))
                .doesNotHaveDuplicates();
    }
}
