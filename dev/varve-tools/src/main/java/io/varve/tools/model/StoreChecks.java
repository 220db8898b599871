package io.varve.tools.model;

import com.google.common.collect.Sets;
import io.varve.cli.VarveCommand;
import io.varve.client.Database;
import io.varve.client.Erasure;
import io.varve.client.ExpiryRule;
import io.varve.client.VarveClient;
import io.varve.localcluster.JavaProcess;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.LogZone;
import io.varve.server.StoreReader;
import io.varve.storage.ByteRange;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import io.varve.table.MarkedRows;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Backup, restore, {@code fsck} and erasure. The commands run in processes of their own, as an operator runs them. */
final class StoreChecks {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    /** Leaves the first three bytes of a pattern. */
    private static final int PREFIX_SHIFT = 40;

    private final LocalCluster cluster;
    private final Path directory;
    private final RunReport report;

    /** The one tenant that is backed up, or all tenants for a backup of the cluster. */
    private final List<Tenant> backupTenants;

    /** For each tenant, a version that was acknowledged before the last complete backup began. */
    private Map<Tenant, Long> minBackupVersions = Map.of();

    StoreChecks(LocalCluster cluster, Path directory, RunReport report, List<Tenant> backupTenants) {
        this.cluster = cluster;
        this.directory = directory;
        this.report = report;
        this.backupTenants = backupTenants;
    }

    /** Creates or updates the backup, which no injected fault may fail. */
    void createBackup(String phase) {
        Map<Tenant, Long> versions = backupTenants.stream()
                .collect(Collectors.toMap(tenant -> tenant, tenant -> tenant.history.getLatestVersion()));
        Stream<String> arguments =
                Stream.of("backup", "create", "--store=" + cluster.getStoreUri(), "--to=" + getUri("backup"));
        runCommand(Stream.concat(
                        arguments,
                        isClusterBackup() ? Stream.empty() : Stream.of(backupTenants.get(0).name, "--without-branches"))
                .toArray(String[]::new));
        minBackupVersions = versions;
        report.countEvent("backup." + phase);
    }

    /** Restores the backup, and records all its versions in the histories of their tenants. */
    void restoreBackup(VarveClient client) {
        if (minBackupVersions.isEmpty()) {
            createBackup("after_load");
        }
        String source = "--from=" + getUri("backup");
        if (isClusterBackup()) {
            runCommand("backup", "restore", source, "--store=" + getUri("restored"));
            runCommand("fsck", "--store=" + getUri("restored"));
            try (ObjectStore store =
                            ObjectStores.open(directory.resolve("restored").toUri());
                    StoreReader reader = StoreReader.open(store);
                    VarveClient restored = VarveClient.connect(reader)) {
                backupTenants.forEach(tenant -> readRestored(tenant, restored.getDatabase(tenant.name)));
            }
        } else {
            runCommand("backup", "restore", source, "--as=copy", "--endpoints=" + cluster.getEndpoints());
            readRestored(backupTenants.get(0), client.getDatabase("copy"));
        }
    }

    void runFsck() {
        runCommand("fsck", "--store=" + cluster.getStoreUri());
    }

    /** Erases all but the latest version. The stores must then hold its raw blocks, and no other of {@code tenant}. */
    void eraseVersions(VarveClient client, Tenant tenant) throws InterruptedException {
        Database database = client.getDatabase(tenant.name);
        database.listTags().toList().forEach(tag -> database.deleteTag(tag.name()));
        // The base version of an abandoned transaction would not expire before its lease.
        database.listTransactions().toList().forEach(transaction -> database.abortTransaction(transaction.id()));
        database.newCommit().createTableIfAbsent(RawActions.TABLE).commit();
        MarkedRows.removeAllRows(database, "");
        database.expireVersions(ExpiryRule.keepVersions(1));
        if (!isClusterBackup()) {
            client.forceDropDatabase("copy");
            awaitErasure(client.getDatabase("copy"));
        }
        awaitErasure(database);
        Set<Long> liveMarkers = new HashSet<>();
        database.getSnapshot()
                .scanBlocks(RawActions.TABLE)
                .forEach(block -> liveMarkers.addAll(RawActions.findMarkers(ByteBuffer.wrap(block.getContent()))));
        Set<Long> storedMarkers = searchStores(RawActions::findMarkers);
        Set<Long> remaining = Sets.intersection(storedMarkers, tenant.committedMarkers);
        if (!remaining.equals(liveMarkers)) {
            throw new ModelViolation("The stores have the raw blocks %s; expected %s", remaining, liveMarkers);
        }
        report.events().add("erasure.erased_blocks", tenant.committedMarkers.size() - liveMarkers.size());
    }

