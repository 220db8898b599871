package io.varve.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TableChange;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The gate admits two commits at a time, and each takes 100 ms. In virtual time. */
class LinkGateTest {
    private static final int BLOCK_BYTES = 64 << 10;

    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final LinkGate gate = new LinkGate(environment);
    private final List<String> startedDatabases = new ArrayList<>();

    @BeforeEach
    void limitGate() {
        gate.setLimit(2 * BLOCK_BYTES);
    }

    @Test
    void shedsTheExcessOfManyDatabasesWithoutStartingIt() {
        List<CompletableFuture<Response>> responses = IntStream.range(0, 100)
                .mapToObj(index -> sendCommit("tenant" + index, BLOCK_BYTES))
                .toList();
        environment.runFor(Duration.ofMillis(1150));

        assertThat(responses).allMatch(CompletableFuture::isDone);
        assertThat(startedDatabases).hasSize(20);
        assertThat(responses)
                .filteredOn(response -> Failures.hasCode(response.join(), FailureCode.OVERLOADED))
                .hasSize(80);
    }

    @Test
    void quietDatabaseAndSmallCommitPassTheBacklogOfABusyOne() {
        IntStream.range(0, 100).forEach(index -> sendCommit("busy", BLOCK_BYTES));
        environment.runFor(Duration.ofMillis(10));

        sendCommit("quiet", BLOCK_BYTES);
        sendCommit("small", 100);
        assertThat(startedDatabases).contains("small").doesNotContain("quiet");

        environment.runFor(Duration.ofMillis(200));
        assertThat(startedDatabases).contains("quiet");
    }

    @Test
    void waitingCommitsStartWhenTheSaturationEnds() {
        IntStream.range(0, 10).forEach(index -> sendCommit("tenant" + index, BLOCK_BYTES));
        environment.runFor(Duration.ofMillis(10));

        gate.setLimit(Long.MAX_VALUE);
        environment.runFor(Duration.ofMillis(10));

        assertThat(startedDatabases).hasSize(10);
    }

    private CompletableFuture<Response> sendCommit(String database, int blockBytes) {
        NewBlock.Builder block = NewBlock.newBuilder().setData(ByteString.copyFrom(new byte[blockBytes]));
        Request request = Request.newBuilder()
                .setDatabase(database)
                .setCommit(
                        Commit.newBuilder().addChanges(TableChange.newBuilder().addAddedBlocks(block)))
                .build();
        return gate.admitRequest(request, () -> {
            startedDatabases.add(database);
            CompletableFuture<Response> response = new CompletableFuture<>();
            environment.schedule(
                    Duration.ofMillis(100).toNanos(), () -> response.complete(Response.getDefaultInstance()));
            return response;
        });
    }
}
