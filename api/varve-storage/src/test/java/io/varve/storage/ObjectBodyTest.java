package io.varve.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ObjectBodyTest {
    private final ByteBuffer pooled =
            ByteBuffer.allocateDirect(4).put(encodeText("3456")).flip();
    private final AtomicInteger releaseCount = new AtomicInteger();
    private final ObjectBody body = ObjectBody.of(
            List.of(encodeText("x12").position(1), pooled, encodeText(""), encodeText("789")),
            releaseCount::incrementAndGet);

    @Test
    void describesTheConcatenationOfItsParts() {
        assertThat(body.getSize()).isEqualTo(9);
        // The check value of CRC-32C.
        assertThat(body.getChecksum()).isEqualTo(0xE3069283);
        assertThat(body.copySuffix(5)).isEqualTo(encodeText("56789"));
        assertThat(body.copySuffix(100)).isEqualTo(encodeText("123456789"));
    }

    @Test
    void runsItsListenerOnceAtTheLastRelease() {
        assertThat(body.tryRetain()).isTrue();
        body.release();
        assertThat(releaseCount).hasValue(0);
        body.release();
        assertThat(body.tryRetain()).isFalse();
        assertThatIllegalStateException().isThrownBy(body::release);
        assertThat(releaseCount).hasValue(1);
    }

    @Test
    void adapterWithOnlyTheRequiredOperationsGetsAHeapCopyThatItMayKeep() {
        List<ByteBuffer> written = new ArrayList<>();
        ObjectStore store = new ForwardingObjectStore(new MemoryObjectStore()) {
            @Override
            public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
                written.add(bytes);
                return super.putIfAbsent(key, bytes);
            }
        };
        store.putIfAbsent("key", body).join();
        body.release();
        pooled.put(0, (byte) 0);
        assertThat(written).containsExactly(encodeText("123456789")).allMatch(ByteBuffer::hasArray);
    }

    private static ByteBuffer encodeText(String text) {
        return ByteBuffer.wrap(text.getBytes(StandardCharsets.US_ASCII));
    }
}
