package io.varve.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.client.VarveClient;
import io.varve.client.internal.routing.InProcessTransport;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.RequestId;
import io.varve.protocol.Transport;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.EncodeRows;
import io.varve.protocol.v1.EpochPosition;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TableChange;
import io.varve.server.Node;
import io.varve.server.NodeOptions;
import io.varve.server.NodeRuntime;
import io.varve.storage.memory.MemoryObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.NullVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node with one worker thread bounds the time and the memory that a tenant's rows take. */
@Timeout(120)
class TableWorkLimitTest {
    private static final Column LIST = new Column("list", ColumnType.ofList(ColumnType.DOUBLE));
    private static final ByteString LIST_TABLE =
            ByteString.copyFrom(TableSchema.of(LIST).toMetadata());

    private final SystemEnvironment environment = new SystemEnvironment("limit-test", 1, 1);
    private final BufferAllocator allocator = new RootAllocator();
    private Node node;
    private VarveClient client;

    private void startNode(long memoryPoolBytes) {
        Transport transport = new InProcessTransport(request -> node.handle(request));
        node = Node.open(
                        new NodeRuntime(environment, new MemoryObjectStore(), transport, "node"),
                        NodeOptions.builder()
                                .shardCount(1)
                                .pendingRequestBytes(memoryPoolBytes / 4)
                                .build())
                .join();
        node.joinCluster().join();
        client = VarveClient.connect(node);
        client.createDatabase("tenant");
        new Table(client.getDatabase("tenant"), "t").create(TableSchema.of(LIST), WriteOptions.DEFAULT);
    }

    @AfterEach
    void closeNode() {
        client.close();
        node.shutDown().join();
        environment.close();
        allocator.close();
    }

    @Test
    @Tag("slow")
    void neighborCommitsDuringALongValidationWhichEndsAtItsTimeout() {
        startNode(512 << 20);
        client.createDatabase("neighbor");
        // Checking all these numbers takes minutes.
        Request request = newListCommit("1e-300", 8_000_000).setTimeoutMs(3000).build();
        CompletableFuture<Response> validation = node.handle(request);
        for (int count = 0; count < 3; count++) {
            client.getDatabase("neighbor")
                    .newCommit()
                    .addBlock("raw", new byte[1 << 20])
                    .commit();
        }
        assertThat(validation).isNotDone();
        assertThat(validation.join().getFailure().getMessage()).contains("timeout_ms");
    }

    @Test
    void resendSharesTheValidationOfARunningAttempt() {
        // The pool has room for the buffers of one validation.
        startNode(96 << 20);
        Request.Builder request = newListCommit(" ".repeat(40) + "1", 250_000);
        List<CompletableFuture<Response>> attempts = IntStream.range(0, 8)
                .mapToObj(index ->
                        node.handle(request.setTimeoutMs(50_000 + index).build()))
                .toList();
        assertThat(Futures.collectResults(attempts).join())
                .allMatch(Response::hasReceipt)
                .filteredOn(response -> !response.getReplayed())
                .hasSize(1);
    }

    /** The position that a client has witnessed advances between its attempts if the shard has other commits. */
    @Test
    void resendWithAnotherWitnessedPositionSharesTheValidationAndKeepsThatPosition() {
        // The pool has room for the buffers of one validation.
        startNode(96 << 20);
        List<EpochPosition> positions = IntStream.range(0, 8)
                .mapToObj(index ->
                        node.handle(newListCommit("1", 1).build()).join().getEpochPosition())
                .toList();
        Request request = newListCommit(" ".repeat(40) + "1", 250_000).build();
        List<CompletableFuture<Response>> attempts = positions.stream()
                .map(position -> node.handle(
                        request.toBuilder().addWitnessedPositions(position).build()))
                .toList();
        CompletableFuture<Response> attemptWithMissingPosition = node.handle(request.toBuilder()
                .addWitnessedPositions(positions.get(0).toBuilder().setPosition(Long.MAX_VALUE))
                .build());

        assertThat(Futures.collectResults(attempts).join())
                .allMatch(Response::hasReceipt)
                .filteredOn(response -> !response.getReplayed())
                .hasSize(1);
        assertThat(attemptWithMissingPosition.join().getFailure().getCode()).isEqualTo(FailureCode.HISTORY_LOST);
    }

