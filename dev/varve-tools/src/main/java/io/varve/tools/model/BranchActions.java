package io.varve.tools.model;

import io.varve.client.BranchOptions;
import io.varve.client.CommitResult;
import io.varve.client.NotFoundException;
import io.varve.client.PublishBuilder;
import io.varve.protocol.RequestId;
import io.varve.table.RewriteResult;
import io.varve.table.WriteOptions;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes branches through their life, one at a time: the creation, the actions of any writer, a publication and the drop. Each branch is a
 * {@link Tenant}, whose model starts with the parent's state at the fork version.
 */
final class BranchActions {
    private static final String SHORT_LIVED_NAME = "staging";
    private static final String LONG_LIVED_NAME = "archive";

    private final ModelClient parent;

    /** It is created once and never published, so it depends on its fork version through all of the parent's expiries. */
    private @Nullable Tenant longLived;

    /** A job that adds one raw block. */
    private record KeyedJob(String key) {
        byte[] getContent() {
            return key.getBytes(StandardCharsets.UTF_8);
        }
    }

    BranchActions(ModelClient parent) {
        this.parent = parent;
    }

    Optional<Tenant> getLongLivedBranch() {
        return Optional.ofNullable(longLived);
    }

    void runBranch() {
        if (longLived == null && parent.tenant().history.getLatestVersion() >= 10) {
            longLived = createBranch(LONG_LIVED_NAME).map(ModelClient::tenant).orElse(null);
        } else if (longLived != null) {
            runActions(parent.withTenant(longLived), /* changesColumns= */ true);
        }
        KeyedJob inherited = new KeyedJob(RequestId.generate().toString());
        Optional<RewriteResult> inheritedResult = runJob(parent, inherited);
        createBranch(SHORT_LIVED_NAME).ifPresent(branch -> {
            try {
                inheritedResult
                        .filter(result -> result.version() <= branch.tenant().forkVersion)
                        .ifPresent(result -> requireReplay(branch, inherited, result.version()));
                changeAndPublish(branch);
            } finally {
                dropBranch(branch.tenant());
            }
        });
    }

    private void dropBranch(Tenant branch) {
        try {
            ModelClient.retryDuringOutage(() -> parent.client().forceDropDatabase(branch.name));
        } catch (NotFoundException e) {
            parent.report().countEvent("uncertain.branch_drop");
        }
    }

    private Optional<ModelClient> createBranch(String name) {
        long latestVersion = parent.getLatestSnapshot().getVersion();
        BranchOptions base = BranchOptions.DEFAULT.withRequestId(RequestId.generate());
        BranchOptions options = parent.random().nextInt(4) == 0
                ? base.withForkVersion(Math.max(0, latestVersion - parent.drawLogUniform(10)))
                : base;
        String branchName = parent.getDatabase().getBranch(name).getName();
        // The outcome of a creation is recorded under the branch's name.
        return parent.withTenant(parent.tenant().newBranch(branchName, 0, 0))
                .runJob(
                        WriteOptions.DEFAULT.withRequestId(options.requestId()),
                        () -> ModelClient.toResult(parent.getDatabase().createBranch(name, options)))
                .map(result -> {
                    long forkVersion = ModelClient.retryDuringOutage(parent.getDatabase()::listBranches).stream()
                            .filter(listed -> listed.name().equals(name) && listed.firstVersion() == result.version())
                            .findFirst()
                            .orElseThrow(() -> new ModelViolation(
                                    "Branch '%s' is not listed with version %s", name, result.version()))
                            .forkVersion();
                    if (options.forkVersion() == null
                            ? forkVersion < latestVersion
                            : forkVersion != options.forkVersion()) {
                        throw new ModelViolation(
                                "A branch with %s forked at version %s, after version %s",
                                options, forkVersion, latestVersion);
                    }
                    Tenant branch = parent.tenant().newBranch(branchName, forkVersion, result.version());
                    parent.tenant()
                            .history
                            .recordCheck(
                                    "branch " + name,
                                    forkVersion,
                                    states -> branch.history.compareWithModel(DatabaseState.getLatest(states)));
                    parent.report().countEvent("branch.created");
                    return parent.withTenant(branch);
                });
    }

