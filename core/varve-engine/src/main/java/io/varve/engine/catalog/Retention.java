package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.FailureException;
import io.varve.protocol.v1.FailureCode;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The readable versions of a database: those from its expiry horizon on, the tagged ones and the fork versions of its branches. Tags and restores accept
 * only a retained version, so an expired one never returns (R14). Valid as long as its view.
 */
final class Retention {
    private final IndexView view;
    private final String name;
    private final DatabaseEntry database;
    private @Nullable NavigableSet<Long> taggedVersions;

    Retention(IndexView view, String name, DatabaseEntry database) {
        this.view = view;
        this.name = name;
        this.database = database;
    }

    /** Returns the version from which all versions are retained. */
    static long getHorizon(DatabaseEntry database) {
        return Math.max(database.getFirstVersion(), database.getExpiryHorizon());
    }

    boolean isRetained(long version) {
        return !database.getDropped()
                && isCommitted(version)
                && (version >= getHorizon(database)
                        || database.getForkVersionsList().contains(version)
                        || Tags.isTagged(view, name, version));
    }

    void checkRetained(long version) {
        if (!isCommitted(version)) {
            throw new FailureException(
                    FailureCode.VERSION_NOT_FOUND,
                    "Database '" + name + "' has no version " + version + "; its versions are "
                            + database.getFirstVersion() + " to " + database.getVersion());
        }
        if (!isRetained(version)) {
            throw newExpiredException("Version " + version);
        }
    }

    /** Returns the retained versions below the horizon. */
    NavigableSet<Long> getVersionsBelowHorizon() {
        if (taggedVersions == null) {
            taggedVersions = database.getTagCount() == 0
                    ? new TreeSet<>()
                    : Tags.findTaggedVersions(view, name, database.getFirstVersion(), getHorizon(database));
            database.getForkVersionsList().stream()
                    .filter(version -> version < getHorizon(database))
                    .forEach(taggedVersions::add);
        }
        return taggedVersions;
    }

    /** Returns the lowest retained version from {@code minVersion} on, or null. */
    @Nullable
    Long findCeiling(long minVersion) {
        if (database.getDropped() || minVersion > database.getVersion()) {
            return null;
        }
        return minVersion >= getHorizon(database)
                ? minVersion
                : Objects.requireNonNullElse(getVersionsBelowHorizon().ceiling(minVersion), getHorizon(database));
    }

    long countVersions() {
        return database.getDropped()
                ? 0
                : database.getVersion()
                        - getHorizon(database)
                        + 1
                        + getVersionsBelowHorizon().size();
    }

    FailureException newExpiredException(String subject) {
        return new FailureException(
                FailureCode.VERSION_EXPIRED,
                subject + " of database '" + name + "' has expired; below version " + getHorizon(database)
                        + " only tagged versions remain");
    }

    private boolean isCommitted(long version) {
        return version >= database.getFirstVersion() && version <= database.getVersion();
    }
}
