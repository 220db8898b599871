package io.varve.verify.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RequestBatch;
import io.varve.protocol.v1.Response;
import io.varve.server.Node;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Sends a sequence of arbitrary requests. None may fail unexpectedly, end an epoch or damage the store. */
public final class RequestFuzzer {
    private RequestFuzzer() {}

    static List<byte[]> getSeeds() {
        SampleStore sample = SampleStore.INSTANCE;
        List<Request> mutations = sample.mutations.stream()
                .filter(request -> request.getDatabase().equals(sample.databases.get(0)))
                .toList();
        return sample.reads.keySet().stream()
                .map(read -> RequestBatch.newBuilder()
                        .addAllRequests(mutations)
                        .addRequests(read)
                        .build()
                        .toByteArray())
                .toList();
    }

    /** Jazzer instruments each class when it is loaded, which must not count toward the timeout of the first input. */
    public static void fuzzerInitialize() {
        fuzzerTestOneInput(getSeeds().get(0));
    }

    public static void fuzzerTestOneInput(byte[] input) {
        RequestBatch batch;
        try {
            batch = RequestBatch.parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            return;
        }
        FuzzNode cluster = new FuzzNode(1, Map.of());
        Node node = cluster.startNode();
        for (Request request : batch.getRequestsList()) {
            // The public service refuses these before they reach the node.
            if (!request.hasInternal() && !request.hasPeer()) {
                Response response = cluster.environment.await(node.handle(request));
                if (response.hasFailure()) {
                    assertThat(response.getFailure().getCode())
                            .as("%s for %s", response, request)
                            .isNotIn(FailureCode.INTERNAL, FailureCode.LEADERSHIP_LOST, FailureCode.CORRUPT_DATA);
                }
            }
        }
        cluster.environment.runFor(Duration.ofSeconds(3));
        FsckReport report = cluster.environment.await(Fsck.checkStore(cluster.store, cluster.environment));
        assertThat(report.isDamaged()).as("%s", report).isFalse();
    }
}
