package io.varve.engine.reclaim;

import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.SlotCopies;
import io.varve.engine.stream.StreamLayout;
import io.varve.storage.ListPage;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Finds the copies of segments that a lower key of the same slot holds too, in the pages of one listing. */
public final class DuplicateFinder {
    private final Map<String, Integer> lowestKeyIndexesBySlotName = new HashMap<>();
    private final String shardPrefix;

    public DuplicateFinder(String shardPrefix) {
        this.shardPrefix = shardPrefix;
    }

    /** Returns the names that {@code page} proves to be duplicates. Some may be from earlier pages. */
    public Set<String> findDuplicates(ListPage page) {
        Set<String> duplicates = new LinkedHashSet<>();
        for (ListPage.Entry entry : page.entries()) {
            ShardLayout.Slot slot = ShardLayout.parseSlot(entry.key().substring(shardPrefix.length()))
                    .orElse(null);
            if (slot == null || !SlotCopies.isSegmentSize(entry.size())) {
                continue;
            }
            String slotName = slot.getName();
            int otherIndex = lowestKeyIndexesBySlotName.getOrDefault(slotName, slot.keyIndex());
            lowestKeyIndexesBySlotName.put(slotName, Math.min(otherIndex, slot.keyIndex()));
            if (otherIndex != slot.keyIndex()) {
                duplicates.add(StreamLayout.getCopyKey(slotName, Math.max(otherIndex, slot.keyIndex())));
            }
        }
        return duplicates;
    }
}
