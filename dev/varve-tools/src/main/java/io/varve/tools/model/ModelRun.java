package io.varve.tools.model;

import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.Uninterruptibles;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.client.VersionExpiredException;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.Polling;
import io.varve.server.StoreReader;
import io.varve.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** One seed of the model test: concurrent clients use every feature of a cluster of real processes, which fail meanwhile. */
final class ModelRun {
    private static final int WRITERS_PER_TENANT = 3;

    /** On a busy machine the load continues after its duration, until each database has this many versions. */
    private static final int MIN_VERSION_COUNT = 50;

    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(5);

    private final ModelSettings settings;
    private final Path directory;
    private final SplittableRandom random;
    private final RunReport report = new RunReport();
    private final Tenant expiringTenant = new Tenant("expiring", /* expires= */ true);
    private final List<Tenant> tenants = List.of(expiringTenant, new Tenant("retained", /* expires= */ false));
    private final List<BranchActions> branchActions = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean isStopping;

    private ModelRun(long seed, Path directory) {
        settings = ModelSettings.drawSettings(seed);
        this.directory = directory;
        random = new SplittableRandom(seed);
    }

    /** The seed fixes the settings and each thread's choices, but not how the threads interleave. */
    static RunReport runSeed(long seed, Path directory, Duration duration) {
        ModelRun run = new ModelRun(seed, directory);
        try (LocalCluster cluster = LocalCluster.start(run.settings.toClusterConfig(directory));
                VarveClient client = VarveClient.connect(cluster.getConnectionString())) {
            run.runPhases(cluster, client, duration);
        } catch (RuntimeException | IOException | InterruptedException e) {
            run.report.recordViolation(run.settings.toString(), e);
        }
        return run.report;
    }

    private void runPhases(LocalCluster cluster, VarveClient client, Duration duration)
            throws IOException, InterruptedException {
        StoreChecks storeChecks = new StoreChecks(
                cluster, directory, report, random.nextBoolean() ? tenants : List.of(tenants.get(random.nextInt(2))));
        for (Tenant tenant : tenants) {
            client.createDatabase(tenant.name);
            new RetentionActions(newClient(tenant, client)).startPolicies();
        }
        runLoad(cluster, storeChecks, duration);
        if (!report.violations().isEmpty()) {
            return;
        }
        for (Tenant tenant : tenants) {
            new RetentionActions(newClient(tenant, client)).stopPolicies();
        }
        if (settings.losesSecondZone()) {
            new ClusterFaults(cluster, random.split(), report)
                    .loseZoneAfterRecovery((settings.getLostZoneIndex() + 1) % 3);
        }
        // The memory of a node could hide that the store lacks something.
        try (ObjectStore store = cluster.openStore();
                StoreReader reader = StoreReader.open(store);
                VarveClient storeClient = VarveClient.connect(reader)) {
            Stream.concat(tenants.stream(), listBranches().stream())
                    .forEach(tenant -> readRetainedVersions(tenant, random.nextBoolean() ? client : storeClient));
        }
        storeChecks.restoreBackup(client);
        tenants.forEach(tenant -> tenant.history.compareWithModel(DatabaseState.EMPTY));
        if (settings.awaitsErasure()) {
            // The branch retains a version that has expired.
            listBranches().forEach(branch -> client.forceDropDatabase(branch.name));
            runErasures(client, storeChecks);
        }
        storeChecks.runFsck();
        cluster.getNodes().forEach(node -> node.getProcess().checkAlive());
        checkNodeLogs(cluster);
    }

    /** The erasures take minutes, so they run concurrently, each in its own database. */
    private void runErasures(VarveClient client, StoreChecks storeChecks) throws InterruptedException {
        Map<String, ErasureActions.Step> steps = ImmutableMap.of(
                "upserted", ErasureActions::eraseBesideUpserts,
                "published", actions -> actions.eraseBranch(/* isRefused= */ false, /* publishesMarks= */ false),
                "marked", actions -> actions.eraseBranch(/* isRefused= */ false, /* publishesMarks= */ true),
                "refused", actions -> actions.eraseBranch(/* isRefused= */ true, /* publishesMarks= */ true));
        steps.forEach((name, step) -> {
            SplittableRandom stepRandom = random.split();
            startThread("The erasure of '" + name + "'", () -> {
                try {
                    step.runErasure(new ErasureActions(client, name, stepRandom, report, storeChecks::findPatterns));
                } catch (InterruptedException e) {
                    throw new IllegalStateException(e);
                }
            });
        });
        try {
            storeChecks.eraseVersions(client, expiringTenant);
        } finally {
            threads.forEach(Uninterruptibles::joinUninterruptibly);
        }
    }

    private void runLoad(LocalCluster cluster, StoreChecks storeChecks, Duration duration) throws InterruptedException {
        VarveClient.Builder builder = VarveClient.builder().endpoints(cluster.getConnectionString());
        if (settings.clientTimeout() != null) {
            builder.timeout(settings.clientTimeout());
        }
        try (VarveClient first = builder.build();
                VarveClient second = builder.build()) {
            for (Tenant tenant : tenants) {
                for (int index = 0; index < WRITERS_PER_TENANT; index++) {
                    startWriter(newClient(tenant, index == 0 ? first : second));
                }
                ModelClient branchClient = newClient(tenant, second);
                BranchActions actions = new BranchActions(branchClient);
                branchActions.add(actions);
                startClientLoop(branchClient, actions::runBranch);
            }
            startExpiries(newClient(expiringTenant, first));
            startFollower(newClient(expiringTenant, first));
            startLoop("node faults", new ClusterFaults(cluster, random.split(), report)::failNodeOrStore);
            if (settings.hasZones()) {
                ClusterFaults zoneFaults = new ClusterFaults(cluster, random.split(), report);
                startLoop("zone faults", () -> zoneFaults.failZone(settings.getLostZoneIndex()));
            }
            startLoop("backup", () -> {
                Uninterruptibles.sleepUninterruptibly(duration.dividedBy(4));
                if (!isStopping) {
                    storeChecks.createBackup("under_load");
                }
            });
            try {
                Thread.sleep(duration.toMillis());
                Polling.waitUntil(
                        MIN_VERSION_COUNT + " versions of each database",
                        PROGRESS_TIMEOUT,
                        () -> !report.violations().isEmpty()
                                || tenants.stream()
                                        .allMatch(tenant -> tenant.history.getLatestVersion() >= MIN_VERSION_COUNT));
            } finally {
                isStopping = true;
                threads.forEach(Uninterruptibles::joinUninterruptibly);
            }
        }
    }

