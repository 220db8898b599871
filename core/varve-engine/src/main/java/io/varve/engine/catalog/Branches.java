package io.varve.engine.catalog;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.varve.engine.format.BranchEntry;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.Fork;
import io.varve.engine.format.UsageEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.state.Query;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.BranchNames;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.BranchDescriptor;
import io.varve.protocol.v1.BranchPage;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.CreateBranch;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates, lists and drops branches. {@link Inheritance} describes how one is read.
 *
 * <p>Invariant (R93): the parent's {@code fork_versions} has one element for each branch, because the decision that creates or drops
 * a branch writes both entries.
 */
public final class Branches {
    /** Keyed by the parent, the branch's name and the log position of its creation. */
    static final StateFamily<BranchEntry> BRANCHES = new StateFamily<>(Family.BRANCHES, BranchEntry.parser());

    /**
     * A branch's own block ids start at the next multiple of this, which its parent never reaches. So an id keeps its content
     * even if the branch is dropped, and created again at a later version.
     */
    private static final long BLOCK_ID_SPACING = 1_000_000_000_000L;

    /** An entry of {@link #BRANCHES}. {@code name} includes the parent's. */
    record Item(String name, long createPosition, BranchEntry entry) {
        static Item decode(Cursor cursor) {
            byte[] key = cursor.getKey();
            String parent = Keys.decodeName(key, 0);
            return new Item(
                    BranchNames.joinName(parent, Keys.decodeName(key, Keys.encode(parent).length)),
                    ByteBuffer.wrap(key).getLong(key.length - Long.BYTES),
                    BRANCHES.parseValue(cursor.getValue()));
        }
    }

    private Branches() {}

    public static Response createBranch(Decision decision, Request request) {
        IndexView view = decision.getView();
        String name = request.getDatabase();
        String parentName = BranchNames.getDatabase(name);
        CreateBranch create = request.getCreateBranch();
        DatabaseEntry parent = Databases.getDatabase(view, parentName);
        if (parent.hasPendingUpdate() || parent.getAwaitsFinalVersion()) {
            throw new FailureException(
                    FailureCode.DATABASE_READ_ONLY,
                    "Database '" + parentName
                            + "' is a copy whose update from a backup is incomplete, so it takes no branch");
        }
        DatabaseEntry previous = Databases.findEntry(view, name);
        if (previous != null && !previous.getDropped()) {
            throw new FailureException(FailureCode.DATABASE_EXISTS, "Database '" + name + "' already exists");
        }
        long forkVersion = create.hasForkVersion() ? create.getForkVersion() : parent.getVersion();
        new Retention(view, parentName, parent).checkRetained(forkVersion);
        if (parent.getForkVersionsCount() >= Limits.MAX_BRANCHES_PER_DATABASE) {
            throw new FailureException(
                    FailureCode.TOO_MANY_BRANCHES,
                    "Database '" + parentName + "' has reached the limit of " + Limits.MAX_BRANCHES_PER_DATABASE
                            + " branches");
        }
        long version = forkVersion;
        long firstBlockId = (parent.getNextBlockId() / BLOCK_ID_SPACING + 1) * BLOCK_ID_SPACING;
        if (previous != null) {
            PreparedCommits.undoIfPresent(decision, name, previous);
            version = Math.max(version, previous.getVersion() + 1);
            firstBlockId = Math.max(firstBlockId, previous.getNextBlockId());
        }
        DatabaseEntry.Builder branch = DatabaseEntry.newBuilder()
                .setVersion(version)
                .setFirstVersion(version)
                .setNextBlockId(firstBlockId)
                .setCreationTimeUs(decision.getLeaderUptimeMicros())
                .setUsage(UsageEntry.getDefaultInstance())
                .setHasDeletionVectors(parent.getHasDeletionVectors())
                .setFork(Fork.newBuilder()
                        .setVersion(forkVersion)
                        .setFirstBlockId(firstBlockId)
                        .setLogPosition(decision.getLogPosition())
                        .setHasPredecessor(previous != null)
                        .setParentBlockId(parent.getNextBlockId())
                        .setLacksInsertions(forkVersion + 1 < Retention.getHorizon(parent)));
        Databases.putDatabase(decision, parentName, parent.toBuilder().addForkVersions(forkVersion));
        CommitReceipt.Builder receipt = Databases.publishVersion(
                decision, request, branch, Manifest.newBuilder().setMessage("Branch from version " + forkVersion));
        BranchEntry.Builder entry = BranchEntry.newBuilder().setCreateTimeMs(receipt.getCommitTimeMs());
        if (create.hasMaxAgeMs()) {
            entry.setDeadlineMs(decision.getLeaseTimeMillis() + create.getMaxAgeMs());
        }
        BRANCHES.put(decision.getBatch(), encodeKey(name, decision.getLogPosition()), entry.build());
        return Response.newBuilder().setReceipt(receipt).build();
    }

