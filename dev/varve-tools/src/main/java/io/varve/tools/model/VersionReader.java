package io.varve.tools.model;

import com.google.protobuf.ByteString;
import io.varve.client.BlockInfo;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.TableInfo;
import io.varve.client.VersionInfo;
import io.varve.table.Column;
import io.varve.table.RowBlock;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import io.varve.tools.model.DatabaseState.TableDigest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Records the whole content of versions in a history. It reads each block once under each schema and deletion vector. */
final class VersionReader {
    private final String source;
    private final DatabaseHistory history;
    private final Map<ByteString, Map<BlockState, TableDigest>> blockDigestsBySchema = new HashMap<>();

    private record BlockState(long blockId, BitSet markedRows) {
        BlockState(BlockInfo block) {
            this(block.getId(), block.getMarkedRows());
        }
    }

    /** {@code source} says in a violation where the version was read. */
    VersionReader(String source, DatabaseHistory history) {
        this.source = source;
        this.history = history;
    }

    /** Returns the retained versions, newest first. */
    List<Long> readAllVersions(Database database) {
        List<Long> versions =
                database.listHistory().stream().map(VersionInfo::version).toList();
        versions.forEach(version -> readVersion(database.getSnapshot(version)));
        return versions;
    }

    void readVersion(Snapshot snapshot) {
        Map<String, TableDigest> tables = new TreeMap<>();
        snapshot.listTables().forEach(table -> tables.put(table.getName(), readTable(snapshot, table)));
        history.recordRead(
                source,
                snapshot.getVersion(),
                new DatabaseState.Digest(tables, snapshot.getOffset(DatabaseState.OFFSET_NAME)),
                DatabaseState::computeDigest);
    }

    private TableDigest readTable(Snapshot snapshot, TableInfo table) {
        Map<BlockState, TableDigest> digests =
                blockDigestsBySchema.computeIfAbsent(ByteString.copyFrom(table.getMetadata()), key -> new HashMap<>());
        List<BlockInfo> blocks = snapshot.listBlocks(table.getName()).toList();
        List<BlockInfo> unread = blocks.stream()
                .filter(block -> !digests.containsKey(new BlockState(block)))
                .toList();
        List<Column> columns =
                TableSchema.fromTable(table).map(TableSchema::columns).orElse(List.of());
        if (columns.isEmpty()) {
            snapshot.scanBlocks(table.getName(), unread)
                    .forEach(block -> digests.put(
                            new BlockState(block.getInfo()),
                            TableDigest.ofRows(columns, List.of(Row.ofRawBlock(block.getContent())))));
        } else {
            for (RowBlock block : new TableSnapshot(snapshot, table).readBlocks(unread)) {
                try (BufferAllocator allocator = new RootAllocator();
                        VectorSchemaRoot vectors = block.readRows(columns, allocator)) {
                    digests.put(
                            new BlockState(block.getInfo()),
                            TableDigest.ofRows(columns, TypedRows.decodeRows(vectors)));
                }
            }
        }
        return blocks.stream()
                .map(BlockState::new)
                .map(digests::get)
                .reduce(TableDigest.ofRows(columns, List.of()), TableDigest::plus);
    }
}
