package io.varve.verify.check;

import static io.varve.verify.check.Violation.Kind.STALE_PRECONDITION;
import static io.varve.verify.check.Violation.Kind.TORN_READ;
import static io.varve.verify.check.Violation.Kind.VERSION_ORDER;

import io.varve.verify.history.ClientCall;
import io.varve.verify.history.ClientCall.CommitEdits;
import io.varve.verify.history.ClientCall.Precondition;
import io.varve.verify.history.ClientCall.TableEdit;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The content that each version of one database must have, from executing its writes in version order. The content is
 * unknown from a version without a known writer to the next create.
 */
final class DatabaseModel {
    final OffsetModel offsets = new OffsetModel();

    private final RunContext context;
    private final Map<String, TableModel> tables = new TreeMap<>();
    // Creates and restores, which count as a change of every table.
    private final NavigableSet<Long> resetVersions = new TreeSet<>();
    private final BitSet knownVersions = new BitSet();
    private final long[] digests;
    private long createVersion;

    DatabaseModel(RunContext context, VersionLog log, long maxVersion) {
        this.context = context;
        digests = new long[Math.toIntExact(maxVersion + 1)];
        for (ObservedVersion version : log.versions.values()) {
            if (version.writer != null && applyWrite(version, version.writer.write)) {
                int number = (int) version.getNumber();
                knownVersions.set(number);
                digests[number] = offsets.computeDigest(number)
                        + tables.values().stream()
                                .mapToLong(TableModel::getDigest)
                                .sum();
            }
        }
    }

    boolean isKnown(long version) {
        return version >= 0 && version < digests.length && knownVersions.get((int) version);
    }

    long getDigest(long version) {
        return digests[(int) version];
    }

    TableModel getTable(String name) {
        return tables.computeIfAbsent(name, TableModel::new);
    }

    /** Whether {@code version} can be a reason to refuse {@code commit} with a version conflict. */
    boolean mayConflict(CommitEdits commit, long version) {
        Precondition precondition = commit.precondition();
        if (precondition == null || precondition.tables().isEmpty()) {
            return isConflicting(commit, version);
        }
        Long nextReset = resetVersions.higher(precondition.version());
        boolean isOutsideHistory = precondition.version() > version || (nextReset != null && nextReset <= version);
        return !isKnown(version) || isOutsideHistory || isConflicting(commit, version);
    }

    /** Whether the known {@code version} lacks a block that {@code commit} removes, or a table that it drops. */
    boolean lacksTarget(CommitEdits commit, long version) {
        return commit.edits().stream().anyMatch(edit -> {
            TableModel table = getTable(edit.table());
            return (edit.drop() && !table.existsAt(version))
                    || edit.removedBlockIds().stream()
                            .anyMatch(id -> table.findHash(version, id).isEmpty());
        });
    }

    /** Whether a table of the known {@code version} has other metadata than {@code commit} expects. */
    boolean hasMetadataConflict(CommitEdits commit, long version) {
        return commit.edits().stream()
                .anyMatch(edit -> edit.expectedMetadata() != null
                        && !edit.expectedMetadata()
                                .equals(getTable(edit.table()).getMetadata(version)));
    }

    private boolean isConflicting(CommitEdits commit, long version) {
        Precondition precondition = commit.precondition();
        if (precondition == null) {
            return false;
        }
        return precondition.tables().isEmpty()
                ? precondition.version() != version
                : precondition.tables().stream()
                        .anyMatch(name -> getTable(name).hasChanged(precondition.version(), version));
    }

    /** Returns whether the content of {@code version} is known. */
    private boolean applyWrite(ObservedVersion version, ClientCall.Write write) {
        long number = version.getNumber();
        if (write instanceof CommitEdits commit) {
            if (number == 0
                    || isConflicting(commit, number - 1)
                    || (isKnown(number - 1)
                            && (lacksTarget(commit, number - 1)
                                    || hasMetadataConflict(commit, number - 1)
                                    || offsets.hasConflict(commit, number - 1)))) {
                context.reportViolation(STALE_PRECONDITION, "The previous version does not allow this commit", version);
            }
            applyEdits(version, commit.edits());
            offsets.applyCommit(number, commit);
            return isKnown(number - 1);
        }
        resetVersions.add(number);
        if (write instanceof ClientCall.RestoreVersion restore) {
            if (restore.version() < createVersion || restore.version() >= number) {
                context.reportViolation(
                        STALE_PRECONDITION, "A restore names a version that the database lacks", version);
            }
            tables.values().forEach(table -> table.restoreContent(number, restore.version()));
            offsets.restoreValues(number, restore.version());
            return isKnown(restore.version());
        }
        createVersion = number;
        offsets.restoreValues(number, -1);
        for (TableModel table : tables.values()) {
            if (table.existsAt(number)) {
                table.removeAllBlocks(number);
                table.recordChange(number, false);
            }
        }
        return true;
    }

    private void applyEdits(ObservedVersion version, List<TableEdit> edits) {
        long number = version.getNumber();
        long blockId = version.facts.firstBlockId();
        for (TableEdit edit : edits) {
            TableModel table = getTable(edit.table());
            table.recordChange(number, !edit.drop());
            if (edit.metadata() != null) {
                table.setMetadata(number, edit.metadata());
            }
            if (edit.truncate() || edit.drop()) {
                table.removeAllBlocks(number);
            }
            edit.removedBlockIds().forEach(id -> table.removeBlock(number, id));
            for (long hash : edit.addedHashes()) {
                if (!table.addBlock(number, blockId++, hash)) {
                    context.reportViolation(VERSION_ORDER, "A block id was assigned twice", version);
                }
            }
        }
        if (blockId - version.facts.firstBlockId() != version.facts.addedBlockCount()) {
            context.reportViolation(TORN_READ, "A version adds another number of blocks than its write", version);
        }
    }
}
