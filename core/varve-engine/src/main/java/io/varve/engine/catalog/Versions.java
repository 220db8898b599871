package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.DiscardUnknownFieldsParser;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.ManifestHeader;
import io.varve.engine.format.ManifestRecord;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.CatalogRecords;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.state.Query;
import io.varve.engine.state.StateFamily;
import io.varve.engine.state.WallTime;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.SnapshotDescriptor;
import io.varve.protocol.v1.TagDescriptor;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;

/** The manifests of a database, keyed newest first, and the reads that select versions. */
public final class Versions {
    static final StateFamily<Manifest> MANIFESTS = new StateFamily<>(
            Family.MANIFESTS, ManifestRecord.parser(), CatalogRecords::toRecord, CatalogRecords::toMessage);

    /** Skips the deltas: every block read needs its version's manifest, which can list 100,000 removed blocks. */
    private static final StateFamily<ManifestHeader> HEADERS =
            new StateFamily<>(Family.MANIFESTS, DiscardUnknownFieldsParser.wrap(ManifestHeader.parser()));

    private Versions() {}

    public static Response getSnapshot(Query query, Request request) {
        String name = request.getDatabase();
        GetSnapshot selector = request.getGetSnapshot();
        SnapshotDescriptor.Builder snapshot = switch (selector.getSelectorCase()) {
            case VERSION -> describeSnapshot(getHeader(query, name, selector.getVersion()));
            case AS_OF_TIME_MS -> describeSnapshot(findByTime(query, name, selector.getAsOfTimeMs()));
            case AS_OF_AGE_MS -> findByAge(query, name, Integer.toUnsignedLong(selector.getAsOfAgeMs()));
            case TAG -> {
                TagDescriptor tag = Tags.getTag(query.getView(), name, getHead(query, name), selector.getTag());
                yield describeSnapshot(getHeader(query, name, tag.getVersion())).setTagId(tag.getTagId());
            }
            case SELECTOR_NOT_SET -> {
                DatabaseEntry head = getHead(query, name);
                yield SnapshotDescriptor.newBuilder()
                        .setVersion(head.getVersion())
                        .setCommitTimeMs(head.getCommitTimeMs())
                        .setRestoreVersion(Lineage.getLastRestoreVersion(head))
                        .setImportId(head.getImportPosition())
                        .setHasDeletionVectors(head.getHasDeletionVectors());
            }
        };
        snapshot.setFirstUnsharedBlockId(
                Branches.findFirstUnsharedId(query.getView(), name, Databases.getDatabase(query.getView(), name)));
        return Response.newBuilder().setSnapshot(snapshot).build();
    }

    /** Returns the header of a readable version, and makes the query's answer wait for its durability. */
    static ManifestHeader getHeader(Query query, String name, long version) {
        IndexView view = query.getView();
        byte[] key = encodeKey(name, version);
        view.prefetch(() -> HEADERS.get(view, key), () -> Databases.getDatabase(view, name));
        DatabaseEntry database = Databases.getDatabase(view, name);
        new Retention(view, name, database).checkRetained(version);
        ManifestHeader manifest = requireNonNull(HEADERS.get(view, key));
        query.requireRetainedVersion();
        query.requirePosition(Math.max(manifest.getLogPosition(), database.getImportPosition()));
        return manifest;
    }

    static ManifestHeader readHeader(IndexView view, String name, long version) {
        return requireNonNull(HEADERS.get(view, encodeKey(name, version)));
    }

    static void putManifest(WriteBatch batch, String name, Manifest manifest) {
        MANIFESTS.put(batch, encodeKey(name, manifest.getVersion()), manifest);
    }

    /** Stores the manifest of the version that {@code decision} creates. */
    static void putNewManifest(Decision decision, String name, Manifest manifest) {
        ManifestRecord record = CatalogRecords.toRecord(manifest);
        if (!decision.getWallTime().hasStoreClock()) {
            record = record.toBuilder()
                    .setShardTimeMs(decision.getLeaseTimeMillis() + Downtime.measureMillis(decision))
                    .build();
        }
        decision.getBatch().put(Family.MANIFESTS, encodeKey(name, manifest.getVersion()), record);
    }

    /** Returns the entry of a database, and makes the answer of the query depend on its latest state. */
    static DatabaseEntry getHead(Query query, String name) {
        DatabaseEntry database = Databases.getDatabase(query.getView(), name);
        query.requireLatest();
        query.requirePosition(database.getLogPosition());
        return database;
    }

    private static SnapshotDescriptor.Builder findByAge(Query query, String name, long ageMillis) {
        DatabaseEntry head = getHead(query, name);
        WallTime now = query.getWallTime();
        long timeMillis = now == null ? 0 : now.millis() - ageMillis;
        ManifestHeader header = now == null || now.millis() < head.getCommitTimeMs()
                ? getHeader(query, name, head.getVersion())
                : findByTime(query, name, timeMillis);
        return describeSnapshot(header).setAgeTimeMs(timeMillis);
    }

    private static ManifestHeader findByTime(Query query, String name, long timeMillis) {
        IndexView view = query.getView();
        DatabaseEntry head = getHead(query, name);
        long version = CommitTimes.findVersion(view, name, head, timeMillis);
        return getHeader(
                query,
                name,
                version < Retention.getHorizon(head) ? findTaggedByTime(view, name, head, timeMillis) : version);
    }

    /** A tagged version answers only for the time until its successor. An older one is no substitute for an expired one. */
    private static long findTaggedByTime(IndexView view, String name, DatabaseEntry head, long timeMillis) {
        LongPredicate isAfterTime = version -> readHeader(view, name, version).getCommitTimeMs() > timeMillis;
        if (isAfterTime.test(head.getFirstVersion())) {
            throw new FailureException(
                    FailureCode.VERSION_NOT_FOUND,
                    "Database '" + name + "' has no version at or before " + Instant.ofEpochMilli(timeMillis));
        }
        Retention retention = new Retention(view, name, head);
        List<Long> versions = List.copyOf(retention.getVersionsBelowHorizon());
        int index = -2
                - Collections.binarySearch(
                        Lists.<Long, Integer>transform(versions, version -> isAfterTime.test(version) ? 1 : -1), 0);
        if (index < 0 || !isAfterTime.test(versions.get(index) + 1)) {
            throw retention.newExpiredException("The version at " + Instant.ofEpochMilli(timeMillis));
        }
        return versions.get(index);
    }

    private static SnapshotDescriptor.Builder describeSnapshot(ManifestHeader manifest) {
        return SnapshotDescriptor.newBuilder()
                .setVersion(manifest.getVersion())
                .setCommitTimeMs(manifest.getCommitTimeMs());
    }

    /** Returns the version at the end of a key that sorts newest first. */
    static long decodeVersion(byte[] key) {
        return Keys.invertOrder(ByteBuffer.wrap(key).getLong(key.length - Long.BYTES));
    }

    static byte[] encodeKey(String name, long version) {
        return Keys.append(Keys.encode(name), Keys.invertOrder(version));
    }
}
