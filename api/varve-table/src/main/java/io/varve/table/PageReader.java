package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.BufferValues;
import io.varve.protocol.SectionedFrame;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.BlockSelection;
import io.varve.protocol.v1.ReadRows;
import io.varve.protocol.v1.RowPage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/** Answers one {@code read_rows} on a node. It fails with {@link IllegalArgumentException} if the request or a block is invalid. */
public final class PageReader {
    private static final int MAX_PACKED_BLOCK_COUNT = 64;
    private static final int MAX_PACKED_VALUE_COUNT = 2 << 20;
    private static final int MAX_FETCHED_BYTES = 8 << 20;

    /** A packed page ends with the block in which its {@linkplain PagePacker#estimateBytes size} reaches this. */
    private static final int MAX_PACKED_BYTES = 12 << 20;

    private final ReadRows read;
    private final StoredSchema schema;
    private final List<Column> columns;
    private final KeyMatcher filter;

    /** On a small heap, a page ends earlier. Packing it takes several times its size. */
    private final long maxPageBytes = WorkMeter.getMaxBytes() / 16;

    /** One block of the request. */
    public interface Source extends BlockAccess {
        /** Returns all stored bytes. */
        CompletableFuture<ByteString> fetchBlock();

        /** It is known once a fetch has answered. */
        BlockDescriptor getDescriptor();
    }

    private record FetchedBlock(BlockSelection selection, BlockDescriptor descriptor, FetchedContent content) {}

    PageReader(ReadRows read) {
        this.read = read;
        schema = RowCodec.parseSchema(read.getTableMetadata());
        columns = read.getColumnsCount() == 0
                ? schema.schema().columns()
                : read.getColumnsList().stream()
                        .map(schema.schema()::getColumn)
                        .distinct()
                        .toList();
        filter = KeyMatcher.ofFilter(read.getFilter());
    }

    /** Returns the blocks that {@code read} names, which are none if it asks for the schema. */
    public static List<BlockSelection> listBlocks(ReadRows read) {
        checkArgument(
                read.getPackedBlocksCount() <= MAX_PACKED_BLOCK_COUNT,
                "packed_blocks has %s blocks; the limit is %s",
                read.getPackedBlocksCount(),
                MAX_PACKED_BLOCK_COUNT);
        if (read.getPackedBlocksCount() > 0 || read.getBlockId() == 0) {
            return read.getPackedBlocksList();
        }
        BlockSelection.Builder block =
                BlockSelection.newBuilder().setBlockId(read.getBlockId()).setSelectedRows(read.getSelectedRows());
        return List.of((read.hasHead() ? block.setHead(read.getHead()) : block).build());
    }

    /** Each of {@code blocks} has the corresponding one of {@code sources}. Of a block with a head, only the needed columns are fetched. */
    public static CompletableFuture<RowPage> readPage(
            ReadRows read, List<BlockSelection> blocks, List<? extends Source> sources) {
        Source first = sources.get(0);
        return first.runComputation(() -> describeFailure(read, blocks.get(0), () -> new PageReader(read)))
                .thenCompose(reader -> reader.fetchBlocks(blocks, sources)
                        .thenCompose(fetched -> first.runComputation(() -> reader.buildPage(fetched))));
    }

    /** Returns the Arrow page of one block. */
    RowPage decodeRows(BlockDescriptor descriptor, FetchedContent content) {
        return buildPage(List.of(new FetchedBlock(listBlocks(read).get(0), descriptor, content)));
    }

    private Set<String> listStoredNames() {
        return Stream.concat(
                        columns.stream()
                                .flatMap(column -> schema.getStoredColumns(column.name()).stream())
                                .map(Column::name),
                        filter.listStoredNames())
                .collect(Collectors.toSet());
    }

    /** Fetches the first of {@code blocks}, as far as {@link #MAX_FETCHED_BYTES} allows. Only their heads tell the sizes of the columns. */
    private CompletableFuture<List<FetchedBlock>> fetchBlocks(
            List<BlockSelection> blocks, List<? extends Source> sources) {
        Set<String> storedNames = listStoredNames();
        List<CompletableFuture<Optional<ColumnFetch>>> heads = Streams.zip(
                        blocks.stream(),
                        sources.stream(),
                        (block, source) -> block.hasHead()
                                ? ColumnFetch.fetchHead(source, block.getHead()).thenApply(Optional::of)
                                : CompletableFuture.completedFuture(Optional.<ColumnFetch>empty()))
                .toList();
        return awaitAll(heads).thenCompose(columnFetches -> {
            List<CompletableFuture<FetchedBlock>> fetches = new ArrayList<>();
            for (long byteCount = 0;
                    fetches.size() < blocks.size() && byteCount < Math.min(MAX_FETCHED_BYTES, maxPageBytes); ) {
                BlockSelection block = blocks.get(fetches.size());
                Source source = sources.get(fetches.size());
                Optional<ColumnFetch> columnFetch = columnFetches.get(fetches.size());
                byteCount += columnFetch
                        .map(fetch -> fetch.countStoredBytes(storedNames))
                        .orElse(0L);
                fetches.add(columnFetch
                        .map(fetch -> fetch.fetchColumns(storedNames, filter))
                        .orElseGet(() -> fetchWholeBlock(block, source))
                        .thenApply(content -> new FetchedBlock(block, source.getDescriptor(), content)));
            }
            return awaitAll(fetches);
        });
    }

