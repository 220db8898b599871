package io.varve.engine.catalog;

import com.google.common.base.Joiner;
import com.google.protobuf.ByteString;
import io.varve.engine.block.Relocations;
import io.varve.engine.format.BlockRecord;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.TableDefinition;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.CatalogRecords;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.state.Query;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.BlockPage;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.ListBlocks;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TableChange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the blocks of a table at a version: those added by it and not removed by it. */
public final class Blocks {
    static final StateFamily<LocatedBlock> LIVE_BLOCKS =
            new StateFamily<>(Family.BLOCKS, BlockRecord.parser(), CatalogRecords::toRecord, CatalogRecords::toMessage);

    private Blocks() {}

    public static Response listBlocks(Query query, Request request) {
        ListBlocks list = request.getListBlocks();
        IndexView view = query.getView();
        byte[] tableKey = Tables.encodeTableKey(request.getDatabase(), list.getTable());
        long requestedId = decodeBlockId(query.selectStartKey(Keys.append(
                tableKey, Math.max(list.getAfterBlockId(), Math.max(0, list.getAfterBlockId() + 1)))));
        OpenTable table = openTable(
                query,
                request.getDatabase(),
                list.getTable(),
                list.getVersion(),
                lineage -> new BranchBlockCursor(view, tableKey, requestedId, lineage).getNextKey());
        TableDefinition definition = table.definition();
        BranchBlockCursor cursor = new BranchBlockCursor(
                view, tableKey, Math.max(requestedId, definition.getFirstBlockId()), table.lineage());
        BlockPage.Builder page = BlockPage.newBuilder()
                .setTable(Tables.describeTable(view, list.getTable(), tableKey, definition, table.lineage()));
        DatabaseEntry database = Databases.getDatabase(view, request.getDatabase());
        long resetVersion =
                Math.max(database.getFirstVersion(), Lineage.findLastRestoreVersion(view, tableKey, database));
        if (resetVersion <= list.getVersion()) {
            page.setTableGeneration(ByteString.copyFromUtf8(Joiner.on(':')
                    .join(
                            resetVersion,
                            definition.getFirstBlockId(),
                            definition.getCreatedVersion(),
                            definition.getTruncatedVersion())));
        }
        PageBudget budget = new PageBudget(list.getLimit());
        List<BlockDescriptor> blocks = new ArrayList<>();
        for (LocatedBlock block = cursor.nextBlock(budget);
                block != null && budget.tryAdd(block.getBlock());
                block = cursor.nextBlock(budget)) {
            blocks.add(block.getBlock());
        }
        page.addAllBlocks(
                DeletionVectors.prefetchRange(view, tableKey, table.lineage(), blocks)
                        ? addVectors(view, list, tableKey, table.lineage(), blocks)
                        : blocks);
        boolean hasMore = budget.finishPage(query, cursor.getNextKey()) || page.getBlocksCount() < blocks.size();
        return Response.newBuilder().setBlockPage(page.setHasMore(hasMore)).build();
    }

    /** Returns as many of {@code blocks} as fit in a page with their deletion vectors. */
    private static List<BlockDescriptor> addVectors(
            IndexView view, ListBlocks list, byte[] tableKey, Lineage lineage, List<BlockDescriptor> blocks) {
        // A client of an earlier release reads a table's metadata with such a request, and can still append to the
        // table.
        boolean isMetadataRead = list.getLimit() == 1 && list.getAfterBlockId() == 0;
        PageBudget budget = new PageBudget(0);
        List<BlockDescriptor> result = new ArrayList<>();
        for (BlockDescriptor stored : blocks) {
            BlockDescriptor block = DeletionVectors.addVector(view, tableKey, lineage, stored);
            if (!budget.tryAdd(block)) {
                break;
            }
            if (!list.getAcceptsDeletionVectors() && !isMetadataRead) {
                DeletionVectors.checkUnmarked(list.getTable(), list.getVersion(), block);
            }
            result.add(block);
        }
        return result;
    }