    @Test
    void smallTypedCommitNeedsNoWorkerThread() {
        startNode(512 << 20);
        CompletableFuture<Void> release = new CompletableFuture<>();
        environment.getBackgroundExecutor().execute(release::join);
        CompletableFuture<Response> costly =
                node.handle(newListCommit("1", 5000).build());
        assertThat(node.handle(newListCommit("1", 10).build()).join().hasReceipt())
                .isTrue();
        assertThat(costly).isNotDone();
        release.complete(null);
        assertThat(costly.join().hasReceipt()).isTrue();
    }

    @Test
    void attemptWithOtherBlocksIsValidatedSeparately() {
        startNode(512 << 20);
        Request valid = newListCommit("1", 100_000).build();
        CompletableFuture<Response> first = node.handle(valid);
        Request invalid =
                newListCommit("x", 1).setRequestId(valid.getRequestId()).build();
        assertThat(node.handle(invalid).join().getFailure().getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
        assertThat(first.join().hasReceipt()).isTrue();
    }

    @Test
    void conversionReservesTheNativeMemoryOfNulls() {
        startNode(32 << 20);
        ByteString table = ByteString.copyFrom(
                TableSchema.of(new Column("v", ColumnType.DOUBLE)).toMetadata());
        assertThat(encodeNulls(table, 1000).hasEncodedRows()).isTrue();
        assertThat(encodeNulls(table, 4_000_000).getFailure().getMessage())
                .contains("of the node's memory; the limit is 16 MiB");
    }

    @Test
    void refusesRowsWithMoreColumnsThanAnyTable() {
        startNode(512 << 20);
        List<FieldVector> columns = IntStream.range(0, 40_000)
                .<FieldVector>mapToObj(index -> new NullVector("column" + index, 1))
                .toList();
        assertThat(encodeRows(ByteString.EMPTY, columns).getFailure().getMessage())
                .contains("too many columns");
    }

    private Response encodeNulls(ByteString table, int rowCount) {
        return encodeRows(table, List.of(new NullVector("v", rowCount)));
    }

    private Response encodeRows(ByteString table, List<FieldVector> columns) {
        return node.handle(Request.newBuilder()
                        .setDatabase("tenant")
                        .setEncodeRows(EncodeRows.newBuilder()
                                .setTableMetadata(table)
                                .setRows(ByteString.copyFrom(serializeColumns(columns))))
                        .build())
                .join();
    }

    /** The block holds one list as SQL text. */
    private Request.Builder newListCommit(String element, int elementCount) {
        VarCharVector text = new VarCharVector(LIST.name(), allocator);
        text.setSafe(0, ("[" + (element + ",").repeat(elementCount - 1) + element + "]").getBytes(UTF_8));
        text.setValueCount(1);
        NewBlock.Builder block = BlockCodec.compressBlock(serializeColumns(List.of(text)))
                .setMetadata(ByteString.copyFrom(new byte[] {'V', 'T', 'B', '1', 0, 0, 0, 1}));
        return Request.newBuilder()
                .setDatabase("tenant")
                .setRequestId(RequestId.generate().toString())
                .setCommit(Commit.newBuilder()
                        .addChanges(TableChange.newBuilder()
                                .setTable("t")
                                .setExpectedMetadata(LIST_TABLE)
                                .addAddedBlocks(block)));
    }

    private static byte[] serializeColumns(List<FieldVector> columns) {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        try (VectorSchemaRoot rows = new VectorSchemaRoot(columns);
                ArrowStreamWriter writer = new ArrowStreamWriter(rows, null, content)) {
            writer.writeBatch();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return content.toByteArray();
    }
}
