package io.varve.engine.shard;

import com.google.protobuf.ByteString;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.TableChange;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The expected history of one database name, with a full copy of every version. */
final class DatabaseModel {
    record Table(ByteString metadata, NavigableMap<Long, ByteString> blocks) {}

    record Version(long timeMillis, NavigableMap<String, Table> tables) {}

    final String name;
    final NavigableMap<Long, Version> versions = new TreeMap<>();
    final NavigableMap<String, Long> tags = new TreeMap<>();
    long horizon;

    DatabaseModel(String name) {
        this.name = name;
    }

    boolean isRetained(long version) {
        return versions.containsKey(version) && (version >= horizon || tags.containsValue(version));
    }

    List<Long> getRetainedVersions() {
        return versions.keySet().stream().filter(this::isRetained).toList();
    }

    Set<ByteString> getRetainedBlocks() {
        return getRetainedVersions().stream()
                .flatMap(version -> versions.get(version).tables().values().stream())
                .flatMap(table -> table.blocks().values().stream())
                .collect(Collectors.toSet());
    }

    NavigableMap<String, Table> getLatestTables() {
        return versions.lastEntry().getValue().tables();
    }

    void addVersion(CommitReceipt receipt, NavigableMap<String, Table> tables) {
        versions.put(receipt.getVersion(), new Version(receipt.getCommitTimeMs(), tables));
    }

    void applyCommit(Commit commit, CommitReceipt receipt) {
        NavigableMap<String, Table> tables = new TreeMap<>(getLatestTables());
        long blockId = receipt.getFirstBlockId();
        for (TableChange change : commit.getChangesList()) {
            Table previous = Objects.requireNonNullElse(
                    tables.remove(change.getTable()), new Table(ByteString.EMPTY, new TreeMap<>()));
            NavigableMap<Long, ByteString> blocks =
                    change.getTruncate() ? new TreeMap<>() : new TreeMap<>(previous.blocks());
            change.getRemovedBlockIdsList().forEach(blocks::remove);
            for (NewBlock block : change.getAddedBlocksList()) {
                blocks.put(blockId++, block.getData());
            }
            if (!change.getDrop()) {
                tables.put(
                        change.getTable(),
                        new Table(change.hasMetadata() ? change.getMetadata() : previous.metadata(), blocks));
            }
        }
        addVersion(receipt, tables);
    }
}