    public static Response locateBlock(Query query, Request request) {
        ReadBlock read = request.getReadBlock();
        IndexView view = query.getView();
        byte[] tableKey = Tables.encodeTableKey(request.getDatabase(), read.getTable());
        byte[] key = Keys.append(tableKey, read.getBlockId());
        OpenTable table = openTable(
                query,
                request.getDatabase(),
                read.getTable(),
                read.getVersion(),
                lineage -> prefetchBlocks(view, tableKey, lineage, List.of(read.getBlockId())));
        LocatedBlock block =
                getLiveBlock(view, read.getTable(), key, table.definition().getFirstBlockId(), table.lineage());
        BlockDescriptor descriptor = DeletionVectors.addVector(view, tableKey, table.lineage(), block.getBlock());
        if (!read.getAcceptsDeletionVectors()) {
            DeletionVectors.checkUnmarked(read.getTable(), read.getVersion(), descriptor);
        }
        return Response.newBuilder()
                .setLocatedBlock(
                        Relocations.relocateBlock(view, block).toBuilder().setBlock(descriptor))
                .build();
    }

    /** Returns a block of the version of {@code lineage}, in which its table starts at {@code firstBlockId}. */
    static LocatedBlock getLiveBlock(IndexView view, String table, byte[] key, long firstBlockId, Lineage lineage) {
        LocatedBlock block = findBlock(view, key, lineage);
        long blockId = decodeBlockId(key);
        if (block == null || blockId < firstBlockId) {
            throw newNotFoundException(table, blockId, lineage.getVersion());
        }
        return block;
    }

    /** Returns the block if {@code lineage} has added or inherited it, and has not removed it. A truncation can still hide it. */
    static @Nullable LocatedBlock findBlock(IndexView view, byte[] key, Lineage lineage) {
        Inheritance inheritance = Inheritance.findOwner(lineage, decodeBlockId(key));
        if (inheritance != null) {
            return InheritedBlocks.findBlock(view, key, lineage, inheritance);
        }
        LocatedBlock block = findBlock(view, key);
        return block != null && lineage.containsBlock(block) ? block : null;
    }

    /** Returns a block that the database of {@code key} owns, whichever versions have it. */
    static @Nullable LocatedBlock findBlock(IndexView view, byte[] key) {
        LocatedBlock block = LIVE_BLOCKS.get(view, key);
        ByteString removed = block == null ? view.get(Family.REMOVED_BLOCKS, key) : null;
        return removed == null ? block : decodeRemovedBlock(removed);
    }

    /** Records the removal at {@code index} of {@code change} with the version after {@code lineage}. Returns that block. */
    static LocatedBlock removeBlock(
            Decision decision, TableChange change, int index, byte[] tableKey, long firstBlockId, Lineage lineage) {
        byte[] key = Keys.append(tableKey, change.getRemovedBlockIds(index));
        LocatedBlock block = getLiveBlock(decision.getView(), change.getTable(), key, firstBlockId, lineage);
        RowMarker.checkRemoval(decision.getView(), key, lineage, change, index);
        if (Inheritance.findOwner(lineage, decodeBlockId(key)) != null) {
            InheritedBlocks.putRemoval(decision.getBatch(), key, lineage.getVersion() + 1);
            return block;
        }
        decision.getBatch().delete(Family.BLOCKS, key);
        decision.getBatch()
                .put(
                        Family.REMOVED_BLOCKS,
                        key,
                        encodeRemovedBlock(LIVE_BLOCKS.encodeValue(block), lineage.getVersion() + 1));
        return block;
    }