    /** Waits for the others after a failure too, because they may still reserve memory. */
    private static <T> CompletableFuture<List<T>> awaitAll(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
    }

    private CompletableFuture<FetchedContent> fetchWholeBlock(BlockSelection block, Source source) {
        return source.fetchBlock()
                .thenCompose(data -> SectionedFrame.isSectioned(data)
                        ? source.runComputation(
                                () -> describeFailure(read, block, () -> ColumnFetch.splitFrame(source, data)))
                        : CompletableFuture.completedFuture(wrapBlock(source.getDescriptor(), data)));
    }

    private static FetchedContent wrapBlock(BlockDescriptor descriptor, ByteString data) {
        BlockContent stored =
                BlockContent.newBuilder().setBlock(descriptor).setData(data).build();
        return FetchedContent.ofWholeBlock(
                descriptor.getUncompressedSize(), content -> BlockCodec.decompressBlock(stored, content));
    }

    private RowPage buildPage(List<FetchedBlock> blocks) {
        if (read.getPackedBlocksCount() == 0) {
            return readBlock(blocks.get(0), this::buildArrowPage).orElse(RowPage.getDefaultInstance());
        }
        for (Column column : columns) {
            checkArgument(
                    PagePacker.canPack(column.type()),
                    "Cannot pack column '%s' of type %s; expected strings, or values of up to 64 bits",
                    column.name(),
                    column.type());
        }
        PagePacker packer = new PagePacker(columns.size());
        int blockCount = 0;
        while (blockCount < blocks.size() && packer.estimateBytes() < Math.min(MAX_PACKED_BYTES, maxPageBytes)) {
            readBlock(blocks.get(blockCount++), this::readFlatColumns).ifPresent(packer::addRows);
        }
        return packer.buildPage().setPackedBlockCount(blockCount).build();
    }

    private interface RowReader<T> {
        T readRows(DecodedBlock block, BitSet omittedRows, BufferAllocator allocator);
    }

    /** Returns empty if the request selects no row of the block. */
    private <T> Optional<T> readBlock(FetchedBlock fetched, RowReader<T> reader) {
        if (!fetched.content().mayMatchFilter()) {
            return Optional.empty();
        }
        return describeFailure(
                read,
                fetched.selection(),
                () -> RowCodec.runWithAllocator(fetched.content().size(), allocator -> {
                    try (DecodedBlock block = new DecodedBlock(fetched.content())) {
                        BitSet rows = selectRows(fetched, block);
                        return rows.isEmpty() && read.getFirstRow() == 0
                                ? Optional.empty()
                                : Optional.of(reader.readRows(
                                        block, RowIndexes.invert(rows, block.getRowCount()), allocator));
                    }
                }));
    }

    private BitSet selectRows(FetchedBlock fetched, DecodedBlock block) {
        BitSet rows = new BitSet();
        BitSet matchingRows = fetched.content().matchingRows();
        if (matchingRows != null) {
            rows.or(matchingRows);
        } else if (read.getPackedBlocksCount() > 0
                && filter.coversBounds(BlockStatistics.parseMetadata(
                        fetched.descriptor().getMetadata().toByteArray()))) {
            rows.set(0, block.getRowCount());
        } else {
            rows = filter.matchRows(block);
        }
        if (!fetched.selection().getSelectedRows().isEmpty()) {
            rows.and(BitSet.valueOf(fetched.selection().getSelectedRows().asReadOnlyByteBuffer()));
        }
        fetched.descriptor().getDeletionVector().getRowsList().forEach(rows::clear);
        return rows;
    }

