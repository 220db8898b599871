package io.varve.engine.backup;

import static com.google.common.base.Preconditions.checkState;

import io.varve.engine.format.BackupFooter;
import io.varve.engine.format.StoreIdentity;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.identity.StoreAdmission;
import io.varve.engine.store.StoreLocation;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.ObjectStore;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the store that a backup reads from its copies, so that a copy never replaces the backup of the original.
 *
 * @param location the URI and the fingerprint. The URI lacks its query, which differs between the hosts that reach one store
 * @param adoptionIds those of the store's identity, or none if a node would refuse this store (R42)
 * @param legacyLocation what release 0.4.0 recorded as the location of this store, or an empty string
 * @param legacyCreationTime when this store received the {@code cluster} object of an earlier release
 */
record BackupSource(
        long clusterId,
        String location,
        List<Long> adoptionIds,
        String legacyLocation,
        Optional<Instant> legacyCreationTime) {
    /** Only reads {@code store}. {@code uri} may be empty. */
    static CompletableFuture<BackupSource> describeStore(ObjectStore store, String uri, ClusterIdentity cluster) {
        String path = StoreLocation.removeQuery(StoreLocation.resolveUri(uri));
        StoreIdentity identity = cluster.footer().getIdentity();
        if (identity.getAdoptionIdsCount() == 0) {
            return FingerprintedStore.readFingerprint(store, ClusterIdentity.KEY)
                    .thenApply(fingerprint -> formatLocation(path, fingerprint))
                    .thenCombine(
                            FingerprintedStore.readWriteTime(store, ClusterIdentity.KEY),
                            (location, time) ->
                                    new BackupSource(cluster.clusterId(), location, List.of(), location, time));
        }
        return StoreAdmission.readFingerprint(store)
                .thenApply(fingerprint -> describeAdmittedStore(identity, path, fingerprint));
    }

    private static BackupSource describeAdmittedStore(StoreIdentity identity, String path, String fingerprint) {
        String location = formatLocation(path, fingerprint);
        boolean hasRecordedPath = path.isEmpty()
                || identity.getLocationsCount() == 0
                || identity.getLocationsList().stream()
                        .map(StoreLocation::removeQuery)
                        .anyMatch(path::equals);
        if (!hasRecordedPath
                || !identity.getSuccessorUri().isEmpty()
                || !StoreAdmission.matchesFingerprint(identity, fingerprint)) {
            return new BackupSource(identity.getClusterId(), location, List.of(), "", Optional.empty());
        }
        return new BackupSource(
                identity.getClusterId(),
                location,
                identity.getAdoptionIdsList(),
                identity.hasLegacyFingerprint() ? formatLocation(path, identity.getLegacyFingerprint()) : "",
                identity.hasLegacyWriteTimeMs()
                        ? Optional.of(Instant.ofEpochMilli(identity.getLegacyWriteTimeMs()))
                        : Optional.empty());
    }

    private static String formatLocation(String path, String fingerprint) {
        return path + (fingerprint.isEmpty() ? "" : " (" + fingerprint + ")");
    }

    BackupFooter.Builder recordIn(BackupFooter.Builder backup) {
        backup.setClusterId(clusterId).setSourceLocation(location).clearAdoptionId();
        return adoptionIds.isEmpty() ? backup : backup.setAdoptionId(adoptionIds.get(adoptionIds.size() - 1));
    }

    /** Fails unless {@code backup} was made from this store, or from one whose cluster this store has adopted. */
    void checkContinues(BackupFooter backup) {
        String recorded = backup.getSourceLocation();
        if (recorded.equals(location) || (backup.hasAdoptionId() && adoptionIds.contains(backup.getAdoptionId()))) {
            return;
        }
        if (!recorded.isEmpty()) {
            checkState(
                    recorded.equals(legacyLocation),
                    "The destination holds a backup of '%s', which is another copy of this cluster's store '%s'; use another URI. If the store has moved, or its objects were rewritten as by a change of encryption, %s",
                    recorded,
                    location,
                    backup.hasAdoptionId() && adoptionIds.isEmpty() ? "run 'varve store adopt'" : "pass --adopt");
            return;
        }
        // Releases before 0.4.0 recorded no location. A store that was copied after their backup is not its source.
        checkState(
                backup.getPublishedRun() == 0
                        || legacyCreationTime
                                .filter(time -> time.toEpochMilli() <= backup.getStartTimeMs())
                                .isPresent(),
                "The destination holds a backup of an earlier release, and the store '%s' may be a later copy of its source; use another URI, or pass --adopt if it is no copy",
                location);
    }
}
