package io.varve.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.protocol.BlockCodec;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.BlockPage;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.HistoryPage;
import io.varve.protocol.v1.ListBlocks;
import io.varve.protocol.v1.ListHistory;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ShardDescriptor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Paging, scans and callbacks, on real threads with an in-process handler. */
@Timeout(60)
class BlockingApiTest {
    private static final int ENTRY_COUNT = 2500;

    private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
    private final VarveClient client = VarveClient.connect(request -> {
        requests.add(request);
        return CompletableFuture.supplyAsync(() -> answerRequest(request).build());
    });
    private final Database database = client.getDatabase("acme");

    @AfterEach
    void closeClient() {
        client.close();
    }

    @Test
    void fetchesPagesOnlyAsConsumed() {
        Listing<BlockInfo> blocks = database.getSnapshot().listBlocks("events");
        assertThat(requests).noneMatch(Request::hasListBlocks);

        assertThat(blocks.stream().findFirst().orElseThrow().getId()).isEqualTo(1);
        assertThat(requests).filteredOn(Request::hasListBlocks).hasSize(1);
        assertThat(blocks.limit(1200).toList()).hasSize(1200);
        assertThat(blocks.toListAsync().join())
                .extracting(BlockInfo::getId)
                .isEqualTo(LongStream.rangeClosed(1, ENTRY_COUNT).boxed().toList());
    }

    @Test
    void pagesHistoryInBothDirections() {
        List<Long> versions =
                new ArrayList<>(LongStream.rangeClosed(5, ENTRY_COUNT).boxed().toList());
        assertThat(database.listHistoryFrom(5).stream()
                        .map(VersionInfo::version)
                        .toList())
                .isEqualTo(versions);

        Collections.reverse(versions);
        assertThat(database.listHistory(5, ENTRY_COUNT).stream()
                        .map(VersionInfo::version)
                        .toList())
                .isEqualTo(versions);
    }

    @Test
    void mergesDatabasesOfAllShards() {
        assertThat(client.listDatabases()).extracting(DatabaseInfo::name).containsExactly("a0", "a1", "b0", "b1");
        assertThat(client.listDatabasesAsync().join()).isEqualTo(client.listDatabases());
    }

    @Test
    void scansInOrderWithBoundedReadAhead() {
        long expectedId = 0;
        for (Block block : database.getSnapshot().scanBlocks("events")) {
            assertThat(block.getContent()).isEqualTo(getContent(++expectedId));
            if (expectedId == 1) {
                assertThat(requests.stream().filter(Request::hasReadBlock).distinct())
                        .hasSize(256);
            }
        }
        assertThat(expectedId).isEqualTo(ENTRY_COUNT);
    }

    @Test
    void rejectsBlockThatDoesNotMatchItsHash() {
        Snapshot snapshot = database.getSnapshot();

        assertThatThrownBy(() -> snapshot.readBlock("corrupt", 1))
                .isInstanceOfSatisfying(
                        RejectedException.class, e -> assertThat(e.getCode()).isEqualTo(FailureCode.CORRUPT_DATA));
    }

    @Test
    void allowsCallbacksToBlockOnClient() {
        List<CompletableFuture<Long>> results = IntStream.range(0, 200)
                .mapToObj(index -> database.newCommit()
                        .commitAsync()
                        .thenApply(first -> database.newCommit().commit().version()
                                + database.newCommit().commitAsync().join().version()))
                .toList();

        assertThat(Futures.collectResults(results).join()).hasSize(200).containsOnly(2L);
    }

    @Test
    void refusesSecondCommitOfOneBuilder() {
        CommitBuilder commit = database.newCommit();
        commit.commit();

        assertThatThrownBy(commit::commit).isInstanceOf(IllegalStateException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "host", ":7400", "host:port", "host:7400,", "host:70000"})
    void rejectsMalformedEndpoints(String endpoints) {
        assertThatThrownBy(() -> VarveClient.builder().endpoints(endpoints))
                .isInstanceOf(IllegalArgumentException.class);
    }

    private static Response.Builder answerRequest(Request request) {
        Response.Builder response = Response.newBuilder();
        switch (request.getOperationCase()) {
            case GET_CLUSTER_STATUS ->
                response.getClusterBuilder().addAllShards(Collections.nCopies(2, ShardDescriptor.getDefaultInstance()));
            case GET_SNAPSHOT -> response.getSnapshotBuilder().setVersion(1);
            case LIST_BLOCKS -> {
                ListBlocks query = request.getListBlocks();
                long lastId = Math.min(ENTRY_COUNT, query.getAfterBlockId() + query.getLimit());
                BlockPage.Builder page = response.getBlockPageBuilder().setHasMore(lastId < ENTRY_COUNT);
                LongStream.rangeClosed(query.getAfterBlockId() + 1, lastId)
                        .forEach(id -> page.addBlocksBuilder().setId(id));
            }
            case LIST_HISTORY -> {
                ListHistory query = request.getListHistory();
                long maxVersion = query.hasMaxVersion() ? query.getMaxVersion() : ENTRY_COUNT;
                long count = maxVersion - query.getMinVersion() + 1;
                HistoryPage.Builder page = response.getHistoryPageBuilder().setHasMore(count > query.getLimit());
                LongStream.range(0, Math.min(count, query.getLimit()))
                        .forEach(index -> page.addManifestsBuilder()
                                .setVersion(
                                        query.getOldestFirst() ? query.getMinVersion() + index : maxVersion - index));
            }
            case LIST_DATABASES -> {
                boolean isFirstPage =
                        request.getListDatabases().getAfterDatabase().isEmpty();
                response.getDatabasePageBuilder()
                        .setHasMore(isFirstPage)
                        .addDatabasesBuilder()
                        .setName((isFirstPage ? "a" : "b")
                                + request.getListDatabases().getShard());
            }
            case READ_BLOCK -> {
                NewBlock.Builder block = BlockCodec.compressBlock(
                        getContent(request.getReadBlock().getBlockId()));
                boolean isCorrupt = request.getReadBlock().getTable().equals("corrupt");
                response.getBlockContentBuilder()
                        .setData(block.getData())
                        .getBlockBuilder()
                        .setUncompressedSize(block.getUncompressedSize())
                        .setContentHash(isCorrupt ? BlockCodec.hashContent(new byte[1]) : block.getContentHash());
            }
            default -> response.getReceiptBuilder().setVersion(1);
        }
        return response;
    }

    private static byte[] getContent(long blockId) {
        return ("block " + blockId).getBytes(StandardCharsets.UTF_8);
    }
}