    private List<Tenant> listBranches() {
        return branchActions.stream()
                .flatMap(actions -> actions.getLongLivedBranch().stream())
                .toList();
    }

    private ModelClient newClient(Tenant tenant, VarveClient client) {
        return new ModelClient(tenant, client, random.split(), report);
    }

    private void startWriter(ModelClient client) {
        TableActions table = new TableActions(client);
        RawActions raw = new RawActions(client);
        RetentionActions retention = new RetentionActions(client);
        List<Runnable> actions = Stream.of(
                        Collections.<Runnable>nCopies(80, table::commitTransaction),
                        Collections.<Runnable>nCopies(24, table::appendBatches),
                        Collections.<Runnable>nCopies(10, table::changeColumn),
                        Collections.<Runnable>nCopies(6, table::compactTable),
                        Collections.<Runnable>nCopies(1, table::dropTable),
                        Collections.<Runnable>nCopies(16, raw::addBlocks),
                        Collections.<Runnable>nCopies(8, raw::removeBlock),
                        Collections.<Runnable>nCopies(4, raw::restoreVersion),
                        Collections.<Runnable>nCopies(6, raw::restoreTable),
                        Collections.<Runnable>nCopies(4, retention::changeTag),
                        Collections.<Runnable>nCopies(1, () -> retention.applyQuota(table::commitTransaction)))
                .flatMap(List::stream)
                .toList();
        startClientLoop(client, () -> client.drawElement(actions).run());
    }

    private void startExpiries(ModelClient client) {
        RetentionActions retention = new RetentionActions(client);
        startClientLoop(client, () -> {
            // Bursts meet the rewrites, and the pauses between them let the follower read.
            int delayMillis = client.random().nextInt(20) == 0 ? 2000 : client.drawLogUniform(200);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(delayMillis));
            retention.expireVersions();
        });
    }

    /** Reads each version before it expires, if it can. */
    private void startFollower(ModelClient client) {
        VersionReader reader = new VersionReader("a read during the run", client.tenant().history);
        AtomicLong nextVersion = new AtomicLong();
        startClientLoop(client, () -> {
            if (nextVersion.get() > client.tenant().history.getLatestVersion()) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
                return;
            }
            try {
                reader.readVersion(client.getDatabase().getSnapshot(nextVersion.get()));
                report.countEvent("read.version_before_expiry");
                nextVersion.incrementAndGet();
            } catch (VersionExpiredException e) {
                // The oldest retained version is the next to expire, so it would fail again.
                long version =
                        Math.max(nextVersion.get() + 1, client.tenant().history.getLatestVersion());
                report.events().add("read.version_missed", (int) (version - nextVersion.getAndSet(version)));
            }
        });
    }

    private void startClientLoop(ModelClient client, Runnable step) {
        startLoop("A client of '" + client.tenant().name + "'", () -> {
            try {
                step.run();
            } catch (RuntimeException e) {
                client.requireExpectedError(e);
            }
        });
    }

    private void startLoop(String name, Runnable step) {
        startThread(name, () -> {
            while (!isStopping) {
                step.run();
            }
        });
    }

    private void startThread(String name, Runnable task) {
        Thread thread = new Thread(task);
        thread.setUncaughtExceptionHandler((failed, error) -> report.recordViolation(name, error));
        thread.start();
        threads.add(thread);
    }

    private void readRetainedVersions(Tenant tenant, VarveClient client) {
        Database database = client.getDatabase(tenant.name);
        long minVersion = tenant.history.getLatestVersion();
        VersionReader reader = new VersionReader("the final read", tenant.history);
        List<Long> versions = reader.readAllVersions(database);
        database.listTags().forEach(tag -> reader.readVersion(database.getSnapshot(tag.name())));
        if (versions.get(0) < minVersion || (!tenant.expires && versions.size() <= versions.get(0))) {
            throw new ModelViolation(
                    "Database '%s' has %s versions up to %s, after version %s was acknowledged",
                    tenant.name, versions.size(), versions.get(0), minVersion);
        }
        report.events().add("read.final_version", versions.size());
        database.listHistory().stream()
                .filter(version -> version.message().equals("Compact by policy"))
                .forEach(version -> report.countEvent("commit.automatic_compaction"));
    }

    /** An automatic compaction has no client that could report its failed proof. */
    private void checkNodeLogs(LocalCluster cluster) throws IOException {
        for (String name :
                cluster.getNodes().stream().map(node -> node.getName() + ".log").toList()) {
            for (String line : Files.readAllLines(directory.resolve(name))) {
                if (line.contains("VerifyException") || line.contains(" ERROR ")) {
                    throw new ModelViolation("%s has the line: %s", name, line);
                }
            }
        }
    }
}
