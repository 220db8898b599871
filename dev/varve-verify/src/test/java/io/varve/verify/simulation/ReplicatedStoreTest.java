package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.NodeRecord;
import io.varve.protocol.v1.PeerResponse;
import io.varve.protocol.v1.Response;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/**
 * R17: a node runs on a replica that keeps receiving the node record of the original. A stub stands for that node of an
 * earlier release, which would admit every sender that introduces itself in a probe.
 */
class ReplicatedStoreTest {
    private static final NodeDescriptor ORIGINAL = NodeDescriptor.newBuilder()
            .setId("0123456789abcdef")
            .setAddress("a:7400")
            .build();
    private static final String RECORD_KEY = "nodes/" + ORIGINAL.getId();
    private static final int TRAILER_VERSION_OFFSET = 18;

    private final MultiStoreFixture fixture = new MultiStoreFixture();
    private final ObjectStore replica = fixture.getStore("replica").getObjects();

    @Test
    void nodeOnReplicaDoesNotJoinOriginalWithFormatVersion1() {
        verifyNoIntroduction(1);
    }

    @Test
    void nodeOnReplicaDoesNotJoinOriginalWithFormatVersion2() {
        verifyNoIntroduction(2);
    }

    private void verifyNoIntroduction(int formatVersion) {
        Set<String> introducedAddresses = new HashSet<>();
        fixture.testbed.network().addListener(fixture.testbed.startProcess("a"), request -> {
            if (request.getPeer().getProbe().hasSender()) {
                introducedAddresses.add(
                        request.getPeer().getProbe().getSender().getNode().getAddress());
            }
            return CompletableFuture.completedFuture(Response.newBuilder()
                    .setPeer(PeerResponse.newBuilder().setAccepted(true))
                    .build());
        });
        fixture.stopNode(fixture.startNode("b", "replica"));
        replica.putIfAbsent(RECORD_KEY, encodeRecord(formatVersion, 1)).join();

        fixture.startNode("b", "replica");
        for (int sequence = 2; sequence < 40; sequence++) {
            replica.delete(List.of(RECORD_KEY)).join();
            replica.putIfAbsent(RECORD_KEY, encodeRecord(formatVersion, sequence))
                    .join();
            fixture.runSeconds(1);
        }

        assertThat(introducedAddresses).isEmpty();
    }

    private ByteBuffer encodeRecord(int formatVersion, long sequence) {
        NodeRecord record = NodeRecord.newBuilder()
                .setNode(ORIGINAL)
                .setSequence(sequence)
                .setHeartbeatIntervalMs(2000)
                .build();
        ByteBuffer object = ObjectFormat.detectFormat(
                        ClusterIdentity.KEY,
                        replica.get(ClusterIdentity.KEY, ByteRange.all()).join().orElseThrow())
                .encodeObject(RECORD_KEY, ObjectType.NODE, List.of(), record.toByteString());
        int trailerOffset = object.limit() - ObjectFormat.TRAILER_BYTES;
        object.putShort(trailerOffset + TRAILER_VERSION_OFFSET, (short) formatVersion);
        CRC32C checksum = new CRC32C();
        checksum.update(RECORD_KEY.getBytes(StandardCharsets.UTF_8));
        checksum.update(object.slice(0, trailerOffset));
        checksum.update(object.slice(trailerOffset + Integer.BYTES, ObjectFormat.TRAILER_BYTES - Integer.BYTES));
        return object.putInt(trailerOffset, (int) checksum.getValue());
    }
}
