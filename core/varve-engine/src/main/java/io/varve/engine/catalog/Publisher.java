package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.format.BranchEntry;
import io.varve.engine.format.ChangedTables;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.PublicationEntry;
import io.varve.engine.format.ReceiptRecord;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.ResultRecords;
import io.varve.protocol.BranchNames;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OffsetChange;
import io.varve.protocol.v1.PublishBranch;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies a branch's changes to its parent, for one request (R97). Turns that only read first build a {@link PublicationPlan}. That
 * becomes an ordinary commit in steps, whose removals, marks and offsets expect what the fork version had. So the rules for commits find
 * the conflicts, and leave the parent's other blocks alone. Its last step also records the publication with the branch.
 *
 * <p>Each decision follows a call of {@link #preparePlan} on the same state, so the plan is that of the branch's latest version. Only
 * memory holds it: after a failover, the re-sent request computes an equal plan, and continues the steps. Confined to the shard's event loop.
 */
public final class Publisher {
    /** The parent's commits wait during the steps, so a branch that keeps changing must not restart them without end. */
    private static final int MAX_PLAN_COUNT = 4;

    private final String parentName;
    private final String branchName;
    private final PublishBranch publish;
    private final MemoryPool.Reservation reservation;
    private final long maxSelectionBytes;
    private boolean isReleased;
    private @Nullable PublicationPlan plan;
    private int planCount;

    /** The earlier publication that the request repeats, and then the one that answers it. */
    private @Nullable PublicationEntry publication;

    /** The decision reports it, so that the ledger records it, and a replay takes precedence (R10). */
    private @Nullable FailureException refusal;

    /** The caller must call {@link #releaseMemory} when the request ends. */
    public Publisher(Request request, MemoryPool pool) {
        reservation = pool.newPlanReservation(request);
        maxSelectionBytes = pool.getMaxRequestBytes() / 4;
        parentName = request.getDatabase();
        publish = request.getPublishBranch();
        branchName = BranchNames.joinName(parentName, publish.getBranch());
    }

    /**
     * Runs one turn, and returns whether the request can be decided on {@code view}. Throws {@link FailureException} if the node has no memory for the
     * plan. No decision records that, because it depends on the node.
     */
    public boolean preparePlan(IndexView view) {
        boolean isPrepared = readPlan(view);
        reserveMemory(plan == null || refusal != null ? 0 : plan.estimateHeapBytes());
        return isPrepared;
    }

    /** Any thread may call it. */
    public synchronized void releaseMemory() {
        isReleased = true;
        reservation.release();
    }

    private synchronized void reserveMemory(long byteCount) {
        if (!isReleased && !reservation.tryResize(byteCount)) {
            plan = null;
            throw new FailureException(reservation.describeRefusal().getFailure().toBuilder());
        }
    }

    private boolean readPlan(IndexView view) {
        refusal = null;
        try {
            Lineage parent = loadParent(view);
            DatabaseEntry branch = Databases.getDatabase(view, branchName);
            Removals.checkPublishedBranch(branchName, branch, publish);
            publication = findPublicationOfVersion(PublicationPlan.readRecord(view, branchName, branch));
            if (publication != null) {
                return true;
            }
            if (plan == null || !plan.isCurrent(view, parent)) {
                if (planCount == MAX_PLAN_COUNT) {
                    throw newConflict(
                            parent,
                            "branch '" + publish.getBranch()
                                    + "' keeps changing during its publication; stop its writers");
                }
                plan = new PublicationPlan(view, branchName, publish, maxSelectionBytes);
                planCount++;
            }
            PublicationPlan current = plan;
            if (publish.hasBranchVersion()) {
                Databases.checkVersion(branchName, current.branch, publish.getBranchVersion());
            }
            return current.readTurn(view, parent)
                    && current.tables.stream()
                            .allMatch(
                                    table -> table.insertions.checkParentPage(
                                            view,
                                            parent,
                                            current.branch.getFork(),
                                            () -> newForkConflict(
                                                    parent,
                                                    "table '" + table.table
                                                            + "' may have received rows with the keys that the branch has upserted or replaced")));
        } catch (FailureException e) {
            refusal = e;
            return true;
        }
    }

    /** Throws {@link IncompleteCommitException} until the last step. */
    public Response decidePublication(Decision decision, Request request) {
        if (refusal != null) {
            throw refusal;
        }
        IndexView view = decision.getView();
        PublicationEntry repeated = publication != null ? publication : findRepeated(requireNonNull(plan));
        if (repeated != null) {
            publication = repeated;
            CommitReceipt receipt = ResultRecords.toMessage(repeated.getReceipt());
            return Response.newBuilder()
                    .setReplayed(true)
                    .setUndone(UndoneCommits.isUndone(
                            view, request, receipt, getChangedTables().orElse(null), /* isInherited= */ false))
                    .setReceipt(receipt)
                    .build();
        }
        PublicationPlan current = requireNonNull(plan);
        Lineage parent = loadParent(view);
        Request commit = request.toBuilder()
                .setCommit(buildCommit(view, current, parent))
                .build();
        PublicationStager stager = new PublicationStager(decision, current, detail -> newForkConflict(parent, detail));
        Response response;
        try {
            response = SteppedCommitter.decidePublication(decision, commit, current.getRevision(), stager::runStep);
        } catch (FailureException e) {
            throw e.getFailure().getCode() == FailureCode.BLOCK_NOT_FOUND
                    ? newForkConflict(
                            parent,
                            "a delete or a compaction has rewritten a block that the branch has changed too: "
                                    + e.getFailure().getMessage())
                    : e;
        }
        ReceiptRecord receipt = ResultRecords.toRecord(response.getReceipt());
        stager.commitKeys(receipt);
        publication = PublicationEntry.newBuilder()
                .addAllTables(current.committedTables)
                .setBranchVersion(current.branch.getVersion())
                .setReceipt(receipt)
                .setChangedTables(UndoneCommits.findChangedTables(commit, response.getReceipt())
                        .orElseThrow())
                .setIsComplete(current.omittedTables.isEmpty())
                .build();
        Branches.BRANCHES.put(
                decision.getBatch(),
                Branches.encodeKey(branchName, current.branch.getFork().getLogPosition()),
                current.record.toBuilder().addPublications(publication).build());
        return response;
    }

    /** Returns the tables of the publication that {@link #decidePublication} has reported, unless release 0.5.0 made it. */
    public Optional<ChangedTables> getChangedTables() {
        return Optional.ofNullable(publication)
                .filter(PublicationEntry::hasChangedTables)
                .map(PublicationEntry::getChangedTables);
    }

    /** Returns the publication of the requested tables at the requested {@code branch_version}, whatever the branch has committed since. */
    private @Nullable PublicationEntry findPublicationOfVersion(BranchEntry record) {
        return record.getPublicationsList().stream()
                .filter(entry -> publish.hasBranchVersion() && entry.getBranchVersion() == publish.getBranchVersion())
                .filter(entry -> publish.getTablesCount() == 0
                        ? entry.getIsComplete()
                        : Set.copyOf(entry.getTablesList()).containsAll(publish.getTablesList()))
                .findFirst()
                .orElse(null);
    }

    /** Returns the earlier publication that has left nothing for this one to do, if there is one. */
    private static @Nullable PublicationEntry findRepeated(PublicationPlan plan) {
        PublicationEntry last = Iterables.getLast(plan.record.getPublicationsList(), null);
        return plan.committedTables.isEmpty() && plan.offsets.isEmpty()
                ? (plan.repeated == null ? last : plan.repeated)
                : null;
    }

    private Commit buildCommit(IndexView view, PublicationPlan current, Lineage parent) {
        if (!parent.containsVersion(current.branch.getFork().getVersion())) {
            throw newForkConflict(parent, "it was restored to a version that lacks the fork version");
        }
        if (!current.offsets.isEmpty()) {
            current.record.getPublicationsList().forEach(earlier -> checkNotRestored(parent, earlier));
        }
        Commit.Builder commit = Commit.newBuilder()
                .setMessage(
                        publish.getMessage().isEmpty() ? "Publish branch " + publish.getBranch() : publish.getMessage())
                .addAllOffsets(current.offsets.stream()
                        .map(change -> rebaseOffset(view, current.record, parent, change))
                        .toList());
        current.tables.forEach(
                table -> commit.addChanges(table.buildChange(view, parent, detail -> newForkConflict(parent, detail))));
        return commit.build();
    }

    /** The branch's offsets also count the records of {@code earlier}, so their consumer would skip those that a restore has removed. */
    private void checkNotRestored(Lineage parent, PublicationEntry earlier) {
        long version = earlier.getReceipt().getVersion();
        if (!parent.containsVersion(version)
                || !earlier.getTablesList().stream()
                        .allMatch(table -> parent.forTable(Tables.encodeTableKey(parentName, table))
                                .containsVersion(version))) {
            throw newForkConflict(
                    parent,
                    "a restore has undone its publication as version %d, whose records its offsets would skip"
                            .formatted(version));
        }
    }

    /** Makes {@code change} expect the parent's value, if an earlier publication of the same branch has set it. */
    private OffsetChange rebaseOffset(IndexView view, BranchEntry record, Lineage parent, OffsetChange change) {
        if (record.getPublicationsCount() == 0) {
            return change;
        }
        long changedVersion = Offsets.findChangedVersion(view, parentName, change.getName(), parent);
        return record.getPublicationsList().stream()
                        .anyMatch(earlier -> earlier.getReceipt().getVersion() == changedVersion)
                ? change.toBuilder()
                        .setExpectedValue(Offsets.readValue(view, parentName, change.getName(), parent))
                        .build()
                : change;
    }

    private Lineage loadParent(IndexView view) {
        return Lineage.load(
                view, parentName, Databases.getDatabase(view, parentName).getVersion());
    }

    private FailureException newForkConflict(Lineage parent, String detail) {
        return newConflict(parent, "since the fork of branch '" + publish.getBranch() + "', " + detail);
    }

    private FailureException newConflict(Lineage parent, String detail) {
        return Databases.newConflict(FailureCode.VERSION_CONFLICT, parentName, parent.getDatabase(), detail);
    }
}
