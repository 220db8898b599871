package io.varve.verify.simulation;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.varve.client.Database;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** What a database or a branch must contain. A block is known by its content, which no other has. */
final class BranchModel {
    /** {@code generation} changes with each creation and truncation. {@code blocks} has the marked rows of each block. */
    record Table(int generation, String metadata, Map<String, Set<Integer>> blocks) {}

    /** {@code keys} are those of the jobs in the version's lineage. */
    record State(Map<String, Table> tables, Map<String, Long> offsets, Set<String> keys) {
        State copy() {
            return new State(
                    new TreeMap<>(Maps.transformValues(
                            tables, table -> new Table(table.generation, table.metadata, new TreeMap<>(table.blocks)))),
                    new TreeMap<>(offsets),
                    new TreeSet<>(keys));
        }

        Map<String, Set<Integer>> getBlocks(String table) {
            return tables.containsKey(table) ? tables.get(table).blocks : Map.of();
        }
    }

    final Database database;
    final NavigableMap<Long, State> versions = new TreeMap<>();

    /** The version of each key that is replayed, including those that a restore has undone. */
    final Map<String, Long> keyVersions = new TreeMap<>();

    final long forkVersion;
    final State forkState;
    long horizon;
    long restoreVersion;
    long tableRestoreVersion;
    boolean isPublished;

    /** The version that last changed each table. */
    final Map<String, Long> changedVersions = new HashMap<>();

    BranchModel(Database database, long firstVersion, long forkVersion, State forkState) {
        this.database = database;
        this.forkVersion = forkVersion;
        this.forkState = forkState;
        horizon = firstVersion;
        versions.put(firstVersion, forkState);
    }

    State getLatest() {
        return versions.lastEntry().getValue();
    }

    /** Returns the state after the publication of {@code branch}, or empty if it conflicts with this database's. */
    Optional<State> mergeBranch(BranchModel branch) {
        State fork = branch.forkState;
        State head = branch.getLatest();
        State merged = getLatest().copy();
        for (String key : Sets.difference(head.keys, fork.keys)) {
            if (keyVersions.containsKey(key)) {
                return Optional.empty();
            }
            merged.keys.add(key);
        }
        for (Map.Entry<String, Long> offset : head.offsets.entrySet()) {
            Long forked = fork.offsets.get(offset.getKey());
            if (!offset.getValue().equals(forked)
                    && !Objects.equals(merged.offsets.put(offset.getKey(), offset.getValue()), forked)) {
                return Optional.empty();
            }
        }
        for (String name : branch.listChangedTables()) {
            if (!mergeTable(name, branch, merged)) {
                return Optional.empty();
            }
        }
        return Optional.of(merged);
    }

    List<String> listChangedTables() {
        return Sets.union(forkState.tables.keySet(), getLatest().tables.keySet()).stream()
                .filter(name -> !Objects.equals(
                        forkState.tables.get(name), getLatest().tables.get(name)))
                .toList();
    }

    private boolean mergeTable(String name, BranchModel branch, State merged) {
        Table fork = branch.forkState.tables.get(name);
        Table head = branch.getLatest().tables.get(name);
        Table current = merged.tables.get(name);
        boolean isChanged = Math.max(restoreVersion, changedVersions.getOrDefault(name, 0L)) > branch.forkVersion;
        if (fork != null && (current == null || current.generation != fork.generation)) {
            return false;
        }
        if (current != null
                && Stream.of(fork, head).noneMatch(table -> table != null && table.metadata.equals(current.metadata))) {
            return false;
        }
        if (head == null) {
            merged.tables.remove(name);
            return !isChanged;
        }
        if (fork != null
                && fork.generation != head.generation
                && (!isChanged || !fork.metadata.equals(head.metadata))) {
            merged.tables.put(name, head);
            return !isChanged;
        }
        Map<String, Set<Integer>> blocks = current == null ? new TreeMap<>() : current.blocks;
        Map<String, Set<Integer>> inherited = branch.forkState.getBlocks(name);
        for (String block : Sets.union(inherited.keySet(), head.blocks.keySet())) {
            Set<Integer> before = inherited.get(block);
            Set<Integer> after = head.blocks.get(block);
            if (before == null) {
                blocks.put(block, after);
            } else if (after == null) {
                if (!before.equals(blocks.remove(block))) {
                    return false;
                }
            } else if (!after.equals(before)) {
                if (!blocks.containsKey(block)
                        || !Collections.disjoint(blocks.get(block), Sets.difference(after, before))) {
                    return false;
                }
                blocks.put(block, Set.copyOf(Sets.union(blocks.get(block), after)));
            }
        }
        merged.tables.put(
                name, new Table(current == null ? head.generation : current.generation, head.metadata, blocks));
        return true;
    }
}
