package io.varve.trino;

import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.varve.table.ArrowArray;
import io.varve.table.Column;
import io.varve.table.RowBlock;
import java.util.List;
import java.util.Optional;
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
        return block.readArrays(
                columns,
                allocator,
                arrays -> selections.stream()
                        .map(rows -> new Page(
                                rows.getRowCount(),
                                IntStream.range(0, columns.size())
                                        .mapToObj(index -> convertColumn(index, arrays.get(index), rows))
                                        .toArray(Block[]::new)))
                        .toList());
    }

    private Block convertColumn(int index, Optional<ArrowArray> array, RowSelection rows) {
        TypeMapping mapping = mappings.get(index);
        if (array.isEmpty()) {
            return RunLengthEncodedBlock.create(mapping.trinoType(), null, rows.getRowCount());
        }
        try {
            return mapping.convertArray(array.get(), rows);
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
