package io.varve.table;

import com.google.common.collect.Lists;
import com.google.protobuf.CodedInputStream;
import io.varve.client.BlockInfo;
import io.varve.client.VarveClient;
import io.varve.protocol.BlockHeader;
import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.BlockPage;
import io.varve.protocol.v1.KeyFilter;
import io.varve.protocol.v1.ListBlocks;
import io.varve.protocol.v1.Request;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Consecutive blocks of one table in one version, with their marked rows, from {@link ScanPlanner#planSplits}. Another process of the
 * same release can read exactly those rows from {@link #toBytes}, with its own client and credentials. Immutable.
 */
public final class ScanSplit {
    /** Ends a split of many small blocks or large deletion vectors early, because an engine sends it within a task's message. */
    private static final int MAX_DESCRIPTOR_BYTES = 64 << 10;

    /** Names the database, the version, the table and the filter. It is never sent. */
    private final Request listing;

    private final BlockPage page;

    private ScanSplit(Request listing, BlockPage page) {
        this.listing = listing;
        this.page = page;
    }

    /** Removes the next blocks from {@code blocks}, until they have {@code targetBytes} stored bytes. */
    static ScanSplit takeBlocks(TableSnapshot table, KeyFilter filter, Iterator<BlockInfo> blocks, long targetBytes) {
        BlockPage.Builder page = BlockPage.newBuilder();
        long storedBytes = 0;
        long descriptorBytes = 0;
        while (storedBytes < targetBytes && descriptorBytes < MAX_DESCRIPTOR_BYTES && blocks.hasNext()) {
            BlockDescriptor listed = blocks.next().toDescriptor();
            // The bounds, which follow the header, take up to 4 KiB and have served their purpose.
            BlockDescriptor block = listed.toBuilder()
                    .setMetadata(listed.getMetadata().substring(0, BlockHeader.BYTES))
                    .build();
            page.addBlocks(block);
            storedBytes += block.getStoredSize();
            descriptorBytes += block.getSerializedSize();
        }
        return new ScanSplit(
                Request.newBuilder()
                        .setDatabase(table.getDatabaseName())
                        .setListBlocks(ListBlocks.newBuilder()
                                .setVersion(table.getVersion())
                                .setTable(table.getName())
                                .setFilter(filter))
                        .build(),
                page.build());
    }

    /** Throws {@link IllegalArgumentException} if {@code bytes} cannot be parsed as a result of {@link #toBytes}. */
    public static ScanSplit fromBytes(byte[] bytes) {
        try {
            // Unlike parseDelimitedFrom, readBytes detects a message that is cut between two fields.
            CodedInputStream input = CodedInputStream.newInstance(bytes);
            return new ScanSplit(Request.parseFrom(input.readBytes()), BlockPage.parseFrom(input.readBytes()));
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "The %d bytes are not a split: %s".formatted(bytes.length, e.getMessage()), e);
        }
    }

    public byte[] toBytes() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            listing.writeDelimitedTo(output);
            page.writeDelimitedTo(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    /** Returns the count of the blocks' rows that are not marked, whether they match the planner's filter or not. */
    public long getRowCount() {
        return listBlocks().stream()
                .mapToLong(
                        block -> BlockStatistics.ofBlock(listing.getListBlocks().getTable(), block)
                                .rowCount())
                .sum();
    }

    /** Returns the stored size of the blocks, with all of their columns. */
    public long getStoredSize() {
        return page.getBlocksList().stream()
                .mapToLong(BlockDescriptor::getStoredSize)
                .sum();
    }

    /**
     * Fetches {@code columns} of the blocks, like {@link ScanPlanner#scanBlocks}. It may skip a block that has no row of the planner's
     * filter. Without columns, it fetches no block.
     *
     * @param fetchedBytes is increased by the stored bytes that are requested
     */
    public Iterable<RowBlock> readBlocks(VarveClient client, List<Column> columns, LongAdder fetchedBytes) {
        ListBlocks query = listing.getListBlocks();
        TableSnapshot table = TableSnapshot.open(
                client.getDatabase(listing.getDatabase()).getSnapshot(query.getVersion()), query.getTable());
        KeyMatcher matcher = KeyMatcher.ofFilter(query.getFilter());
        // An engine reads a split on each core already, and the content then stays in that core's cache.
        return ScanPlanner.skipUnmatchedBlocks(
                table.readBlocks(listBlocks(), columns, matcher, fetchedBytes, /* decompressesAhead= */ false),
                matcher);
    }

    private List<BlockInfo> listBlocks() {
        return Lists.transform(page.getBlocksList(), BlockInfo::fromDescriptor);
    }
}
