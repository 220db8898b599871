package io.varve.table;

import com.google.common.collect.Streams;
import io.varve.client.BlockInfo;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.NotFoundException;
import io.varve.client.Snapshot;
import io.varve.client.VersionExpiredException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Field;

/**
 * An append of release 0.1.0 that stored values as SQL text. Its key holds a digest of that text, which no writer produces
 * any more, so a repeated run is compared with the committed rows instead.
 */
final class TextEncodedAppend {
    private TextEncodedAppend() {}

    /** Returns the arguments of an append of the rows that {@code commit} added, if it is such an append and its blocks remain. */
    static Optional<List<String>> computeArguments(Database database, String table, CommitResult commit) {
        try {
            return computeArguments(TableSnapshot.open(openSnapshot(database, commit), table), commit);
        } catch (NotFoundException | TableException e) {
            return Optional.empty();
        }
    }

    private static Optional<List<String>> computeArguments(TableSnapshot table, CommitResult commit) {
        List<BlockInfo> blocks = Streams.stream(table.listBlocks(List.of()))
                .dropWhile(block -> block.getId() < commit.firstBlockId())
                .takeWhile(block -> block.getId() < commit.firstBlockId() + commit.addedBlockCount())
                .toList();
        if (blocks.isEmpty() || blocks.size() != commit.addedBlockCount()) {
            return Optional.empty();
        }
        List<Column> columns = new ArrayList<>();
        boolean hasSqlText = false;
        for (Field field : table.fetchFields(blocks.get(0)).get()) {
            Column column = table.getSchema().getColumn(field.getName());
            columns.add(column);
            hasSqlText |= ArrowTypes.holdsSqlText(field, column.type());
        }
        return hasSqlText ? Optional.of(encodeRows(table, new TableSchema(columns), blocks)) : Optional.empty();
    }

    private static List<String> encodeRows(TableSnapshot table, TableSchema schema, List<BlockInfo> blocks) {
        List<String> arguments = new ArrayList<>(List.of("append", table.getName()));
        schema.columns()
                .forEach(column ->
                        arguments.add(column.name() + "=" + column.type().toSql()));
        try (BufferAllocator allocator = new RootAllocator();
                BlockWriter writer =
                        new BlockWriter(schema, schema.columns(), block -> arguments.add(block.hashRows()))) {
            for (RowBlock block : table.readBlocks(blocks)) {
                try (VectorSchemaRoot rows = block.readRows(schema.columns(), allocator)) {
                    writer.writeRows(rows, /* isImmutable= */ false);
                }
            }
            writer.flushBlocks();
        }
        return arguments;
    }

    private static Snapshot openSnapshot(Database database, CommitResult commit) {
        try {
            return database.getSnapshot(commit.version());
        } catch (VersionExpiredException e) {
            return database.getSnapshot();
        }
    }
}
