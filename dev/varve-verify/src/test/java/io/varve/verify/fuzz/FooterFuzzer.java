package io.varve.verify.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.store.Footer;
import io.varve.engine.store.ObjectFormat;
import io.varve.protocol.runtime.Futures;
import io.varve.server.Node;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Gives one stored object an arbitrary footer with a valid checksum, to reach the decoders behind the checksum. Such an
 * object may mean anything, so reads need only end in bounded time and memory. The first byte selects the object.
 */
public final class FooterFuzzer {
    private static final List<String> KEYS =
            List.copyOf(SampleStore.INSTANCE.objects.tailMap("cluster", false).keySet());

    private FooterFuzzer() {}

    static List<byte[]> getSeeds() {
        return IntStream.range(0, KEYS.size())
                .mapToObj(index -> ByteString.copyFrom(new byte[] {(byte) index})
                        .concat(decodeFooter(KEYS.get(index)).bytes())
                        .toByteArray())
                .toList();
    }

    public static void fuzzerTestOneInput(byte[] input) {
        if (input.length == 0) {
            return;
        }
        String key = KEYS.get(Byte.toUnsignedInt(input[0]) % KEYS.size());
        Map<String, byte[]> objects = new TreeMap<>(SampleStore.INSTANCE.objects);
        Footer footer = decodeFooter(key);
        ByteString body = ByteString.copyFrom(objects.get(key), 0, (int) footer.bodySize());
        ByteBuffer object = ObjectFormat.detectFormat(key, getObject(key))
                .encodeObject(
                        key,
                        footer.type(),
                        List.of(body),
                        ByteString.copyFrom(input).substring(1));
        objects.put(key, ByteString.copyFrom(object).toByteArray());

        FuzzNode cluster = new FuzzNode(2, objects);
        Node node = cluster.startNode();
        CompletableFuture<?> responses = Futures.collectResults(
                SampleStore.INSTANCE.reads.keySet().stream().map(node::handle).toList());
        cluster.environment.runUntil(responses::isDone, Duration.ofMinutes(1));
        assertThat(responses).isCompleted();
    }

    private static Footer decodeFooter(String key) {
        return ObjectFormat.detectFormat(key, getObject(key)).decodeFooter(key, getObject(key));
    }

    private static StoredObject getObject(String key) {
        byte[] bytes = SampleStore.INSTANCE.objects.get(key);
        return new StoredObject(ByteBuffer.wrap(bytes), "", bytes.length);
    }
}
