package io.varve.engine.ledger;

import com.google.common.collect.Lists;
import io.varve.engine.catalog.Branches;
import io.varve.engine.catalog.DatabaseExport;
import io.varve.engine.catalog.DatabaseLineage;
import io.varve.engine.catalog.Databases;
import io.varve.engine.catalog.KeyEntries;
import io.varve.engine.catalog.UndoneCommits;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.KeyEntry;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.ResultRecords;
import io.varve.protocol.BranchNames;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Request;
import java.util.List;
import java.util.Optional;

/** The commits and fences of idempotency keys. Entries belong to the database name and are never removed. */
final class IdempotencyKeys {
    private IdempotencyKeys() {}

    /** Returns the entry of {@code key}. An unused or empty key has neither a receipt nor a fence. */
    static KeyEntry getEntry(IndexView view, String database, String key) {
        if (key.isEmpty()) {
            return KeyEntry.getDefaultInstance();
        }
        KeyEntry entry = getOwnEntry(view, database, key);
        DatabaseEntry branch = BranchNames.isBranch(database) ? Branches.findLiveBranch(view, database) : null;
        if (branch == null || (entry.hasReceipt() && entry.getReceipt().getVersion() >= branch.getFirstVersion())) {
            return entry;
        }
        // R95: the branch has the effect of the jobs up to its fork version, even if a dropped predecessor ran them
        // too.
        KeyEntry inherited = getOwnEntry(view, BranchNames.getDatabase(database), key);
        // A job that made no version has the latest one, which can still be the fork version after the fork.
        return inherited.hasReceipt()
                        && inherited.getReceipt().getVersion()
                                <= branch.getFork().getVersion()
                        && inherited.getLogPosition() < branch.getFork().getLogPosition()
                ? inherited.toBuilder().setIsInherited(true).build()
                : entry;
    }

    /** Returns the name of a branch of {@code database} that has committed {@code key}, if there is one. */
    static Optional<String> findCommittingBranch(IndexView view, String database, String key) {
        List<String> branches = key.isEmpty() ? List.of() : Branches.listLiveNames(view, database);
        view.prefetch(Lists.transform(branches, branch -> () -> getEntry(view, branch, key)));
        return branches.stream()
                .filter(branch -> {
                    KeyEntry entry = getEntry(view, branch, key);
                    return entry.hasReceipt() && !isDropped(view, branch, entry);
                })
                .findFirst();
    }

    /** Returns whether the database that committed {@code entry} was dropped. */
    static boolean isDropped(IndexView view, String database, KeyEntry entry) {
        return Databases.isDroppedSince(
                view,
                entry.getIsInherited() ? BranchNames.getDatabase(database) : database,
                entry.getReceipt().getVersion());
    }

    private static KeyEntry getOwnEntry(IndexView view, String database, String key) {
        KeyEntry entry = KeyEntries.getEntry(view, database, key);
        if (entry.hasReceipt() || !DatabaseLineage.hasPredecessor(view, database)) {
            return entry;
        }
        KeyEntry imported = KeyEntries.getEntry(view, database, DatabaseExport.hashKey(key));
        return imported.hasReceipt() || imported.getFencePosition() > entry.getFencePosition() ? imported : entry;
    }

    static void recordCommit(Decision decision, Request request, CommitReceipt receipt) {
        KeyEntry.Builder entry = KeyEntry.newBuilder()
                .setReceipt(ResultRecords.toRecord(receipt))
                .setContentDigest(RequestDigests.digestContent(request));
        UndoneCommits.findChangedTables(request, receipt)
                .ifPresentOrElse(entry::setChangedTables, () -> entry.setLogPosition(decision.getLogPosition()));
        KeyEntries.putCommit(decision, request.getDatabase(), request.getIdempotencyKey(), entry.build());
    }

    /** Returns whether the key was fenced after the run that sent {@code request} began, other than by {@code owner} itself. */
    static boolean isSuperseded(KeyEntry entry, Request request, String owner) {
        return (request.getLogPosition() < entry.getFencePosition() || precedesFenceTime(entry, request))
                && (owner.isEmpty() || !RequestId.isSameId(owner, entry.getExemptOwner()));
    }

    /** Covers a run that read its log position after the fence, although it began before it. */
    private static boolean precedesFenceTime(KeyEntry entry, Request request) {
        return request.hasRunStart()
                && entry.hasFenceTimeUs()
                && request.getRunStart().getKnownFencePosition() != entry.getFencePosition()
                && request.getRunStart().getShardTimeUs() < entry.getFenceTimeUs();
    }

    /**
     * Supersedes every run with {@code key} that began before this decision, except that of the transaction owner
     * {@code exemptOwner}, which may be empty. Returns the position of the fence.
     */
    static long recordFence(Decision decision, String database, String key, String exemptOwner) {
        KeyEntry.Builder fence = KeyEntries.newFence(decision).setExemptOwner(exemptOwner);
        KeyEntries.putFence(decision, database, key, fence);
        return fence.getFencePosition();
    }
}