    /**
     * Reverses {@link #removeBlock}, given the value that it wrote. {@link IndexView#scanAbove} may still return that value,
     * but only for a version that contains the block's earlier removal, and so excludes the block.
     */
    static void undoLastRemoval(WriteBatch batch, byte[] key, ByteString removedValue) {
        LocatedBlock block = LIVE_BLOCKS.parseValue(removedValue.substring(Long.BYTES));
        int earlierCount = block.getRemovedVersionsCount();
        if (earlierCount == 0) {
            batch.delete(Family.REMOVED_BLOCKS, key);
            LIVE_BLOCKS.put(batch, key, block);
            return;
        }
        LocatedBlock earlier = block.toBuilder()
                .clearRemovedVersions()
                .addAllRemovedVersions(block.getRemovedVersionsList().subList(0, earlierCount - 1))
                .build();
        batch.put(
                Family.REMOVED_BLOCKS,
                key,
                encodeRemovedBlock(LIVE_BLOCKS.encodeValue(earlier), block.getRemovedVersions(earlierCount - 1)));
    }

    /** Loads the index pages of {@code blockIds} and of their deletion vectors together. */
    static void prefetchBlocks(IndexView view, byte[] tableKey, Lineage lineage, List<Long> blockIds) {
        List<Runnable> reads = new ArrayList<>();
        for (long blockId : blockIds) {
            byte[] key = Keys.append(tableKey, blockId);
            reads.add(() -> findBlock(view, key, lineage));
            reads.add(() -> DeletionVectors.prefetchVector(view, key, lineage));
        }
        view.prefetch(reads);
    }

    private static byte[] encodeRemovedBlock(ByteString liveValue, long removedVersion) {
        ByteBuffer value = ByteBuffer.allocate(Long.BYTES + liveValue.size()).putLong(removedVersion);
        liveValue.copyTo(value);
        return value.array();
    }

    /** Decodes a value of {@link Family#BLOCKS} or {@link Family#REMOVED_BLOCKS}. */
    public static LocatedBlock decodeBlock(Family family, ByteString value) {
        return family == Family.BLOCKS ? LIVE_BLOCKS.parseValue(value) : decodeRemovedBlock(value);
    }

    /** Returns a value of {@link Family#BLOCKS} or {@link Family#REMOVED_BLOCKS} with another location. */
    static ByteString replaceLocation(Family family, ByteString value, BlockLocation location) {
        int offset = family == Family.BLOCKS ? 0 : Long.BYTES;
        return value.substring(0, offset)
                .concat(LIVE_BLOCKS.encodeValue(LIVE_BLOCKS.parseValue(value.substring(offset)).toBuilder()
                        .setLocation(location)
                        .build()));
    }

    static long decodeBlockId(byte[] key) {
        return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
    }

    /** Returns the version that last removed the block of a value of {@link Family#REMOVED_BLOCKS}. */
    static long decodeLastRemoval(ByteString removedValue) {
        return removedValue.asReadOnlyByteBuffer().getLong();
    }

    private static LocatedBlock decodeRemovedBlock(ByteString value) {
        return LIVE_BLOCKS.parseValue(value.substring(Long.BYTES)).toBuilder()
                .addRemovedVersions(decodeLastRemoval(value))
                .build();
    }

    static FailureException newNotFoundException(String table, long blockId, long version) {
        return new FailureException(
                FailureCode.BLOCK_NOT_FOUND,
                "Table '" + table + "' has no block " + blockId + " at version " + version);
    }

    /** Checks the version and the table, loading their index pages together with those of {@code blockRead}. */
    private static OpenTable openTable(
            Query query, String database, String table, long version, Consumer<Lineage> blockRead) {
        IndexView view = query.getView();
        byte[] tableKey = Tables.encodeTableKey(database, table);
        Lineage lineage = Lineage.load(view, database, version).forTable(tableKey);
        view.prefetch(
                () -> Versions.getHeader(query, database, version),
                () -> Tables.findDefinition(view, tableKey, lineage),
                () -> blockRead.accept(lineage));
        TableDefinition definition = Tables.findDefinition(view, tableKey, lineage);
        if (definition == null) {
            throw new FailureException(
                    FailureCode.TABLE_NOT_FOUND,
                    "Database '" + database + "' has no table '" + table + "' at version " + version);
        }
        return new OpenTable(lineage, definition);
    }

    private record OpenTable(Lineage lineage, TableDefinition definition) {}
}
