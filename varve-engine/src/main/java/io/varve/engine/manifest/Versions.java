package io.varve.engine.manifest;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.state.Query;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.HistoryPage;
import io.varve.protocol.v1.ListHistory;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.SnapshotDescriptor;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The manifests of a database, keyed newest first, and the reads that select versions. */
public final class Versions {
    private static final StateFamily<Manifest> MANIFESTS = new StateFamily<>(Family.MANIFESTS, Manifest.parser());

    /** A search by time reads this many manifests in each store round trip. */
    private static final int SEARCH_FAN_OUT = 16;

    /** An oldest-first page is read in reverse, so its entries are all in memory before the page is cut. */
    private static final int OLDEST_FIRST_WINDOW = 256;

    private Versions() {}

    public static Response getSnapshot(Query query, Request request) {
        String name = request.getDatabase();
        GetSnapshot selector = request.getGetSnapshot();
        SnapshotDescriptor.Builder snapshot = switch (selector.getSelectorCase()) {
            case VERSION -> describeSnapshot(getManifest(query, name, selector.getVersion()));
            case AS_OF_TIME_MS -> describeSnapshot(findByTime(query, name, selector.getAsOfTimeMs()));
            case SELECTOR_NOT_SET -> {
                DatabaseEntry head = getHead(query, name);
                yield SnapshotDescriptor.newBuilder()
                        .setVersion(head.getVersion())
                        .setCommitTimeMs(head.getCommitTimeMs());
            }
        };
        return Response.newBuilder().setSnapshot(snapshot).build();
    }

    public static Response listHistory(Query query, Request request) {
        String name = request.getDatabase();
        ListHistory list = request.getListHistory();
        DatabaseEntry head = getHead(query, name);
        long minVersion = Math.max(list.getMinVersion(), head.getFirstVersion());
        long maxVersion = list.hasMaxVersion() ? Math.min(list.getMaxVersion(), head.getVersion()) : head.getVersion();
        HistoryPage.Builder page = HistoryPage.newBuilder();
        if (minVersion > maxVersion) {
            return Response.newBuilder().setHistoryPage(page).build();
        }
        long scannedVersion =
                list.getOldestFirst() ? Math.min(maxVersion, minVersion + OLDEST_FIRST_WINDOW) : maxVersion;
        Cursor cursor = query.getView()
                .scan(Family.MANIFESTS, encodeKey(name, scannedVersion), encodeKey(name, minVersion - 1));
        Stream<ByteString> values =
                Stream.generate(cursor::next).takeWhile(hasEntry -> hasEntry).map(hasEntry -> cursor.getValue());
        PageBudget budget = new PageBudget(list.getLimit());
        (list.getOldestFirst() ? Lists.reverse(values.toList()).stream() : values)
                .map(MANIFESTS::parseValue)
                .takeWhile(budget::tryAdd)
                .forEach(page::addManifests);
        return Response.newBuilder()
                .setHistoryPage(page.setHasMore(budget.isExceeded() || scannedVersion < maxVersion))
                .build();
    }

    /** Returns the manifest of a readable version, and makes the query's answer wait for its durability. */
    static Manifest getManifest(Query query, String name, long version) {
        IndexView view = query.getView();
        byte[] key = encodeKey(name, version);
        view.prefetch(() -> MANIFESTS.get(view, key), () -> Databases.getDatabase(view, name));
        DatabaseEntry database = Databases.getDatabase(view, name);
        Manifest manifest = version < database.getFirstVersion() ? null : MANIFESTS.get(view, key);
        if (manifest == null) {
            throw new FailureException(
                    FailureCode.VERSION_NOT_FOUND,
                    "Database '" + name + "' has no version " + version + "; its versions are "
                            + database.getFirstVersion() + " to " + database.getVersion());
        }
        query.requirePosition(manifest.getLogPosition());
        return manifest;
    }

    static void putManifest(WriteBatch batch, String name, Manifest manifest) {
        MANIFESTS.put(batch, encodeKey(name, manifest.getVersion()), manifest);
    }

    private static DatabaseEntry getHead(Query query, String name) {
        DatabaseEntry database = Databases.getDatabase(query.getView(), name);
        query.requireLatest();
        query.requirePosition(database.getLogPosition());
        return database;
    }

    private static Manifest findByTime(Query query, String name, long timeMillis) {
        IndexView view = query.getView();
        DatabaseEntry head = getHead(query, name);
        // Versions up to `low` are at or before the time, and versions from `high` are after it.
        long low = head.getFirstVersion() - 1;
        long high = head.getVersion() + 1;
        while (high - low > 1) {
            long step = Math.max(1, (high - low) / SEARCH_FAN_OUT);
            long end = high;
            List<byte[]> keys = LongStream.iterate(low + step, version -> version < end, version -> version + step)
                    .mapToObj(version -> encodeKey(name, version))
                    .toList();
            view.prefetch(keys.stream()
                    .<Runnable>map(key -> () -> view.get(Family.MANIFESTS, key))
                    .toList());
            for (byte[] key : keys) {
                Manifest manifest = requireNonNull(MANIFESTS.get(view, key));
                if (manifest.getCommitTimeMs() > timeMillis) {
                    high = manifest.getVersion();
                    break;
                }
                low = manifest.getVersion();
            }
        }
        if (low < head.getFirstVersion()) {
            throw new FailureException(
                    FailureCode.VERSION_NOT_FOUND,
                    "Database '" + name + "' has no version at or before " + Instant.ofEpochMilli(timeMillis));
        }
        return getManifest(query, name, low);
    }

    private static SnapshotDescriptor.Builder describeSnapshot(Manifest manifest) {
        return SnapshotDescriptor.newBuilder()
                .setVersion(manifest.getVersion())
                .setCommitTimeMs(manifest.getCommitTimeMs());
    }

    private static byte[] encodeKey(String name, long version) {
        return Keys.append(Keys.encode(name), Keys.invertOrder(version));
    }
}
