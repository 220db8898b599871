package io.varve.engine.manifest;

import com.google.protobuf.ByteString;
import io.varve.engine.format.TableDefinition;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.state.Query;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.v1.BlockPage;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.ListBlocks;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.nio.ByteBuffer;

/** Reads the blocks of a table at a version: those added by it and not removed by it. */
public final class Blocks {
    static final StateFamily<LocatedBlock> LIVE_BLOCKS = new StateFamily<>(Family.BLOCKS, LocatedBlock.parser());

    private Blocks() {}

    public static Response listBlocks(Query query, Request request) {
        ListBlocks list = request.getListBlocks();
        IndexView view = query.getView();
        byte[] tableKey = Tables.encodeTableKey(request.getDatabase(), list.getTable());
        long requestedId = Math.max(list.getAfterBlockId(), list.getAfterBlockId() + 1);
        TableDefinition definition = openTable(
                query,
                request.getDatabase(),
                list.getTable(),
                list.getVersion(),
                () -> new BlockCursor(view, tableKey, requestedId, list.getVersion()).nextBlock());

        BlockCursor cursor =
                new BlockCursor(view, tableKey, Math.max(requestedId, definition.getFirstBlockId()), list.getVersion());
        BlockPage.Builder page = BlockPage.newBuilder().setTable(Tables.describeTable(list.getTable(), definition));
        PageBudget budget = new PageBudget(list.getLimit());
        for (LocatedBlock block = cursor.nextBlock();
                block != null && budget.tryAdd(block.getBlock());
                block = cursor.nextBlock()) {
            page.addBlocks(block.getBlock());
        }
        return Response.newBuilder()
                .setBlockPage(page.setHasMore(budget.isExceeded()))
                .build();
    }

    public static Response locateBlock(Query query, Request request) {
        ReadBlock read = request.getReadBlock();
        IndexView view = query.getView();
        byte[] key = Keys.append(Tables.encodeTableKey(request.getDatabase(), read.getTable()), read.getBlockId());
        TableDefinition definition = openTable(
                query, request.getDatabase(), read.getTable(), read.getVersion(), () -> view.get(Family.BLOCKS, key));

        LocatedBlock block = LIVE_BLOCKS.get(view, key);
        if (block == null) {
            ByteString removed = view.get(Family.REMOVED_BLOCKS, key);
            if (removed != null && removed.asReadOnlyByteBuffer().getLong() > read.getVersion()) {
                block = decodeRemovedBlock(removed);
            }
        }
        if (block == null
                || block.getBlock().getAddedVersion() > read.getVersion()
                || read.getBlockId() < definition.getFirstBlockId()) {
            throw newNotFoundException(read.getTable(), read.getBlockId(), read.getVersion());
        }
        return Response.newBuilder().setLocatedBlock(block).build();
    }

    static byte[] encodeRemovedBlock(ByteString liveValue, long removedVersion) {
        ByteBuffer value = ByteBuffer.allocate(Long.BYTES + liveValue.size()).putLong(removedVersion);
        liveValue.copyTo(value);
        return value.array();
    }

    /** Decodes a value of {@link Family#BLOCKS} or {@link Family#REMOVED_BLOCKS}. */
    public static LocatedBlock decodeBlock(Family family, ByteString value) {
        return family == Family.BLOCKS ? LIVE_BLOCKS.parseValue(value) : decodeRemovedBlock(value);
    }

    static LocatedBlock decodeRemovedBlock(ByteString value) {
        return LIVE_BLOCKS.parseValue(value.substring(Long.BYTES));
    }

    static FailureException newNotFoundException(String table, long blockId, long version) {
        return new FailureException(
                FailureCode.BLOCK_NOT_FOUND,
                "Table '" + table + "' has no block " + blockId + " at version " + version);
    }

    /** Checks the version and the table, loading their index pages together with those of {@code blockRead}. */
    private static TableDefinition openTable(
            Query query, String database, String table, long version, Runnable blockRead) {
        IndexView view = query.getView();
        view.prefetch(
                () -> Versions.getManifest(query, database, version),
                () -> Tables.findDefinition(view, database, table, version),
                blockRead);
        TableDefinition definition = Tables.findDefinition(view, database, table, version);
        if (definition == null) {
            throw new FailureException(
                    FailureCode.TABLE_NOT_FOUND,
                    "Database '" + database + "' has no table '" + table + "' at version " + version);
        }
        return definition;
    }
}