    public static Response listBranches(Query query, Request request) {
        query.requireWholeLog();
        IndexView view = query.getView();
        BranchPage.Builder page = BranchPage.newBuilder();
        for (Item item :
                listLiveItems(view, request.getDatabase(), Databases.getDatabase(view, request.getDatabase()))) {
            DatabaseEntry branch = Databases.getDatabase(view, item.name());
            BranchDescriptor.Builder descriptor = page.addBranchesBuilder()
                    .setName(BranchNames.getBranch(item.name()))
                    .setForkVersion(branch.getFork().getVersion())
                    .setFirstVersion(branch.getFirstVersion())
                    .setLatestVersion(branch.getVersion())
                    .setCreateTimeMs(item.entry().getCreateTimeMs())
                    .setStoredBytes(branch.getUsage().getStoredBytes());
            if (item.entry().hasDeadlineMs()) {
                descriptor.setRemainingMs(Math.max(0, item.entry().getDeadlineMs() - query.getLeaseTimeMillis()));
            }
        }
        return Response.newBuilder().setBranchPage(page).build();
    }

    public static @Nullable DatabaseEntry findLiveBranch(IndexView view, String name) {
        DatabaseEntry branch = Databases.findEntry(view, name);
        return branch == null || branch.getDropped() ? null : branch;
    }

    /** Returns the full names of the branches of {@code parentName}, which need not exist. */
    public static List<String> listLiveNames(IndexView view, String parentName) {
        DatabaseEntry parent = Databases.findEntry(view, parentName);
        return parent == null ? List.of() : Lists.transform(listLiveItems(view, parentName, parent), Item::name);
    }

    /** Returns whether {@code parentName} has or had a branch. */
    public static boolean hasEverBranched(IndexView view, String parentName) {
        return view.scan(
                        Family.DATABASES,
                        Keys.getPrefixEnd(Keys.encode(parentName)),
                        Keys.encode(BranchNames.getNamesEnd(parentName)))
                .next();
    }

    /** Returns why the branches of {@code parentName} break the invariant, for {@code fsck}. */
    public static Optional<String> findDefect(IndexView view, String parentName) {
        DatabaseEntry parent = requireNonNull(Databases.findEntry(view, parentName));
        List<Long> retained = parent.getDropped()
                ? List.of()
                : parent.getForkVersionsList().stream().sorted().toList();
        List<Long> needed = listItems(view, parentName).stream()
                .filter(item -> !item.entry().hasDropPosition())
                .map(item -> Databases.getDatabase(view, item.name()).getFork().getVersion())
                .sorted()
                .toList();
        return retained.equals(needed)
                ? Optional.empty()
                : Optional.of(
                        "The branches have the fork versions " + needed + ", but the database retains " + retained);
    }

    /**
     * Returns the lowest block id that the leader may compact. A block that a branch shares stays stored anyway, and its rewrite on
     * one side would conflict with a change on the other.
     */
    static long findFirstUnsharedId(IndexView view, String name, DatabaseEntry database) {
        return listLiveItems(view, name, database).stream()
                .mapToLong(item ->
                        Databases.getDatabase(view, item.name()).getFork().getParentBlockId())
                .max()
                .orElse(database.getFork().getFirstBlockId());
    }

    /** Refuses the drop of a parent, or its update from a backup, because its branches would lose their fork versions. */
    static void checkNoBranches(IndexView view, String name, DatabaseEntry database) {
        if (database.getForkVersionsCount() > 0) {
            throw new FailureException(
                    FailureCode.DATABASE_IN_USE,
                    "Database '%s' has the branches %s; drop them first"
                            .formatted(
                                    name,
                                    Lists.transform(
                                            listLiveItems(view, name, database),
                                            item -> BranchNames.getBranch(item.name()))));
        }
    }

    /** Ends the retention of the fork version of {@code branch}, which {@code decision} drops. */
    static void releaseFork(Decision decision, String name, DatabaseEntry branch) {
        String parentName = BranchNames.getDatabase(name);
        DatabaseEntry parent = Databases.getDatabase(decision.getView(), parentName);
        List<Long> forkVersions = new ArrayList<>(parent.getForkVersionsList());
        checkState(
                forkVersions.remove(Long.valueOf(branch.getFork().getVersion())),
                "The fork version of '%s' is not retained",
                name);
        Databases.putDatabase(
                decision, parentName, parent.toBuilder().clearForkVersions().addAllForkVersions(forkVersions));
        BranchErasures.recordDrop(decision, name, branch, parent);
    }

    /** Returns the stored bytes of the parent of {@code name} and all its branches, except those of {@code name} itself. */
    static long countRelatedBytes(IndexView view, String name) {
        String parentName = BranchNames.getDatabase(name);
        return Stream.concat(
                        Stream.of(parentName),
                        listLiveItems(view, parentName, Databases.getDatabase(view, parentName)).stream()
                                .map(Item::name))
                .filter(other -> !other.equals(name))
                .mapToLong(
                        other -> Databases.getDatabase(view, other).getUsage().getStoredBytes())
                .sum();
    }

    static List<Item> listItems(IndexView view, String parentName) {
        byte[] parentKey = Keys.encode(parentName);
        List<Item> items = new ArrayList<>();
        Cursor cursor = view.scan(Family.BRANCHES, parentKey, Keys.getPrefixEnd(parentKey));
        while (cursor.next()) {
            items.add(Item.decode(cursor));
        }
        return items;
    }

    private static List<Item> listLiveItems(IndexView view, String parentName, DatabaseEntry parent) {
        return parent.getForkVersionsCount() == 0
                ? List.of()
                : listItems(view, parentName).stream()
                        .filter(item -> !item.entry().hasDropPosition())
                        .toList();
    }

    static byte[] encodeKey(String name, long createPosition) {
        return Keys.append(
                Keys.append(Keys.encode(BranchNames.getDatabase(name)), BranchNames.getBranch(name)), createPosition);
    }
}
