package io.varve.client;

import com.google.common.collect.ImmutableMap;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.RowMarks;
import io.varve.protocol.v1.TableDelta;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * One version, as its difference from the previous one. Strings that the commit did not set are empty.
 *
 * @param restoredVersion for a restore, which lists no changes, the version whose content replaced the tables
 * @param restoredTables the tables that a restore was limited to; empty if it restored the whole database
 */
public record VersionInfo(
        long version,
        Instant commitTime,
        String requestId,
        String idempotencyKey,
        String message,
        List<Change> changes,
        OptionalLong restoredVersion,
        List<String> restoredTables) {
    /** Describes a commit, or a restore of the whole database. */
    public VersionInfo(
            long version,
            Instant commitTime,
            String requestId,
            String idempotencyKey,
            String message,
            List<Change> changes,
            OptionalLong restoredVersion) {
        this(version, commitTime, requestId, idempotencyKey, message, changes, restoredVersion, List.of());
    }

    /** Returns whether this version restored {@code table}, by name or with the whole database. */
    public boolean restoresTable(String table) {
        return restoredVersion.isPresent() && (restoredTables.isEmpty() || restoredTables.contains(table));
    }

    /**
     * The change to one table. Added blocks have consecutive ids from {@code firstBlockId}.
     *
     * @param insertedBlockCount see {@link CommitBuilder#declareInsertion}
     * @param markedBlockIds the earlier blocks in which the version {@linkplain CommitBuilder#markRows marked} rows
     * @param rowsUnchanged see {@link CommitBuilder#declareRowsUnchanged}
     * @param deletedRows by block id; see {@link CommitBuilder#declareDeletedRows}
     */
    public record Change(
            String table,
            long firstBlockId,
            int addedBlockCount,
            List<Long> removedBlockIds,
            boolean created,
            boolean truncated,
            boolean dropped,
            boolean metadataChanged,
            int insertedBlockCount,
            List<Long> markedBlockIds,
            int markedRowCount,
            boolean rowsUnchanged,
            Map<Long, List<Integer>> deletedRows) {
        /** Describes a change without marks. */
        public Change(
                String table,
                long firstBlockId,
                int addedBlockCount,
                List<Long> removedBlockIds,
                boolean created,
                boolean truncated,
                boolean dropped,
                boolean metadataChanged,
                int insertedBlockCount) {
            this(
                    table,
                    firstBlockId,
                    addedBlockCount,
                    removedBlockIds,
                    created,
                    truncated,
                    dropped,
                    metadataChanged,
                    insertedBlockCount,
                    List.of(),
                    0,
                    false,
                    Map.of());
        }

        /** Describes a change without a declared insertion. */
        public Change(
                String table,
                long firstBlockId,
                int addedBlockCount,
                List<Long> removedBlockIds,
                boolean created,
                boolean truncated,
                boolean dropped,
                boolean metadataChanged) {
            this(
                    table,
                    firstBlockId,
                    addedBlockCount,
                    removedBlockIds,
                    created,
                    truncated,
                    dropped,
                    metadataChanged,
                    0);
        }

        private static Change fromDelta(TableDelta delta) {
            return new Change(
                    delta.getTable(),
                    delta.getFirstBlockId(),
                    delta.getAddedBlockCount(),
                    delta.getRemovedBlockIdsList(),
                    delta.getCreated(),
                    delta.getTruncated(),
                    delta.getDropped(),
                    delta.getMetadataChanged(),
                    delta.getInsertedBlockCount(),
                    delta.getMarkedBlockIdsList(),
                    delta.getMarkedRowCount(),
                    delta.getRowsUnchanged(),
                    delta.getDeletedRowsList().stream()
                            .collect(ImmutableMap.toImmutableMap(RowMarks::getBlockId, RowMarks::getRowsList)));
        }
    }

    static VersionInfo fromManifest(Manifest manifest) {
        return new VersionInfo(
                manifest.getVersion(),
                Instant.ofEpochMilli(manifest.getCommitTimeMs()),
                manifest.getRequestId(),
                manifest.getIdempotencyKey(),
                manifest.getMessage(),
                manifest.getTablesList().stream().map(Change::fromDelta).toList(),
                manifest.hasRestoredVersion() ? OptionalLong.of(manifest.getRestoredVersion()) : OptionalLong.empty(),
                List.copyOf(manifest.getRestoredTablesList()));
    }
}
