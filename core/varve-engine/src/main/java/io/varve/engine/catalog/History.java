package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Query;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.HistoryPage;
import io.varve.protocol.v1.ListHistory;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.Watch;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Lists the manifests of retained versions. */
public final class History {
    /** Bounds the manifests that are loaded before a page is cut: those read in reverse, and those read by key. */
    private static final int WINDOW_SIZE = 256;

    /** A window of larger manifests is read again with fewer. */
    private static final int MAX_WINDOW_BYTES = 2 << 20;

    private static final int WINDOW_DIVISOR = 8;

    private History() {}

    /** A page holds either versions from the horizon on, or tagged versions below it. */
    public static Response listHistory(Query query, Request request) {
        String name = request.getDatabase();
        ListHistory list = request.getListHistory();
        DatabaseEntry head = Versions.getHead(query, name);
        long minVersion = Math.max(list.getMinVersion(), Retention.getHorizon(head));
        long maxVersion = list.hasMaxVersion() ? Math.min(list.getMaxVersion(), head.getVersion()) : head.getVersion();
        NavigableSet<Long> tagged = list.getMinVersion() == minVersion || list.getMinVersion() > maxVersion
                ? Collections.emptyNavigableSet()
                : new Retention(query.getView(), name, head)
                        .getVersionsBelowHorizon()
                        .subSet(list.getMinVersion(), true, maxVersion, true);
        boolean hasRange = minVersion <= maxVersion;
        HistoryPage.Builder page = hasRange && (tagged.isEmpty() || !list.getOldestFirst())
                ? readRange(
                        query.getView(),
                        name,
                        list.toBuilder()
                                .setMinVersion(minVersion)
                                .setMaxVersion(maxVersion)
                                .build())
                : readVersions(
                        query.getView(),
                        name,
                        list.getOldestFirst() ? tagged : tagged.descendingSet(),
                        list.getLimit());
        return Response.newBuilder()
                .setHistoryPage(page.setHasMore(page.getHasMore() || (hasRange && !tagged.isEmpty())))
                .build();
    }

    /** Returns the consecutive versions that follow a version, or fails if the next one can never be returned. */
    public static Response listChanges(Query query, Request request) {
        String name = request.getDatabase();
        Watch watch = request.getWatch();
        DatabaseEntry head = Databases.findEntry(query.getView(), name);
        if (head != null && head.hasFork() && !head.getDropped() && watch.getAfterVersion() < head.getFirstVersion()) {
            throw new FailureException(
                    FailureCode.DATABASE_NOT_FOUND,
                    "Database '" + name + "' was created at version " + head.getFirstVersion()
                            + ", so no version of it follows version " + watch.getAfterVersion());
        }
        if (head != null && Databases.isDroppedSince(query.getView(), name, watch.getAfterVersion())) {
            throw new FailureException(
                    FailureCode.DATABASE_NOT_FOUND,
                    "Database '" + name + "' was dropped, so no version follows version " + watch.getAfterVersion());
        }
        head = Databases.getDatabase(query.getView(), name);
        if (watch.getAfterVersion() == head.getVersion()) {
            Versions.getHead(query, name);
            return Response.newBuilder()
                    .setHistoryPage(HistoryPage.getDefaultInstance())
                    .build();
        }
        long nextVersion = watch.getAfterVersion() + 1;
        new Retention(query.getView(), name, head)
                .checkRetained(watch.getAfterVersion() > head.getVersion() ? watch.getAfterVersion() : nextVersion);
        query.requirePosition(head.getLogPosition());
        ListHistory range = ListHistory.newBuilder()
                .setMinVersion(nextVersion)
                .setMaxVersion(nextVersion < Retention.getHorizon(head) ? nextVersion : head.getVersion())
                .setOldestFirst(true)
                .build();
        return Response.newBuilder()
                .setHistoryPage(readRange(query.getView(), name, range))
                .build();
    }

    private static HistoryPage.Builder readRange(IndexView view, String name, ListHistory range) {
        if (!range.getOldestFirst()) {
            return cutPage(
                    scanManifests(view, name, range.getMinVersion(), range.getMaxVersion()), range.getLimit(), false);
        }
        for (int windowSize = WINDOW_SIZE; ; windowSize /= WINDOW_DIVISOR) {
            long maxVersion = Math.min(range.getMaxVersion(), range.getMinVersion() + windowSize);
            AtomicLong byteCount = new AtomicLong();
            List<ByteString> values = scanManifests(view, name, range.getMinVersion(), maxVersion)
                    .takeWhile(value -> byteCount.getAndAdd(value.size()) < MAX_WINDOW_BYTES)
                    .toList();
            if (byteCount.get() < MAX_WINDOW_BYTES || windowSize == 0) {
                return cutPage(Lists.reverse(values).stream(), range.getLimit(), maxVersion < range.getMaxVersion());
            }
        }
    }

    /** Returns the manifests of an inclusive range, lazily and newest first. */
    private static Stream<ByteString> scanManifests(IndexView view, String name, long minVersion, long maxVersion) {
        Cursor cursor = view.scan(
                Family.MANIFESTS, Versions.encodeKey(name, maxVersion), Versions.encodeKey(name, minVersion - 1));
        return Stream.generate(cursor::next).takeWhile(hasEntry -> hasEntry).map(hasEntry -> cursor.getValue());
    }

    private static HistoryPage.Builder readVersions(IndexView view, String name, Set<Long> versions, int limit) {
        List<byte[]> keys = versions.stream()
                .limit(WINDOW_SIZE)
                .map(version -> Versions.encodeKey(name, version))
                .toList();
        view.prefetchKeys(Family.MANIFESTS, keys);
        return cutPage(
                keys.stream().map(key -> requireNonNull(view.get(Family.MANIFESTS, key))),
                limit,
                keys.size() < versions.size());
    }

    private static HistoryPage.Builder cutPage(Stream<ByteString> values, int limit, boolean hasMore) {
        PageBudget budget = new PageBudget(limit);
        HistoryPage.Builder page = HistoryPage.newBuilder();
        values.map(Versions.MANIFESTS::parseValue).takeWhile(budget::tryAdd).forEach(page::addManifests);
        return page.setHasMore(hasMore || budget.isExceeded());
    }
}
