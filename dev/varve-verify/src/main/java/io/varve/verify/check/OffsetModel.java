package io.varve.verify.check;

import io.varve.verify.history.ClientCall.CommitEdits;
import io.varve.verify.history.ContentDigest;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The consumer offsets that each version of one database must have. */
final class OffsetModel {
    private final NavigableMap<Long, Map<String, Long>> valuesByVersion = new TreeMap<>();

    /** Whether an offset of {@code version} has another value than {@code commit} expects. */
    boolean hasConflict(CommitEdits commit, long version) {
        return commit.offsets().stream().anyMatch(edit -> edit.expectedValue() != getValue(version, edit.name()));
    }

    long getValue(long version, String name) {
        return getValues(version).getOrDefault(name, 0L);
    }

    void applyCommit(long version, CommitEdits commit) {
        if (!commit.offsets().isEmpty()) {
            Map<String, Long> values = new HashMap<>(getValues(version));
            commit.offsets().forEach(edit -> values.put(edit.name(), edit.value()));
            values.values().removeIf(value -> value == 0);
            valuesByVersion.put(version, values);
        }
    }

    /** Gives {@code version} the offsets of {@code sourceVersion}, or none if that is -1. */
    void restoreValues(long version, long sourceVersion) {
        valuesByVersion.put(version, getValues(sourceVersion));
    }

    long computeDigest(long version) {
        return getValues(version).entrySet().stream()
                .mapToLong(entry -> ContentDigest.hashOffset(entry.getKey(), entry.getValue()))
                .sum();
    }

    private Map<String, Long> getValues(long version) {
        Map.Entry<Long, Map<String, Long>> entry = valuesByVersion.floorEntry(version);
        return entry == null ? Map.of() : entry.getValue();
    }
}
