package io.varve.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import io.varve.testkit.VirtualEnvironment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RangeReadQueueTest {
    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final RangeReadQueue queue = new RangeReadQueue(1, environment);
    private final byte[] content = new byte[1 << 20];
    private final List<ByteRange.Slice> requestedRanges = new ArrayList<>();
    private final CompletableFuture<ByteBuffer> runningRequest = new CompletableFuture<>();

    @BeforeEach
    void occupyQueue() {
        environment.getRandom().nextBytes(content);
        queue.readRange("a", new ByteRange.Slice(0, 1), range -> runningRequest);
    }

    @Test
    void mergesOnlyNearbyWaitingRangesOfOneKey() {
        List<CompletableFuture<Void>> reads = List.of(
                verifyRead("a", 500, 10),
                verifyRead("b", 300, 10),
                verifyRead("a", 100, 20),
                verifyRead("a", 900_000, 5));
        runningRequest.complete(ByteBuffer.allocate(1));

        environment.await(Futures.collectResults(reads));

        assertThat(requestedRanges)
                .containsExactly(
                        new ByteRange.Slice(100, 410), new ByteRange.Slice(300, 10), new ByteRange.Slice(900_000, 5));
    }

    @Test
    void failureReachesAllMergedReadsAndNoOther() {
        queue.readRange(
                "a", new ByteRange.Slice(0, 10), range -> CompletableFuture.failedFuture(new IllegalStateException()));
        CompletableFuture<Void> mergedRead = verifyRead("a", 10, 10);
        CompletableFuture<Void> otherRead = verifyRead("b", 10, 10);
        runningRequest.complete(ByteBuffer.allocate(1));

        environment.await(otherRead);

        assertThat(mergedRead).isCompletedExceptionally();
    }

    private CompletableFuture<Void> verifyRead(String key, int offset, int length) {
        return queue.readRange(key, new ByteRange.Slice(offset, length), range -> {
                    requestedRanges.add(range);
                    return CompletableFuture.completedFuture(
                            ByteBuffer.wrap(content, (int) range.offset(), range.length()));
                })
                .thenAccept(bytes -> assertThat(bytes).isEqualTo(ByteString.copyFrom(content, offset, length)));
    }
}
