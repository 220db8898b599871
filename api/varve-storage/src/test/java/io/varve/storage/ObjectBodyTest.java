package io.varve.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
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
    void concatenationReleasesItsSourcesOnce() {
        ObjectBody joined = ObjectBody.concatenateBodies(List.of(ObjectBody.of(encodeText("0")), body));
        assertThat(joined.toByteBuffer()).isEqualTo(encodeText("0123456789"));
        assertThat(joined.tryRetain()).isTrue();
        joined.release();
        assertThat(releaseCount).hasValue(0);
        joined.release();
        assertThat(releaseCount).hasValue(1);
    }

    @Test
    void combinedChecksumEqualsThatOfTheJoinedBytes() {
        Random random = new Random(1);
        byte[] bytes = new byte[40 << 20];
        random.nextBytes(bytes);
        for (int round = 0; round < 100; round++) {
            List<ObjectBody> sources = new ArrayList<>();
            int offset = 0;
            for (int count = 1 + round % 4; count > 0; count--) {
                int size = round == 1 ? (1 << 24) / count + count : random.nextInt(1 << random.nextInt(21));
                sources.add(ObjectBody.of(ByteBuffer.wrap(bytes, offset, size)));
                offset += size;
            }
            CRC32C expected = new CRC32C();
            expected.update(bytes, 0, offset);

            assertThat(ObjectBody.concatenateBodies(sources).getChecksum()).isEqualTo((int) expected.getValue());
        }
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
