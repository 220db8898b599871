package io.varve.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class IndexReadReserveTest {
    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final MemoryQueue queue = new MemoryPool(512 << 20).getQueue(MemoryPool.Stage.INDEX_READS);

    @Test
    void listingsPassLargeReadsWithinTheReserveAndDoNotStarveThem() {
        MemoryQueue.Account largeRead = queue.newAccount();
        assertThat(largeRead.tryAddBytes(10 << 20)).isTrue();
        assertThat(largeRead.tryAddBytes(300 << 20)).isTrue();
        CompletableFuture<Void> nextLargeRead = queue.newAccount().awaitBytes(300 << 20, environment.newEventLoop());

        MemoryQueue.Account listing = queue.newAccount();
        assertThat(listing.tryAddBytes(17 << 20)).isFalse();
        assertThat(listing.tryAddBytes(15 << 20)).isTrue();
        assertThat(queue.newAccount().tryAddBytes(15 << 20)).isTrue();
        assertThat(queue.newAccount().tryAddBytes(15 << 20)).isFalse();
        listing.addBytes(-15 << 20);
        assertThat(queue.newAccount().tryAddBytes(15 << 20)).isTrue();

        largeRead.addBytes(-310 << 20);
        environment.runFor(Duration.ofMillis(1));
        assertThat(nextLargeRead).isCompleted();
    }
}
