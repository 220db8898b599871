package io.varve.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.varve.client.BlockInfo;
import io.varve.client.Database;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Removes the values that {@link Table#dropColumn} leaves in a table's blocks, so that an expiry can erase them. */
public final class DroppedColumns {
    private static final int PARALLEL_BLOCK_COUNT = 32;

    private DroppedColumns() {}

    /**
     * Rewrites up to {@link Table#MAX_MERGED_BLOCKS} blocks that have a dropped column, in one new version. None remains if
     * the result has fewer removed blocks than that.
     */
    public static RewriteResult removeValues(Database database, String table, WriteOptions options) {
        try (TableTransaction transaction = new TableTransaction(options.newJob(database))) {
            transaction.removeDroppedColumns(table);
            return transaction.commit(options);
        }
    }

    static List<BlockInfo> selectBlocks(TableSnapshot base, int maxCount) {
        Set<String> droppedNames = Set.copyOf(base.getStoredSchema().droppedNames());
        if (droppedNames.isEmpty()) {
            return List.of();
        }
        return Streams.stream(Iterables.partition(base.listBlocks(List.of()), PARALLEL_BLOCK_COUNT))
                .flatMap(group -> Maps.toMap(group, base::fetchFields).entrySet().stream())
                .filter(entry ->
                        entry.getValue().get().stream().anyMatch(field -> droppedNames.contains(field.getName())))
                .map(Map.Entry::getKey)
                .limit(maxCount)
                .toList();
    }
}
