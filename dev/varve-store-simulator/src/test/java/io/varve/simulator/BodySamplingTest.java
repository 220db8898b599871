package io.varve.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BodySamplingTest extends SimulatorTestBase {
    private static final String PACK_KEY = "shards/0/pack/0/1";
    private static final BodySampling DISCARD_AT_ONCE = new BodySampling(Integer.MAX_VALUE, Duration.ZERO);

    @Test
    void discardedObjectKeepsItsSizeAndEtagAndRefusesReads() throws Exception {
        restartSimulator(createConfig().bodySampling(DISCARD_AT_ONCE));
        List<String> keptKeys = List.of("log/1/2", "shards/0/index/1/2", "shards/0/root", "cluster");
        for (String key : keptKeys) {
            putObject(key, "bytes");
        }
        putObject(PACK_KEY, "bytes");
        waitUntil(() -> getObject(PACK_KEY).status() != 200);

        assertError(getObject(PACK_KEY), 410, "BodyDiscarded");
        assertError(getObject(PACK_KEY, "Range: bytes=0-1"), 410, "BodyDiscarded");
        assertThat(sendRequest("HEAD", "/b/" + PACK_KEY).status()).isEqualTo(200);
        assertError(putObject(PACK_KEY, "other", "If-None-Match: *"), 412, "PreconditionFailed");
        assertThat(getElements(listPages(""), "Size")).hasSize(5).containsOnly("5");
        assertThat(getElements(listPages(""), "ETag").stream().distinct()).hasSize(1);
        for (String key : keptKeys) {
            assertThat(getObject(key).status()).isEqualTo(200);
        }
    }

    @Test
    void footerOfADiscardedObjectStaysReadable() throws Exception {
        restartSimulator(createConfig().bodySampling(DISCARD_AT_ONCE));
        putObject(PACK_KEY, "x".repeat(1000) + "footer");
        waitUntil(() -> getObject(PACK_KEY).status() != 200);

        assertThat(getObject(PACK_KEY, "Range: bytes=-7").body()).asString().isEqualTo("xfooter");
        assertThat(getObject(PACK_KEY, "Range: bytes=-128").status()).isEqualTo(206);
        assertError(getObject(PACK_KEY, "Range: bytes=-129"), 410, "BodyDiscarded");
    }

    @Test
    void bodyIsReadableUntilTheDelayEnds() throws IOException {
        restartSimulator(createConfig().bodySampling(new BodySampling(Integer.MAX_VALUE, Duration.ofHours(1))));
        putObject(PACK_KEY, "bytes");

        assertThat(getObject(PACK_KEY).status()).isEqualTo(200);
    }

    @Test
    void discardedBodiesFreeTheirMemory() throws Exception {
        restartSimulator(
                createConfig().memoryLimitMib(SlabAllocator.SLAB_BYTES >> 20).bodySampling(DISCARD_AT_ONCE));
        byte[] body = createRandomBytes(SlabAllocator.SLAB_BYTES / 8, 1);

        for (int index = 0; index < 16; index++) {
            String key = "shards/0/data/1/" + index;
            assertThat(sendRequest("PUT", "/b/" + key, body).status()).isEqualTo(200);
            waitUntil(() -> getObject(key, "Range: bytes=0-1").status() == 410);
        }
    }

    @Test
    void keepsOneBodyInEachInterval() {
        BodySampling sampling = new BodySampling(16, Duration.ZERO);

        assertThat(LongStream.range(-160, 160).filter(hash -> !sampling.discardsBody("b/" + PACK_KEY, hash)))
                .hasSize(20);
    }

    @Test
    void refusesADirectory(@TempDir Path directory) {
        assertThatThrownBy(() ->
                        StoreSimulator.start(createConfig().directory(directory).bodySampling(DISCARD_AT_ONCE)))
                .hasMessageContaining("excludes --dir");
    }
}
