package io.varve.engine.catalog;

import com.google.common.collect.Lists;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.RowMarks;
import io.varve.protocol.v1.RowMove;
import io.varve.protocol.v1.TableChange;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Carries the marks that a rewrite has not seen from its removed blocks to its copies (R60). Otherwise it could commit only between two
 * upserts. For example, a compaction merges blocks of 10 and 20 rows, and omits row 0 of the second, which was marked. An upsert then marks row
 * 3 of that block. The compaction commits with row 12 of its copy marked.
 */
final class MarkMover {
    private final IndexView view;
    private final String name;

    /** The version before the commit. */
    private final Lineage lineage;

    private int vectorRowCount;

    MarkMover(IndexView view, String name, Lineage lineage) {
        this.view = view;
        this.name = name;
        this.lineage = lineage;
    }

    /** Returns whether the removal of {@code blockId} is checked here, in the commit's last step. */
    static boolean hasMove(TableChange change, long blockId) {
        return Collections.binarySearch(Lists.transform(change.getMovesList(), RowMove::getBlockId), blockId) >= 0;
    }

    /** Returns the number of blocks with marked rows that {@code change} removes without a move. */
    static long countUnmovedVectors(TableChange change) {
        return IntStream.range(0, change.getRemovedVectorVersionsCount())
                .filter(index -> change.getRemovedVectorVersions(index) != 0
                        && !hasMove(change, change.getRemovedBlockIds(index)))
                .count();
    }

    /** Returns {@code change} with further marks of its added blocks. */
    TableChange addLateMarks(TableChange change, byte[] tableKey) {
        if (change.getMovesCount() == 0) {
            return change;
        }
        Blocks.prefetchBlocks(
                view,
                tableKey,
                lineage.forTable(tableKey),
                Lists.transform(change.getMovesList(), RowMove::getBlockId));
        long[] ends = new long[change.getCopyRowCountsCount()];
        Arrays.setAll(ends, copy -> (copy == 0 ? 0 : ends[copy - 1]) + change.getCopyRowCounts(copy));
        int firstCopyIndex = change.getStagedBlockCount() + change.getAddedBlocksCount() - ends.length;
        Map<Integer, SortedSet<Integer>> rowsByAddedIndex = new TreeMap<>();
        for (RowMove move : change.getMovesList()) {
            for (int row : findLateMarks(change, tableKey, move)) {
                long position = findPosition(change, move, row);
                int copy = findCopy(ends, position);
                if (position < 0 || copy == ends.length) {
                    throw newConflict(change, move, "has a newly marked row that no copy has");
                }
                rowsByAddedIndex
                        .computeIfAbsent(firstCopyIndex + copy, index -> new TreeSet<>())
                        .add((int) (position - (copy == 0 ? 0 : ends[copy - 1])));
            }
            if (rowsByAddedIndex.size() > Limits.MAX_MARKED_BLOCKS_PER_COMMIT) {
                throw newConflict(change, move, "has newly marked rows in too many copies");
            }
        }
        TableChange.Builder marked = change.toBuilder().clearMarks();
        for (RowMarks marks : change.getMarksList()) {
            SortedSet<Integer> rows = marks.hasBlockId() ? null : rowsByAddedIndex.get(marks.getAddedBlockIndex());
            if (rows == null) {
                marked.addMarks(marks);
            } else {
                rows.addAll(marks.getRowsList());
            }
        }
        rowsByAddedIndex.forEach((index, rows) ->
                marked.addMarksBuilder().setAddedBlockIndex(index).addAllRows(rows));
        return marked.build();
    }

    private List<Integer> findLateMarks(TableChange change, byte[] tableKey, RowMove move) {
        List<Integer> rows = DeletionVectors.findVector(
                        view, Keys.append(tableKey, move.getBlockId()), lineage.forTable(tableKey))
                .getRowsList();
        vectorRowCount += rows.size();
        if (vectorRowCount > Limits.MAX_MOVE_ENTRIES_PER_COMMIT) {
            throw newConflict(change, move, "and the commit's other blocks have too many marked rows to move");
        }
        Set<Integer> seenRows = new HashSet<>(move.getMarkedRowsList());
        List<Integer> lateRows =
                rows.stream().filter(row -> !seenRows.contains(row)).toList();
        if (lateRows.size() + seenRows.size() > rows.size()) {
            throw newConflict(change, move, "has a row that a restore has unmarked");
        }
        return lateRows;
    }

    private long findPosition(TableChange change, RowMove move, int row) {
        int search = Collections.binarySearch(move.getOmittedRowsList(), row);
        int index = row + search + 1;
        if (search >= 0 || (move.getPositionsCount() > 0 && index >= move.getPositionsCount())) {
            throw newConflict(change, move, "has a newly marked row that the commit deletes");
        }
        return move.getFirstPosition()
                + (move.getPositionsCount() == 0 ? index : Integer.toUnsignedLong(move.getPositions(index)));
    }

    /** Returns the first index at which {@code ends} is above {@code position}. */
    private static int findCopy(long[] ends, long position) {
        int search = Arrays.binarySearch(ends, position);
        return search >= 0 ? search + 1 : -search - 1;
    }

    private FailureException newConflict(TableChange change, RowMove move, String detail) {
        return Databases.newConflict(
                FailureCode.VERSION_CONFLICT,
                name,
                lineage.getDatabase(),
                "block %d of table '%s' %s".formatted(move.getBlockId(), change.getTable(), detail));
    }
}
