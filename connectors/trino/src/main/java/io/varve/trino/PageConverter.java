package io.varve.trino;

import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.block.DictionaryBlock;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.varve.table.ArrowArray;
import io.varve.table.Column;
import io.varve.table.ColumnArray;
import io.varve.table.RowBlock;
import java.nio.IntBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;

/** Converts some columns of a table's blocks to Trino's pages. */
final class PageConverter {
    /** The size for which Trino's operators are tuned. */
    private static final int MAX_PAGE_ROW_COUNT = 8192;

    private final VarveTableHandle table;
    private final List<Column> columns;
    private final List<TypeMapping> mappings;

    PageConverter(VarveTableHandle table, List<Column> columns, TypeMapper types) {
        this.table = table;
        this.columns = columns;
        mappings = columns.stream().map(column -> types.mapType(column.type())).toList();
    }

    List<Column> getColumns() {
        return columns;
    }

    List<Page> convertBlock(RowBlock block, BufferAllocator allocator) {
        if (columns.isEmpty()) {
            return List.of(new Page(block.getRowCount()));
        }
        List<RowSelection> selections = RowSelection.partitionRows(block.getStoredIndexes(), MAX_PAGE_ROW_COUNT);
        return block.readArrays(columns, allocator, arrays -> {
            List<List<Block>> blocksByColumn = IntStream.range(0, columns.size())
                    .mapToObj(index -> convertColumn(index, arrays.get(index), selections))
                    .toList();
            return IntStream.range(0, selections.size())
                    .mapToObj(page -> new Page(blocksByColumn.stream()
                            .map(blocks -> blocks.get(page))
                            .toArray(Block[]::new)))
                    .toList();
        });
    }

    /** Returns a block for each of {@code selections}. They share a dictionary, whose results Trino then reuses from page to page. */
    private List<Block> convertColumn(int index, Optional<ColumnArray> column, List<RowSelection> selections) {
        Function<RowSelection, Block> converter;
        if (column.isEmpty()) {
            converter = rows -> RunLengthEncodedBlock.create(mappings.get(index).trinoType(), null, rows.getRowCount());
        } else if (column.get().codes() != null) {
            IntBuffer codes = IntBuffer.wrap(column.get().codes());
            ArrowArray entries = column.get().values();
            Block dictionary = convertArray(index, entries, RowSelection.ofAllRows(entries.length()));
            converter = rows -> DictionaryBlock.create(rows.getRowCount(), dictionary, rows.readInts(codes));
        } else {
            converter = rows -> convertArray(index, column.get().values(), rows);
        }
        return selections.stream().map(converter).toList();
    }

    private Block convertArray(int index, ArrowArray array, RowSelection rows) {
        TypeMapping mapping = mappings.get(index);
        try {
            return mapping.convertArray(array, rows);
        } catch (UnsupportedValueException e) {
            Column column = columns.get(index);
            throw new TrinoException(
                    VarveErrorCode.VARVE_UNSUPPORTED_VALUE,
                    "Column '%s' of table '%s.%s', of the type %s, has the value %s, which Trino's %s cannot hold"
                            .formatted(
                                    column.name(),
                                    table.database(),
                                    table.table(),
                                    column.type(),
                                    e.getMessage(),
                                    mapping.trinoType().getDisplayName()),
                    e);
        }
    }
}
