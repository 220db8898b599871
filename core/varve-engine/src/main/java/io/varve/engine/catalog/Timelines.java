package io.varve.engine.catalog;

import com.dynatrace.hash4j.hashing.Hashing;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.Origin;
import java.util.List;
import java.util.stream.Stream;

/**
 * Identifies a version across clusters, without a clock and after it has expired (R88).
 *
 * <p>A <b>timeline</b> is the sequence of versions that one database commits between its creation or import and the next. Its id is a
 * hash of the cluster id, the name, the first version and the log position of the import, so no two databases ever share it. A copy
 * lists the timelines that made its versions as its <b>origins</b>, and commits on a timeline of its own.
 *
 * <p>Example: A commits versions up to 10 on timeline X, and B is copied from it with the origin (X, 10). If both then commit, their
 * versions 11 are (X, 11) and (Y, 11), and neither history has the other's. If only B commits, its history has A's latest version.
 */
final class Timelines {
    /** Every commit of a copy writes its origins. The oldest are forgotten, which can only refuse an update. */
    private static final int MAX_ORIGIN_COUNT = 8;

    private Timelines() {}

    /** Returns the origins of a copy of {@code database}. The last one is its latest version. */
    static List<Origin> listOrigins(String clusterId, String name, DatabaseEntry database) {
        if (isLatestVersionListed(database)) {
            return database.getOriginsList();
        }
        long timelineId = Hashing.xxh3_64()
                .hashStream()
                .putString(clusterId)
                .putString(name)
                .putLong(database.getFirstVersion())
                .putLong(database.getImportPosition())
                .getAsLong();
        return Stream.concat(
                        database.getOriginsList().stream()
                                .skip(Math.max(0, database.getOriginsCount() + 1 - MAX_ORIGIN_COUNT)),
                        Stream.of(Origin.newBuilder()
                                .setTimelineId(timelineId)
                                .setLastVersion(database.getVersion())
                                .build()))
                .toList();
    }

    static boolean isLatestVersionListed(DatabaseEntry database) {
        return database.getOriginsCount() > 0
                && database.getOrigins(database.getOriginsCount() - 1).getLastVersion() == database.getVersion();
    }

    /** Returns whether the history of the exported entry {@code source} has the latest version of {@code target}. */
    static boolean containsLatestVersion(DatabaseEntry source, String clusterId, String name, DatabaseEntry target) {
        List<Origin> origins = listOrigins(clusterId, name, target);
        Origin latest = origins.get(origins.size() - 1);
        return source.getOriginsList().stream()
                .anyMatch(origin -> origin.getTimelineId() == latest.getTimelineId()
                        && origin.getLastVersion() >= latest.getLastVersion());
    }
}