    /** Returns those of {@code patterns} that a store has as eight consecutive bytes. */
    Set<Long> findPatterns(Set<Long> patterns) {
        // The set is too slow for a lookup at each byte.
        BitSet prefixes = new BitSet();
        patterns.forEach(pattern -> prefixes.set((int) (pattern >>> PREFIX_SHIFT)));
        return searchStores(bytes -> IntStream.rangeClosed(bytes.position(), bytes.limit() - Long.BYTES)
                .mapToLong(bytes::getLong)
                .filter(value -> prefixes.get((int) (value >>> PREFIX_SHIFT)) && patterns.contains(value))
                .boxed()
                .collect(Collectors.toSet()));
    }

    private Set<Long> searchStores(Function<ByteBuffer, Set<Long>> search) {
        Set<Long> found = new HashSet<>(searchStore(cluster.openStore(), search));
        for (LogZone zone : cluster.getLogZones()) {
            found.addAll(searchStore(ObjectStores.open(zone.storeUri()), search));
        }
        return found;
    }

    private static void awaitErasure(Database database) throws InterruptedException {
        awaitErasure(database, database.getErasure());
    }

    static void awaitErasure(Database database, Erasure erasure) throws InterruptedException {
        if (!erasure.awaitCompletion(TIMEOUT)) {
            throw new ModelViolation("The erasure of '%s' took more than %s", database.getName(), TIMEOUT);
        }
    }

    /** Closes {@code store}. */
    private static Set<Long> searchStore(ObjectStore store, Function<ByteBuffer, Set<Long>> search) {
        Set<Long> markers = new HashSet<>();
        try (store) {
            String continuation = null;
            do {
                ListPage page = store.list("", continuation).join();
                page.entries()
                        .forEach(entry -> store.get(entry.key(), ByteRange.all())
                                .join()
                                .ifPresent(object -> markers.addAll(search.apply(object.bytes()))));
                continuation = page.continuation();
            } while (continuation != null);
        }
        return markers;
    }

    private void readRestored(Tenant tenant, Database database) {
        List<Long> versions =
                new VersionReader("a read of the restored backup", tenant.history).readAllVersions(database);
        long minVersion = minBackupVersions.getOrDefault(tenant, 0L);
        if (versions.get(0) < minVersion) {
            throw new ModelViolation(
                    "The backup of '%s' ends at version %s, but began after %s",
                    tenant.name, versions.get(0), minVersion);
        }
        report.events().add("read.restored_version", versions.size());
    }

    private boolean isClusterBackup() {
        return backupTenants.size() > 1;
    }

    private String getUri(String name) {
        return directory.resolve(name).toUri().toString();
    }

    private void runCommand(String... arguments) {
        try (JavaProcess process = cluster.startWorker(
                "command", VarveCommand.class, ModelSettings.listJvmOptions(1024), List.of(arguments))) {
            String output = Stream.generate(process::readLine)
                    .takeWhile(line -> line != null)
                    .collect(Collectors.joining("\n"));
            if (process.waitForExit(TIMEOUT) != 0) {
                throw new ModelViolation(
                        "'varve %s' failed: %s\n%s", String.join(" ", arguments), process.readLogTail(), output);
            }
        }
    }
}