    private List<FlatColumn> readFlatColumns(DecodedBlock block, BitSet omittedRows, BufferAllocator allocator) {
        int rowCount = block.getRowCount() - omittedRows.cardinality();
        long valueCount = (long) rowCount * columns.size();
        checkArgument(read.getFirstRow() == 0, "first_row is set; expected none with packed_blocks");
        checkArgument(
                valueCount <= MAX_PACKED_VALUE_COUNT,
                "it has %s values to pack; the limit is %s",
                valueCount,
                MAX_PACKED_VALUE_COUNT);
        WorkMeter.reserveBytes(PagePacker.HEAP_BYTES_PER_VALUE * valueCount);
        WorkMeter.reserveTemporaryBytes((long) PagePacker.HEAP_BYTES_PER_VALUE * block.getRowCount());
        int[] rows = omittedRows.isEmpty() ? null : RowIndexes.listOtherRows(omittedRows, block.getRowCount());
        List<FlatColumn> result = new ArrayList<>();
        for (Column column : columns) {
            Optional<Column> stored = block.findStoredColumn(schema, column);
            result.add(
                    stored.isEmpty()
                            ? FlatColumn.ofNulls(column.type(), rowCount)
                            : decodeUnchanged(block, stored.get(), column, rows).orElseGet(() -> {
                                try (VectorSchemaRoot converted =
                                        readVectors(block, List.of(column), omittedRows, allocator)) {
                                    return FlatColumn.ofArray(ArrowArray.ofVector(converted.getVector(0)));
                                }
                            }));
        }
        return result;
    }

    /** A node has validated the values of each sectioned frame before its commit, but not the unused strings of a dictionary. */
    private static Optional<FlatColumn> decodeUnchanged(
            DecodedBlock block, Column stored, Column column, int @Nullable [] rows) {
        Optional<FlatColumn> decoded =
                stored.type().equals(column.type()) ? block.decodeFlatColumn(stored, rows) : Optional.empty();
        if (decoded.isPresent()
                && decoded.get().values() instanceof BufferValues.Strings strings
                && strings.codes() != null) {
            BufferValues entries = new BufferValues.Strings(strings.text(), strings.offsets(), null);
            ArrayValidator.checkBuffers(
                    new FlatColumn(strings.offsets().length - 1, new BitSet(), entries).toArray(stored.toField()));
        }
        return decoded;
    }

    private RowPage buildArrowPage(DecodedBlock block, BitSet omittedRows, BufferAllocator allocator) {
        int visibleCount = block.getRowCount() - omittedRows.cardinality();
        checkArgument(
                Integer.compareUnsigned(read.getFirstRow(), visibleCount) < 0,
                "first_row is %s; the block has %s rows",
                Integer.toUnsignedLong(read.getFirstRow()),
                visibleCount);
        List<Column> present = columns.stream()
                .filter(column -> block.findStoredColumn(schema, column).isPresent())
                .toList();
        if (present.isEmpty()) {
            return RowPage.newBuilder().setTotalRowCount(visibleCount).build();
        }
        int rowCount = Math.min(visibleCount - read.getFirstRow(), computeMaxPageRowCount(present));
        omitOtherRows(omittedRows, block.getRowCount(), read.getFirstRow(), rowCount);
        try (VectorSchemaRoot rows = readVectors(block, present, omittedRows, allocator);
                BlockBuilder page = new BlockBuilder(present, allocator)) {
            page.appendRows(rows, 0, /* isImmutable= */ false);
            return RowCodec.buildPage(page).toBuilder()
                    .setTotalRowCount(visibleCount)
                    .build();
        }
    }

    private VectorSchemaRoot readVectors(
            DecodedBlock block, List<Column> selected, BitSet omittedRows, BufferAllocator allocator) {
        return ArrowRows.createRows(
                selected,
                block.getRowCount() - omittedRows.cardinality(),
                allocator,
                (target, index) -> block.readColumn(schema, selected.get(index), target, omittedRows));
    }

    private static <T> T describeFailure(ReadRows read, BlockSelection block, Supplier<T> step) {
        try {
            return step.get();
        } catch (IllegalArgumentException | TableException e) {
            throw new IllegalArgumentException(
                    "Cannot read block %d of table '%s': %s"
                            .formatted(block.getBlockId(), read.getTable(), e.getMessage()),
                    e);
        }
    }

    /** Adds to the stored indexes in {@code omitted} all but {@code rowCount} of the other rows, from {@code firstRow} on. */
    private static void omitOtherRows(BitSet omitted, int storedCount, int firstRow, int rowCount) {
        RowIndexes.Converter converter = new RowIndexes.Converter(omitted);
        int start = converter.toStored(firstRow);
        int end = converter.toStored(firstRow + rowCount - 1) + 1;
        omitted.set(0, start);
        omitted.set(end, storedCount);
    }

    /** Widened values can be 32 times their stored size, so only the rows that a page can hold are converted. */
    private static int computeMaxPageRowCount(List<Column> columns) {
        long rowBits = columns.stream()
                .map(Column::type)
                .mapToLong(type -> type.isNested() ? Integer.SIZE : ArrowTypes.getBitWidth(type.getArrowType()))
                .sum();
        return (int) (8L * BlockBuilder.TARGET_BYTES / rowBits) + 1;
    }
}
