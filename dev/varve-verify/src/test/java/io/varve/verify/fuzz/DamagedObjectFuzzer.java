package io.varve.verify.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.Requests;
import io.varve.protocol.v1.Response;
import io.varve.server.Node;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/**
 * Overwrites or truncates one stored object. Every read must give its correct answer or name that object, and damage to one
 * shard must not affect the other. The input is the object's index, an offset from its end, a mode and the bytes to write.
 */
public final class DamagedObjectFuzzer {
    private static final int HEADER_BYTES = 4;

    private DamagedObjectFuzzer() {}

    static List<byte[]> getSeeds() {
        return IntStream.range(0, 2 * SampleStore.INSTANCE.objects.size())
                .mapToObj(index -> new byte[] {(byte) (index / 2), 0, 30, (byte) (index % 2), 1})
                .toList();
    }

    /** Jazzer instruments each class when it is loaded, which must not count toward the timeout of the first input. */
    public static void fuzzerInitialize() {
        fuzzerTestOneInput(getSeeds().get(0));
    }

    public static void fuzzerTestOneInput(byte[] input) {
        if (input.length < HEADER_BYTES) {
            return;
        }
        ByteBuffer damage = ByteBuffer.wrap(input);
        NavigableMap<String, byte[]> objects = new TreeMap<>(SampleStore.INSTANCE.objects);
        String key = List.copyOf(objects.keySet()).get(Byte.toUnsignedInt(damage.get()) % objects.size());
        objects.put(key, damageObject(objects.get(key), damage));

        FuzzNode cluster = new FuzzNode(2, objects);
        Node node;
        try {
            node = cluster.startNode();
        } catch (CompletionException e) {
            assertThat(e).hasMessageContaining("'" + key + "'");
            assertThat(key).isEqualTo("cluster");
            return;
        }
        SampleStore.INSTANCE.reads.forEach((request, expected) -> {
            Response actual = cluster.environment.await(node.handle(request));
            if (actual.hasFailure()) {
                assertThat(actual.getFailure().getMessage()).contains("'" + key + "'");
                assertThat(key)
                        .matches(
                                "(log|streams|shards/%1$d)/.*|revisions/%1$d".formatted(Requests.getShard(request, 2)));
            } else {
                assertThat(clearNodeFields(actual)).isEqualTo(clearNodeFields(expected));
            }
        });
    }

    /** Another process gave the expected responses, in an earlier epoch. */
    private static Response clearNodeFields(Response response) {
        Response.Builder result = response.toBuilder().clearLeaderAddress().clearEpochPosition();
        if (result.hasResponder()) {
            result.getResponderBuilder().clearNodeId();
        }
        return result.build();
    }

    private static byte[] damageObject(byte[] object, ByteBuffer damage) {
        int offset = object.length - Short.toUnsignedInt(damage.getShort()) % (object.length + 1);
        boolean truncates = damage.get() % 2 != 0;
        int end = offset + damage.remaining();
        byte[] damaged = Arrays.copyOf(object, truncates ? end : Math.max(end, object.length));
        damage.get(damaged, offset, damage.remaining());
        return damaged;
    }
}
