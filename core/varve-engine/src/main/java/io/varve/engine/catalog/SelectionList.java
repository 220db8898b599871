package io.varve.engine.catalog;

import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import io.varve.engine.catalog.Insertions.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The bounds of a branch's upserts and replacements in one table, each by column. They are kept apart, because their union would also cover
 * the values in between. Only beyond its limits does the list unite neighbors, which can add a conflict and never hides one.
 */
final class SelectionList {
    /** Each insertion of the parent is compared with all of them. */
    private static final int MAX_SELECTION_COUNT = 2048;

    private static final int COLUMN_OVERHEAD_BYTES = 200;

    /** The heap that the lists of one publication share. Once it is used up, a list no longer grows. */
    static final class Budget {
        private static final long MAX_BYTES = 16 << 20;

        private long remainingBytes;

        Budget(long maxBytes) {
            remainingBytes = Math.min(MAX_BYTES, maxBytes);
        }
    }

    private final Budget budget;
    private List<Map<String, Selection>> selections = new ArrayList<>();

    SelectionList(Budget budget) {
        this.budget = budget;
    }

    boolean isEmpty() {
        return selections.isEmpty();
    }

    long estimateHeapBytes() {
        return countBytes(selections);
    }

    boolean anyMatch(Predicate<Map<String, Selection>> predicate) {
        return selections.stream().anyMatch(predicate);
    }

    void addSelection(Map<String, Selection> added) {
        if (budget.remainingBytes <= 0) {
            Map<String, Selection> last = selections.isEmpty() ? added : selections.remove(selections.size() - 1);
            selections.add(uniteColumns(last, added, 0));
            return;
        }
        if (selections.size() == MAX_SELECTION_COUNT) {
            budget.remainingBytes += countBytes(selections);
            selections = new ArrayList<>(Lists.transform(
                    Lists.partition(selections, 2), pair -> uniteColumns(pair.get(0), pair.get(1), Integer.MAX_VALUE)));
            budget.remainingBytes -= countBytes(selections);
        }
        selections.add(added);
        budget.remainingBytes -= countBytes(List.of(added));
    }

    /** Keeps the columns that both have. */
    static Map<String, Selection> uniteColumns(
            Map<String, Selection> first, Map<String, Selection> second, int maxHashCount) {
        Map<String, Selection> united = new TreeMap<>();
        first.forEach((column, selection) -> {
            Selection other = second.get(column);
            if (other != null) {
                united.put(column, selection.unite(other, maxHashCount));
            }
        });
        return united;
    }

    /** Returns an upper bound of the heap of {@code selections}, and of their encoding. */
    static long countBytes(List<Map<String, Selection>> selections) {
        return selections.stream()
                .flatMap(columns -> columns.entrySet().stream())
                .mapToLong(column -> COLUMN_OVERHEAD_BYTES
                        + 2L * Utf8.encodedLength(column.getKey())
                        + column.getValue().lower().size()
                        + column.getValue().upper().size()
                        + (long) Integer.BYTES * column.getValue().sortedHashes().length)
                .sum();
    }
}
