package io.varve.engine.shard;

import static io.varve.engine.shard.ShardFixture.DATABASE;
import static io.varve.engine.shard.ShardFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.varve.engine.backup.DatabaseRestore;
import io.varve.engine.catalog.DatabaseFamily;
import io.varve.engine.format.BackupPage;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.state.Keys;
import io.varve.engine.store.ObjectFormat;
import io.varve.protocol.BlockHeader;
import io.varve.protocol.Limits;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.ErasureStatus;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.ListBlocks;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RestorePage;
import io.varve.protocol.v1.TableChange;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletionVectorTest extends BackupTestBase {
    private static final int ROW_COUNT = 6;
    private static final Duration ERASURE_DURATION = Duration.ofSeconds(40);

    private ShardFixture.TestNode node = leader;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void retainedVersionsKeepTheirMarksAndErasureWaitsExactlyForExpiredRows(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        // The marked rows by version and block id.
        NavigableMap<Long, Map<Long, Set<Integer>>> model = new TreeMap<>();
        model.put(commitRequest(newAppend(2, ROW_COUNT)), Map.of(1L, Set.of(), 2L, Set.of()));
        Map<String, Long> tags = new TreeMap<>();
        long horizon = 0;
        for (int step = 0; step < 120; step++) {
            long version = Iterables.get(model.keySet(), random.nextInt(model.size()));
            Map<Long, Set<Integer>> blocks = new TreeMap<>(model.lastEntry().getValue());
            long blockId = Iterables.get(blocks.keySet(), random.nextInt(blocks.size()));
            Request.Builder request = fixture.newRequest();
            int action = random.nextInt(16);
            if (action == 0) {
                request.getRestoreBuilder().setVersion(version);
                model.put(commitRequest(request), model.get(version));
            } else if (action == 1 && tags.isEmpty()) {
                request.getCreateTagBuilder().setName("tag").setVersion(version);
                tags.put("tag", commitRequest(request));
            } else if (action <= 3) {
                if (action == 1) {
                    request.getDeleteTagBuilder().setName("tag");
                    tags.clear();
                } else {
                    horizon = Math.max(horizon, action == 2 ? version : model.lastKey());
                    request.getExpireVersionsBuilder().setBeforeVersion(horizon);
                }
                commitRequest(request);
                model.headMap(horizon).keySet().retainAll(tags.values());
                fixture.environment.runFor(ERASURE_DURATION);
                boolean isBlocked = holdsExpiredRow(model);
                assertThat(getErasure().hasPendingPosition())
                        .as("step %s", step)
                        .isEqualTo(isBlocked);
                assertThat(getErasure().getBlockingTablesList()).isEqualTo(isBlocked ? List.of(TABLE) : List.of());
            } else if (action == 4) {
                node = fixture.startLeader();
            } else if (action <= 9) {
                Response response = node.execute(newReplacement(blockId, findBlock(blockId)));
                blocks.remove(blockId);
                blocks.put(response.getReceipt().getFirstBlockId(), Set.of());
                model.put(response.getReceipt().getVersion(), blocks);
            } else {
                int row = random.nextInt(ROW_COUNT);
                Set<Integer> rows = new TreeSet<>(blocks.get(blockId));
                if (rows.add(row)) {
                    blocks.put(blockId, rows);
                    model.put(commitRequest(newMarks(blockId, row)), blocks);
                } else {
                    assertFailure(newMarks(blockId, row), FailureCode.VERSION_CONFLICT);
                }
            }
            model.forEach((retained, expected) ->
                    assertThat(listMarks(DATABASE, retained)).isEqualTo(expected));
        }
        assertThat(checkStore().findings()).noneMatch(finding -> finding.kind() == FsckReport.Kind.INVALID);
    }

    private static boolean holdsExpiredRow(Map<Long, Map<Long, Set<Integer>>> model) {
        Map<Long, Set<Integer>> alwaysMarked = new HashMap<>();
        model.values()
                .forEach(blocks -> blocks.forEach((blockId, rows) -> alwaysMarked
                        .computeIfAbsent(blockId, key -> new HashSet<>(rows))
                        .retainAll(rows)));
        return alwaysMarked.values().stream().anyMatch(rows -> !rows.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void removalNeedsTheVectorOfTheLatestVersion(int blockCount) {
        long unmarkedVersion = commitRequest(newAppend(blockCount, ROW_COUNT));
        long markVersion = commitRequest(newMarks(blockCount, 1));

        assertFailure(newRemoval(blockCount, 0), FailureCode.VERSION_CONFLICT);
        Request.Builder restore = fixture.newRequest();
        restore.getRestoreBuilder().setVersion(unmarkedVersion);
        commitRequest(restore);
        // A copy without row 1 would lose it.
        assertFailure(newRemoval(blockCount, markVersion), FailureCode.VERSION_CONFLICT);

        long version = commitRequest(newRemoval(blockCount, commitRequest(newMarks(blockCount, 2))));
        assertThat(listMarks(DATABASE, version)).isEmpty();
        assertThat(listMarks(DATABASE, markVersion)).containsEntry((long) blockCount, Set.of(1));
        assertFailure(newMarks(blockCount, 3), FailureCode.BLOCK_NOT_FOUND);
    }

    @Test
    void refusesRowsThatTheBlockLacks() {
        commitRequest(newAppend(1, ROW_COUNT));
        commitRequest(fixture.newCommit("raw"));

        assertFailure(newMarks(1, ROW_COUNT), FailureCode.ROW_NOT_FOUND);
        assertFailure(newMarks(2, 0), FailureCode.ROW_NOT_FOUND);
        Request.Builder append = newAppend(1, ROW_COUNT);
        getChange(append).addMarksBuilder().setAddedBlockIndex(0).addRows(ROW_COUNT);
        assertFailure(append, FailureCode.ROW_NOT_FOUND);
    }

    @Test
    void stagedBlockCanStartWithMarks() {
        TestTransaction transaction = new TestTransaction(fixture, node);
        Request.Builder stage = transaction.newStage(0, "rows");
        stage.getStageBatchBuilder()
                .getBatchBuilder()
                .getChangesBuilder(0)
                .getAddedBlocksBuilder(0)
                .setMetadata(encodeHeader(ROW_COUNT));
        assertThat(node.execute(node.uploadBlocks(stage)).hasFailure()).isFalse();

        Request.Builder invalid = transaction.newCommit(1, "rows");
        getChange(invalid).addMarksBuilder().setAddedBlockIndex(0).addRows(ROW_COUNT);
        assertFailure(invalid, FailureCode.ROW_NOT_FOUND);
        transaction.handle.setSequence(1);
        Request.Builder commit = transaction.newCommit(1, "rows");
        getChange(commit).addMarksBuilder().setAddedBlockIndex(0).addRows(4);

        assertThat(listMarks(DATABASE, commitRequest(commit)).values()).containsExactly(Set.of(4));
    }

    @Test
    void vectorAboveTheLimitIsAConflict() {
        commitRequest(newAppend(1, 10_000));
        commitRequest(
                newMarks(1, IntStream.range(0, Limits.MAX_MARKED_ROWS_PER_BLOCK).toArray()));

        assertFailure(newMarks(1, 9999), FailureCode.VERSION_CONFLICT);
    }

    @Test
    void largeVectorIsStoredAsSmallChangesAndSurvivesExpiries() {
        commitRequest(newAppend(1, 10_000));
        Set<Integer> expected = new TreeSet<>();
        long version = 0;
        for (int index = 0; index < 400; index++) {
            int row = index * 7919 % 10_000;
            expected.add(row);
            version = commitRequest(newMarks(1, row));
            assertThat(listMarks(DATABASE, version)).isEqualTo(Map.of(1L, expected));
        }
        fixture.environment.runFor(ERASURE_DURATION);
        // Whole vectors would take 80,000 bytes for their rows alone.
        assertThat(listStoredVectorSizes().stream().mapToInt(Integer::intValue).sum())
                .isLessThan(20_000);

        expireEarlierVersions();
        fixture.environment.runFor(ERASURE_DURATION);

        assertThat(listMarks(DATABASE, version)).isEqualTo(Map.of(1L, expected));
        assertThat(listStoredVectorSizes()).hasSize(2);
    }

    @Test
    void listingStaysWithinItsPageSize() {
        int blockCount = 100;
        commitRequest(newAppend(blockCount, 1 << 30));
        int[] rows = IntStream.range(0, Limits.MAX_MARKED_ROWS_PER_BLOCK)
                .map(index -> (1 << 29) + index)
                .toArray();
        long version = 0;
        for (int blockId = 1; blockId <= blockCount; blockId++) {
            version = commitRequest(newMarks(blockId, rows));
        }

        Response page = node.execute(fixture.newRequest().setListBlocks(newListing(version)));

        assertThat(page.getSerializedSize()).isLessThan(1100 << 10);
        assertThat(listMarks(DATABASE, version))
                .hasSize(blockCount)
                .allSatisfy((id, marks) -> assertThat(marks).hasSize(rows.length));
    }

    @Test
    void readerThatDoesNotAcceptVectorsGetsAnError() {
        long unmarkedVersion = commitRequest(newAppend(2, ROW_COUNT));
        long version = commitRequest(newMarks(1, 0));
        ListBlocks.Builder list = newListing(version).clearAcceptsDeletionVectors();
        Request.Builder read = fixture.newRequest();
        read.getReadBlockBuilder().setTable(TABLE).setVersion(version).setBlockId(1);

        assertFailure(fixture.newRequest().setListBlocks(list), FailureCode.BLOCK_HAS_MARKED_ROWS);
        assertFailure(read, FailureCode.BLOCK_HAS_MARKED_ROWS);
        assertThat(node.execute(fixture.newRequest().setListBlocks(list.setLimit(1)))
                        .hasBlockPage())
                .isTrue();
        read.getReadBlockBuilder().setVersion(unmarkedVersion);
        assertThat(node.execute(read).hasLocatedBlock()).isTrue();
        read.getReadBlockBuilder().setVersion(version).setAcceptsDeletionVectors(true);
        assertThat(node.execute(read)
                        .getLocatedBlock()
                        .getBlock()
                        .getDeletionVector()
                        .getRowsList())
                .containsExactly(0);
    }

    @Test
    void requestIdCoversTheMarks() {
        commitRequest(newAppend(1, ROW_COUNT));
        Request.Builder first = newMarks(1, 0);
        long version = commitRequest(first);

        assertThat(commitRequest(first)).isEqualTo(version);
        assertFailure(newMarks(1, 1).setRequestId(first.getRequestId()), FailureCode.REQUEST_ID_REUSED);
    }

    @Test
    void earlierErasureCompletesOnlyOnceTheRewrittenBlockIsErased() {
        commitRequest(newAppend(1, ROW_COUNT));
        commitRequest(newMarks(1, 0));
        expireEarlierVersions();
        long position = getErasure().getLogPosition();
        assertThat(getErasure().getBlockingTablesList()).containsExactly(TABLE);
        fixture.environment.runFor(ERASURE_DURATION);
        commitRequest(newReplacement(1, findBlock(1)));
        node.connection.holdRequests("delete .*/pack/.*");

        expireEarlierVersions();
        fixture.environment.runFor(ERASURE_DURATION);

        assertThat(getErasure().getBlockingTablesList()).isEmpty();
        assertThat(getErasure().hasPendingPosition()).isTrue();
        assertThat(getErasure().getPendingPosition()).isLessThanOrEqualTo(position);
        node.connection.releaseRequests();
        fixture.environment.runFor(ERASURE_DURATION);
        assertThat(getErasure().hasPendingPosition()).isFalse();
        assertThat(listStoredVectorSizes()).isEmpty();
    }

    @Test
    void marksThatACopyInheritsBlockTheErasureOnlyOnceTheirRowHasExpired() {
        commitRequest(newAppend(1, ROW_COUNT));
        long shownVersion = commitRequest(newAppend(1, ROW_COUNT));
        commitRequest(newMarks(1, 0));
        Request.Builder copy = newReplacement(1, findBlock(1));
        getChange(copy).addMarksBuilder().setAddedBlockIndex(0).addRows(0);
        commitRequest(copy);
        Request.Builder expiry = fixture.newRequest();
        expiry.getExpireVersionsBuilder().setBeforeVersion(shownVersion);

        commitRequest(expiry);
        fixture.environment.runFor(ERASURE_DURATION);
        assertThat(getErasure().hasPendingPosition()).isFalse();

        expireEarlierVersions();
        fixture.environment.runFor(ERASURE_DURATION);
        assertThat(getErasure().hasPendingPosition()).isTrue();
    }

    @Test
    void dropEndsABlockedErasure() {
        commitRequest(newAppend(1, ROW_COUNT));
        commitRequest(newMarks(1, 0));
        expireEarlierVersions();
        fixture.environment.runFor(ERASURE_DURATION);

        dropDatabase(DATABASE);

        assertThat(getErasure().hasPendingPosition()).isFalse();
        assertThat(listStoredVectorSizes()).isEmpty();
    }

    @Test
    void restoredBackupHasTheMarksAndTheirBlockedErasure() {
        commitRequest(newAppend(2, ROW_COUNT));
        long firstVersion = commitRequest(newMarks(1, 0));
        expireEarlierVersions();
        long lastVersion = commitRequest(newMarks(1, 3));
        createBackup(DATABASE);

        restoreDatabase("copy", Integer.MAX_VALUE);
        fixture.environment.runFor(ERASURE_DURATION);

        assertThat(listMarks("copy", firstVersion)).isEqualTo(Map.of(1L, Set.of(0), 2L, Set.of()));
        assertThat(listMarks("copy", lastVersion)).isEqualTo(Map.of(1L, Set.of(0, 3), 2L, Set.of()));
        Request.Builder erasure = fixture.newRequest().setDatabase("copy");
        erasure.getGetErasureBuilder();
        assertThat(node.execute(erasure).getErasure().getBlockingTablesList()).containsExactly(TABLE);
    }

    @Test
    void fsckFindsAVectorWithUnorderedRows() {
        commitRequest(newAppend(1, ROW_COUNT));
        commitRequest(newMarks(1, 1));
        assertThat(checkStore().findings()).isEmpty();
        // Only a node's validation of the request refuses these rows.
        Request.Builder append = newAppend(1, ROW_COUNT);
        getChange(append).addMarksBuilder().setAddedBlockIndex(0).addRows(2).addRows(2);
        commitRequest(append);

        assertThat(checkStore().findings())
                .singleElement()
                .satisfies(finding -> assertThat(finding.detail()).contains("deletion vector of block 2"));
    }

    @Test
    void fsckFindsAVectorWithoutItsBase() {
        commitRequest(newAppend(1, ROW_COUNT));
        commitRequest(newMarks(1, 0));
        commitRequest(newMarks(1, 1));
        createBackup(DATABASE);
        DatabaseRestore.PageSender sender = newPageSender(Integer.MAX_VALUE);

        restoreDatabase(new DatabaseRestore.Destination(
                "other", "copy", (database, page) -> sender.sendPage(database, omitOldestVector(page))));

        assertThat(checkStore().findings())
                .filteredOn(finding -> finding.kind() == FsckReport.Kind.INVALID)
                .singleElement()
                .satisfies(finding -> assertThat(finding.detail()).contains("lacks its base of version 2"));
    }

    private static RestorePage omitOldestVector(RestorePage page) {
        BackupPage.Builder content =
                ObjectFormat.parseMessage("page", page.getEntries(), BackupPage.parser()).toBuilder();
        if (content.getEntriesCount() > 0
                && List.of(DatabaseFamily.values()).get(content.getEntries(0).getFamilyIndex())
                        == DatabaseFamily.DELETION_VECTORS) {
            content.removeEntries(content.getEntriesCount() - 1);
        }
        ByteString entries = content.build().toByteString();
        return page.toBuilder()
                .setEntries(entries)
                .setEntriesChecksum(ObjectFormat.computeChecksum(entries))
                .build();
    }

    @Test
    void validatorRefusesMalformedMarks() {
        List<Consumer<TableChange.Builder>> defects = List.of(
                change -> change.getMarksBuilder(0).addRows(1),
                change -> change.getMarksBuilder(0).addRows(-1),
                change -> change.getMarksBuilder(0).clearRows(),
                change -> change.getMarksBuilder(0).clearBlock(),
                change -> change.getMarksBuilder(0).setAddedBlockIndex(0),
                change -> change.addMarks(change.getMarks(0)),
                change -> change.addRemovedBlockIds(1),
                change -> change.addRemovedVectorVersions(1),
                change -> change.addDeletedRows(change.getMarks(0)),
                change -> change.setTruncate(true),
                change -> change.setRowsUnchanged(true));
        RequestValidator.validateRequest(newMarks(1, 1).build());
        for (Consumer<TableChange.Builder> defect : defects) {
            Request.Builder request = newMarks(1, 1);
            defect.accept(getChange(request));
            assertThatIllegalArgumentException().isThrownBy(() -> RequestValidator.validateRequest(request.build()));
        }
    }

    private Request.Builder newAppend(int blockCount, int rowCount) {
        Request.Builder request = fixture.newCommit(IntStream.range(0, blockCount)
                .mapToObj(index -> "rows-" + index)
                .toArray(String[]::new));
        getChange(request).getAddedBlocksBuilderList().forEach(block -> block.setMetadata(encodeHeader(rowCount)));
        return request;
    }

    static ByteString encodeHeader(int rowCount) {
        return ByteString.copyFrom(ByteBuffer.allocate(BlockHeader.BYTES)
                .putInt(BlockHeader.MARKER)
                .putInt(rowCount)
                .array());
    }

    private Request.Builder newMarks(long blockId, int... rows) {
        Request.Builder request = fixture.newCommit();
        IntStream.of(rows).forEach(getChange(request).addMarksBuilder().setBlockId(blockId)::addRows);
        return request;
    }

    private Request.Builder newReplacement(long blockId, BlockDescriptor block) {
        Request.Builder request = newAppend(1, ROW_COUNT);
        getChange(request)
                .addRemovedBlockIds(blockId)
                .addRemovedVectorVersions(block.getDeletionVector().getVersion());
        return request;
    }

    /** Removes the blocks up to {@code lastBlockId}, and expects a vector only in that one. */
    private Request.Builder newRemoval(int lastBlockId, long vectorVersion) {
        Request.Builder request = fixture.newCommit();
        for (int blockId = 1; blockId <= lastBlockId; blockId++) {
            getChange(request)
                    .addRemovedBlockIds(blockId)
                    .addRemovedVectorVersions(blockId == lastBlockId ? vectorVersion : 0);
        }
        return request;
    }

    private static TableChange.Builder getChange(Request.Builder request) {
        return request.getCommitBuilder().getChangesBuilder(0);
    }

    private static ListBlocks.Builder newListing(long version) {
        return ListBlocks.newBuilder().setTable(TABLE).setVersion(version).setAcceptsDeletionVectors(true);
    }

    private long commitRequest(Request.Builder request) {
        Response response = node.execute(request);
        assertThat(response.hasReceipt()).as("%s", response.getFailure()).isTrue();
        return response.getReceipt().getVersion();
    }

    private void assertFailure(Request.Builder request, FailureCode expected) {
        assertThat(node.execute(request).getFailure().getCode()).isEqualTo(expected);
    }

    private void expireEarlierVersions() {
        Request.Builder request = fixture.newRequest();
        request.getExpireVersionsBuilder().setKeptVersionCount(1);
        commitRequest(request);
    }

    private ErasureStatus getErasure() {
        Request.Builder request = fixture.newRequest();
        request.getGetErasureBuilder();
        Response response = node.execute(request);
        assertThat(response.hasErasure()).as("%s", response.getFailure()).isTrue();
        return response.getErasure();
    }

    private FsckReport checkStore() {
        return fixture.environment.await(Fsck.checkStore(fixture.connectStore(), fixture.environment));
    }

    private List<Integer> listStoredVectorSizes() {
        return fixture.environment.await(fixture.openIndex(fixture.readRoot()).read(view -> {
            Cursor cursor = view.scan(Family.DELETION_VECTORS, Keys.encode(""), Keys.getNamesEnd());
            List<Integer> sizes = new ArrayList<>();
            while (cursor.next()) {
                sizes.add(cursor.getValue().size());
            }
            return sizes;
        }));
    }

    private BlockDescriptor findBlock(long blockId) {
        return Iterables.find(listBlocks(DATABASE, node.readLatestVersion()), block -> block.getId() == blockId);
    }

    private Map<Long, Set<Integer>> listMarks(String database, long version) {
        Map<Long, Set<Integer>> marks = new TreeMap<>();
        listBlocks(database, version)
                .forEach(block -> marks.put(
                        block.getId(), Set.copyOf(block.getDeletionVector().getRowsList())));
        return marks;
    }

    private List<BlockDescriptor> listBlocks(String database, long version) {
        List<BlockDescriptor> blocks = new ArrayList<>();
        ListBlocks.Builder list = newListing(version);
        Response page;
        do {
            page = node.execute(fixture.newRequest().setDatabase(database).setListBlocks(list));
            assertThat(page.hasBlockPage()).as("%s", page.getFailure()).isTrue();
            blocks.addAll(page.getBlockPage().getBlocksList());
            page.getBlockPage().getBlocksList().forEach(block -> list.setAfterBlockId(block.getId()));
        } while (page.getBlockPage().getHasMore());
        return blocks;
    }
}