    private void changeAndPublish(ModelClient branch) {
        boolean publishes = parent.random().nextInt(5) > 0;
        KeyedJob job = new KeyedJob(RequestId.generate().toString());
        boolean hasJob = runJob(branch, job).filter(result -> publishes).isPresent();
        // The model cannot tell a column from a later one with its name, which it would need for the parent's new rows.
        runActions(branch, /* changesColumns= */ !publishes);
        // A restore on the branch can have undone the job, and its key then stays there.
        boolean hasRestore = branch.getLatestSnapshot().getRestoreVersion() > 0;
        boolean repeatsKey = hasJob
                && !hasRestore
                && parent.random().nextInt(8) == 0
                && runJob(parent, job).isPresent();
        if (publishes) {
            publishBranch(branch.tenant()).ifPresent(version -> {
                if (repeatsKey) {
                    throw new ModelViolation(
                            "Version %s published the key %s, which the parent had committed", version, job.key());
                }
                if (hasJob && !hasRestore) {
                    requireReplay(parent, job, version);
                }
            });
        }
        readLatestVersion(branch);
    }

    private void runActions(ModelClient branch, boolean changesColumns) {
        TableActions table = new TableActions(branch);
        RawActions raw = new RawActions(branch);
        List<Runnable> actions = Stream.of(
                        Collections.<Runnable>nCopies(12, table::commitTransaction),
                        Collections.<Runnable>nCopies(changesColumns ? 4 : 0, table::changeColumn),
                        Collections.<Runnable>nCopies(3, raw::addBlocks),
                        Collections.<Runnable>nCopies(3, raw::removeBlock),
                        Collections.<Runnable>nCopies(3, new RetentionActions(branch)::expireVersions),
                        List.<Runnable>of(
                                table::appendBatches,
                                table::compactTable,
                                table::dropTable,
                                raw::restoreVersion,
                                raw::restoreTable))
                .flatMap(List::stream)
                .toList();
        for (int count = branch.drawLogUniform(4); count > 0; count--) {
            try {
                branch.drawElement(actions).run();
            } catch (RuntimeException e) {
                branch.requireExpectedError(e);
            }
        }
        readLatestVersion(branch);
    }

    private static void readLatestVersion(ModelClient branch) {
        new VersionReader("a read of a branch", branch.tenant().history).readVersion(branch.getLatestSnapshot());
        branch.report().countEvent("read.branch_version");
    }

    private Optional<Long> publishBranch(Tenant branch) {
        RequestId requestId = RequestId.generate();
        PublishBuilder publication =
                parent.getDatabase().newPublication(SHORT_LIVED_NAME).requestId(requestId);
        Optional<Long> version = parent.runJob(
                        WriteOptions.DEFAULT.withRequestId(requestId), () -> ModelClient.toResult(publication.commit()))
                .map(RewriteResult::version);
        version.ifPresent(published -> parent.tenant()
                .history
                .recordCommit("publication of version " + branch.history.getLatestVersion(), published, earlier -> {
                    DatabaseState fork = earlier.get((int) branch.forkVersion);
                    return DatabaseState.getLatest(earlier)
                            .applyDifference(fork, branch.history.compareWithModel(fork));
                }));
        parent.report().countEvent(version.isPresent() ? "branch.published" : "branch.not_published");
        return version;
    }

    private static Optional<RewriteResult> runJob(ModelClient client, KeyedJob job) {
        Optional<RewriteResult> result = client.runJob(
                WriteOptions.DEFAULT.withIdempotencyKey(job.key()), () -> ModelClient.toResult(commitJob(client, job)));
        result.ifPresent(committed -> client.tenant()
                .history
                .recordCommit("keyed block", committed.version(), earlier -> {
                    DatabaseState state = DatabaseState.getLatest(earlier);
                    List<Row> rows = new ArrayList<>(state.getRows(RawActions.TABLE));
                    rows.add(Row.ofRawBlock(job.getContent()));
                    return state.withTable(RawActions.TABLE, new DatabaseState.TableState(List.of(), rows));
                }));
        return result;
    }

    private static void requireReplay(ModelClient client, KeyedJob job, long version) {
        // A resolve would return a request id that only the other side's ledger has.
        CommitResult result = ModelClient.retryDuringOutage(() -> commitJob(client, job));
        if (!result.replayed() || result.version() != version) {
            throw new ModelViolation(
                    "The job %s of version %s had the result %s in '%s'",
                    job.key(), version, result, client.tenant().name);
        }
        client.report().countEvent("branch.key_replayed");
    }

    private static CommitResult commitJob(ModelClient client, KeyedJob job) {
        return client.getDatabase()
                .newCommit()
                .addBlock(RawActions.TABLE, job.getContent())
                .idempotencyKey(job.key())
                .commit();
    }
}
