package io.varve.engine.index;

import static io.varve.engine.index.IndexFixture.countEntries;
import static io.varve.engine.index.IndexFixture.encodeLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.varve.engine.format.IndexManifest;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.storage.ByteRange;
import io.varve.storage.StorageException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexFailureTest {
    private static final byte[] KEY = encodeLong(1);
    private static final String FILE_KEY = IndexFixture.SHARD_PREFIX + "index/0/0";

    private final IndexFixture fixture = new IndexFixture(1, IndexOptions.TINY, 0);

    @Test
    void reportsEveryFlippedByteAndTruncationOfSection() {
        writeEntries();
        byte[] original = ByteString.copyFrom(fixture.objects
                        .get(FILE_KEY, ByteRange.all())
                        .join()
                        .orElseThrow()
                        .bytes())
                .toByteArray();
        for (int offset = 0; offset < original.length - ObjectFormat.TRAILER_BYTES; offset++) {
            byte[] flipped = original.clone();
            flipped[offset] ^= 0x40;
            for (byte[] corrupt : List.of(flipped, Arrays.copyOf(original, offset))) {
                fixture.objects.delete(List.of(FILE_KEY));
                fixture.objects.putIfAbsent(FILE_KEY, ByteBuffer.wrap(corrupt));
                assertThatThrownBy(() -> fixture.read(
                                view -> countEntries(view.scan(Family.LEDGER, encodeLong(0), encodeLong(-1)))))
                        .cause()
                        .isInstanceOf(CorruptObjectException.class)
                        .hasMessageContaining(FILE_KEY);
            }
        }
    }

    @Test
    void failedReadIsNotMissEvenIfReaderCatchesExceptions() {
        writeEntries();
        fixture.failsReads = true;
        Function<IndexView, Boolean> reader = view -> {
            try {
                return view.get(Family.LEDGER, KEY) != null;
            } catch (RuntimeException e) {
                return false;
            }
        };
        assertThatThrownBy(() -> fixture.read(reader)).hasCauseInstanceOf(StorageException.class);
        fixture.failsReads = false;
        assertThat(fixture.read(reader)).isTrue();
    }

    @Test
    void reportsMissingFileThatIsStillInUse() {
        writeEntries();
        fixture.objects.delete(List.of(FILE_KEY));
        assertThatThrownBy(() -> fixture.get(Family.LEDGER, KEY))
                .cause()
                .isInstanceOf(MissingObjectException.class)
                .hasMessageContaining(FILE_KEY);
    }

    @Test
    void retriesFailedMerge() {
        fixture.failsReads = true;
        writeEntries();
        writeEntries();
        assertThat(fixture.index.getManifest().getRunsCount()).isEqualTo(2);
        fixture.failsReads = false;
        fixture.environment.runFor(Duration.ofMinutes(1));
        assertThat(fixture.index.getManifest().getRunsCount()).isEqualTo(1);
    }

    @Test
    void closedWriterInstallsNothing() {
        fixture.put(Family.LEDGER, KEY, KEY);
        fixture.writer.freezeMemoryTable();
        CompletableFuture<Void> flush = fixture.writer.flushFrozenTable();
        fixture.environment.runUntil(() -> !fixture.listKeys().isEmpty(), Duration.ofSeconds(1));
        assertThat(fixture.writer.getLiveFiles()).containsExactly("index/0/0");
        fixture.writer.close();
        assertThatThrownBy(() -> fixture.environment.await(flush)).hasCauseInstanceOf(StorageException.class);
        assertThat(fixture.index.getManifest().getRunsList()).isEmpty();
        assertThat(fixture.get(Family.LEDGER, KEY)).contains(ByteString.copyFrom(KEY));
    }

    @ParameterizedTest
    @ValueSource(strings = {"00", "ff0000", "08", "0801", "080102aa", "08ffffffffff01", "0800ffffff7f", "070102aabb"})
    void rejectsMalformedRecordsAtomically(String malformedHex) {
        WriteBatch batch = new WriteBatch();
        batch.put(Family.LEDGER, KEY, KEY);
        ByteString records = batch.toRecords().concat(ByteString.fromHex(malformedHex));
        assertThatThrownBy(() -> fixture.index.applyRecords(records)).isInstanceOf(IllegalArgumentException.class);
        assertThat(fixture.get(Family.LEDGER, KEY)).isEmpty();
    }

    @Test
    void acceptsKeysUpToLimit() {
        byte[] key = new byte[IndexEntry.MAX_KEY_BYTES];
        byte[] value = new byte[1 << 20];
        fixture.environment.getRandom().nextBytes(value);
        fixture.put(Family.MANIFESTS, key, value);
        fixture.flushAndMerge();
        assertThat(fixture.get(Family.MANIFESTS, key)).contains(ByteString.copyFrom(value));
        assertThatThrownBy(() -> fixture.put(Family.MANIFESTS, new byte[key.length + 1], value))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessage("Index key has 16385 bytes; the limit is 16384");
    }

    @Test
    void rejectsManifestWithOversizedFooter() {
        writeEntries();
        IndexManifest.Builder manifest = fixture.index.getManifest().toBuilder();
        manifest.getRunsBuilder(0).getSectionsBuilder(0).getLayoutBuilder().setFooterSize(Integer.MAX_VALUE);
        assertThatThrownBy(() -> new Index(fixture.client, fixture.cache, IndexFixture.SHARD_PREFIX, manifest.build()))
                .isInstanceOf(CorruptObjectException.class)
                .hasMessageContaining("shards/7/root");
    }

    private void writeEntries() {
        for (int number = 0; number < 20; number++) {
            fixture.put(Family.LEDGER, encodeLong(number), encodeLong(number));
        }
        fixture.flushAndMerge();
    }
}
