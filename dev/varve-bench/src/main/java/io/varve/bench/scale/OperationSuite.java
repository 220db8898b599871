package io.varve.bench.scale;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.client.BranchOptions;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.RequestIdentity;
import io.varve.client.TableDiff;
import io.varve.client.VarveClient;
import io.varve.client.VersionInfo;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.localcluster.LocalCluster;
import io.varve.protocol.RequestId;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.storage.ObjectStore;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Runs every kind of operation on one large database, each on random versions so that few of its pages are cached. */
final class OperationSuite {
    static final int LISTED_ENTRY_COUNT = 10_000;
    private static final int DIFF_VERSION_COUNT = 100;

    private final VarveClient client;
    private final LocalCluster cluster;
    private final KeyedDatabase subject;
    private final Database database;
    private final OperationTimer timer;

    OperationSuite(Deployment deployment, KeyedDatabase subject, PrintWriter progress) {
        this.client = deployment.getClient();
        this.cluster = deployment.findLocalCluster().orElseThrow();
        this.subject = subject;
        this.database = subject.getDatabase();
        this.timer = new OperationTimer(cluster, progress);
    }

    /** Leaves the database restored and expired. */
    Report measureOperations() {
        timer.waitForMerges();
        measureSnapshots();
        measureLookups();
        measureListings();
        timer.measureOperation("fsck", 1, index -> checkStore());
        measureMutations();
        return timer.getReport();
    }

    private void measureSnapshots() {
        timer.measureOperation("latest_snapshot", index -> subject.verifyHead(database.getSnapshot()));
        timer.measureOperation("snapshot_by_version", index -> database.getSnapshot(subject.drawVersion()));
        List<VersionInfo> versions = drawVersions();
        timer.measureOperation("snapshot_by_time", index -> {
            Instant time = versions.get(index).commitTime();
            checkResult(
                    "The commit time of a snapshot", database.getSnapshot(time).getCommitTime(), time);
        });
        timer.measureOperation(
                "create_tag",
                index -> database.createTag("tag-" + index, versions.get(index).version()));
        timer.measureOperation(
                "snapshot_by_tag",
                index -> checkResult(
                        "The version of a tag",
                        database.getSnapshot("tag-" + index).getVersion(),
                        versions.get(index).version()));
    }

    private void measureLookups() {
        List<VersionInfo> versions = drawVersions();
        timer.measureOperation("read_block", index -> subject.verifyBlock(versions.get(index)));
        measureOutcomes(
                "outcome_by_key", versions, version -> RequestIdentity.ofIdempotencyKey(version.idempotencyKey()));
        measureOutcomes(
                "outcome_by_request_id",
                versions,
                version -> RequestIdentity.ofRequestId(RequestId.parse(version.requestId())));
    }

    private void measureOutcomes(
            String name, List<VersionInfo> versions, Function<VersionInfo, RequestIdentity> identifier) {
        timer.measureOperation(
                name,
                index -> checkResult(
                        "The version of an outcome",
                        database.getOutcome(identifier.apply(versions.get(index)))
                                .commit()
                                .map(CommitResult::version),
                        Optional.of(versions.get(index).version())));
    }

    private void measureListings() {
        timer.measureOperation(
                "list_tables",
                index -> checkSize(database.getSnapshot(drawLateVersion()).listTables(), 1));
        timer.measureOperation("list_databases", 3, index -> client.listDatabases());
        timer.measureOperation(
                "list_history",
                3,
                index -> checkSize(
                        database.listHistory(1, drawLateVersion()).limit(LISTED_ENTRY_COUNT), LISTED_ENTRY_COUNT));
        // A second listing would find the same pages in the cache.
        timer.measureOperation(
                "list_blocks",
                1,
                index -> checkSize(
                        database.getSnapshot(drawLateVersion())
                                .listBlocks(LoadSpec.TABLE)
                                .limit(LISTED_ENTRY_COUNT),
                        LISTED_ENTRY_COUNT));
        timer.measureOperation("diff", 3, index -> {
            long version = drawLateVersion();
            TableDiff table = database.diff(version - DIFF_VERSION_COUNT, version)
                    .listTables()
                    .get(0);
            checkResult("The added block count of a diff", table.addedBlockCount(), (long) DIFF_VERSION_COUNT);
        });
    }

    private void measureBranches() {
        List<VersionInfo> versions = drawVersions();
        timer.measureOperation(
                "create_branch",
                index -> database.createBranch(
                        "branch-" + index,
                        index % 2 == 0
                                ? BranchOptions.DEFAULT
                                : BranchOptions.DEFAULT.withForkVersion(
                                        versions.get(index).version())));
        timer.measureOperation(
                "list_branch_blocks",
                1,
                index -> checkSize(
                        database.getBranch("branch-0")
                                .getSnapshot()
                                .listBlocks(LoadSpec.TABLE)
                                .limit(LISTED_ENTRY_COUNT),
                        LISTED_ENTRY_COUNT));
        timer.measureOperation(
                "branch_commit",
                index -> database.getBranch("branch-" + index)
                        .newCommit()
                        .addBlock("branched", new byte[] {(byte) index})
                        .commit());
        timer.measureOperation(
                "publish_branch",
                index -> database.newPublication("branch-" + index).commit());
        timer.measureOperation("drop_branch", index -> database.dropBranch("branch-" + index));
    }

    private void measureMutations() {
        long[] versions = LongStream.generate(subject::drawVersion)
                .distinct()
                .limit(OperationTimer.SAMPLE_COUNT)
                .sorted()
                .toArray();
        timer.measureOperation("commit", index -> subject.newCommit().commit());
        measureBranches();
        timer.measureOperation(
                "replace_old_block",
                index -> subject.newCommit()
                        .removeBlock(LoadSpec.TABLE, versions[index])
                        .commit());
        timer.measureOperation(
                "restore", index -> database.newRestore(versions[index]).commit());
        timer.measureOperation("expire", index -> database.expireVersions(versions[index]));
    }

    private void checkStore() {
        try (ObjectStore store = cluster.openStore();
                SystemEnvironment environment = new SystemEnvironment("bench-fsck", 1, 2)) {
            FsckReport report = Fsck.checkStore(store, environment).join();
            checkState(!report.isDamaged(), "fsck found damage: %s", report.findings());
        }
    }

    private List<VersionInfo> drawVersions() {
        return LongStream.generate(subject::drawVersion)
                .limit(OperationTimer.SAMPLE_COUNT)
                .mapToObj(version -> Iterables.getOnlyElement(database.listHistory(version, version)))
                .toList();
    }

    private long drawLateVersion() {
        return Math.max(LISTED_ENTRY_COUNT, subject.drawVersion());
    }

    private static void checkSize(Iterable<?> listing, int expectedSize) {
        checkResult("The size of a listing", Iterables.size(listing), expectedSize);
    }

    private static <T> void checkResult(String subject, T actual, T expected) {
        checkState(Objects.equals(actual, expected), "%s is %s; expected %s", subject, actual, expected);
    }
}
