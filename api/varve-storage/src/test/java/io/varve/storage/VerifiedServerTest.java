package io.varve.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class VerifiedServerTest {
    private final AtomicLong clock = new AtomicLong();
    private final List<CompletableFuture<Boolean>> checks = new ArrayList<>();
    private final ObjectStore server = new MemoryObjectStore();
    private final ObjectStore store = new VerifiedServer(server, this::startCheck, clock::get);

    private CompletableFuture<Void> startCheck() {
        CompletableFuture<Boolean> check = new CompletableFuture<>();
        checks.add(check);
        return check.thenAccept(isOriginal -> {
            if (!isOriginal) {
                throw new VerifiedServer.ReplacedServerException("cluster");
            }
        });
    }

    private CompletableFuture<WriteResult> writeAfter(long delayMillis) {
        return store.putIfAbsent(
                "log/" + clock.addAndGet(TimeUnit.MILLISECONDS.toNanos(delayMillis)), ByteBuffer.allocate(1));
    }

    @Test
    void sendsNothingToAReplacedServerUntilTheOriginalReturns() {
        CompletableFuture<WriteResult> first = writeAfter(300);
        checks.get(0).complete(false);
        assertThat(first.getNow(null)).isInstanceOf(WriteResult.Unknown.class);

        CompletableFuture<WriteResult> second = writeAfter(1);
        assertThat(Listings.listKeys(server)).hasSize(1);
        checks.get(1).complete(true);
        assertThat(second.getNow(null)).isInstanceOf(WriteResult.Applied.class);
    }

    @Test
    void laterCheckHidesASlowOne() {
        CompletableFuture<WriteResult> first = writeAfter(300);
        writeAfter(30);
        assertThat(first).isNotDone();
        checks.get(1).complete(true);
        assertThat(first.getNow(null)).isInstanceOf(WriteResult.Applied.class);
    }

    @Test
    void busyServerIsCheckedEachSecondWithoutDelayingAReply() {
        for (int count = 0; count < 35; count++) {
            assertThat(writeAfter(100).getNow(null)).isInstanceOf(WriteResult.Applied.class);
        }
        assertThat(checks).hasSize(3);
        checks.get(2).complete(false);
        assertThat(writeAfter(1)).isNotDone();
    }
}
