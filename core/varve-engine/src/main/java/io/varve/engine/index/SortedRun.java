package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sections of one family with disjoint key ranges, in key order. */
final class SortedRun {
    final List<Section> sections = new ArrayList<>();

    void appendSection(Section section) {
        checkArgument(
                sections.isEmpty() || !ByteArrays.isLess(section.startKey, sections.get(sections.size() - 1).endKey),
                "Section of file %s overlaps its predecessor",
                section.file.number());
        sections.add(section);
    }

    /** Returns the index of the first section that ends after {@code key}, or the section count. */
    int findSectionIndex(byte[] key) {
        int low = 0;
        int high = sections.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (ByteArrays.isLess(key, sections.get(middle).endKey)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Returns the section whose key range includes {@code key}. */
    @Nullable
    Section findSection(byte[] key) {
        // A new ledger key precedes every section.
        if (sections.isEmpty() || ByteArrays.isLess(key, sections.get(0).startKey)) {
            return null;
        }
        int index = findSectionIndex(key);
        return index == sections.size() || ByteArrays.isLess(key, sections.get(index).startKey)
                ? null
                : sections.get(index);
    }

    boolean overlapsRange(byte[] fromInclusive, byte[] toExclusive) {
        int index = findSectionIndex(fromInclusive);
        return index < sections.size() && ByteArrays.isLess(sections.get(index).startKey, toExclusive);
    }

    long getLiveSize() {
        return sections.stream().mapToLong(Section::getLiveSize).sum();
    }

    /** Removes the entries below {@code key}. */
    void removeBelow(byte[] key, IndexCache cache) {
        List<Section> removed = sections.subList(0, findSectionIndex(key));
        removed.forEach(section -> section.removeFromCache(cache));
        removed.clear();
        if (!sections.isEmpty()) {
            Section first = sections.get(0);
            first.hasExactStart &= !ByteArrays.isLess(first.startKey, key);
            first.startKey = ByteArrays.max(first.startKey, key);
        }
    }

    /** Removes the entries at or above {@code key}. */
    void removeFrom(byte[] key, IndexCache cache) {
        while (!sections.isEmpty()) {
            Section last = sections.get(sections.size() - 1);
            if (ByteArrays.isLess(last.startKey, key)) {
                last.endKey = ByteArrays.min(last.endKey, key);
                return;
            }
            sections.remove(sections.size() - 1).removeFromCache(cache);
        }
    }
}
