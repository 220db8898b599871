package io.varve.client;

import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Watch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * The versions of a database in order, each exactly once. Its only state is the last version returned, so it continues
 * across any failover, and after an {@link UnavailableException} the caller may simply poll again. A poll throws {@link
 * VersionExpiredException} if the next version has expired, and {@link NotFoundException} if the database was dropped.
 * Blocking polls must not overlap.
 */
public final class ChangeFeed implements Iterable<VersionInfo> {
    /** Below the time after which the client re-sends an unanswered request. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(1);

    private final Database database;
    private final int waitMillis;

    private volatile long lastVersion;

    ChangeFeed(Database database, long afterVersion, Duration callTimeout) {
        this.database = database;
        this.waitMillis = (int) Math.min(MAX_WAIT.toMillis(), callTimeout.toMillis() / 2);
        this.lastVersion = afterVersion;
    }

    /**
     * Returns the last version that {@link #poll} or an iterator returned. Pass it to {@link Database#watch} to continue in
     * another process.
     */
    public long getLastVersion() {
        return lastVersion;
    }

    /** Returns the next versions as soon as there are any, or an empty list after about a second. */
    public List<VersionInfo> poll() {
        List<VersionInfo> versions = startPoll(lastVersion).awaitResult();
        if (!versions.isEmpty()) {
            lastVersion = versions.get(versions.size() - 1).version();
        }
        return versions;
    }

    /**
     * Like {@link #poll}, but returns the versions that follow {@code afterVersion}, and neither uses nor changes the feed's
     * position. Only the caller knows whether it received a future's result, so it passes the last version that it processed.
     */
    public CompletableFuture<List<VersionInfo>> pollAsync(long afterVersion) {
        return startPoll(Database.checkVersion(afterVersion)).toFuture();
    }

    /** Returns an endless iterator that blocks until the next version exists. */
    @Override
    public Iterator<VersionInfo> iterator() {
        return new Iterator<>() {
            private final Queue<VersionInfo> page = new ArrayDeque<>();

            @Override
            public boolean hasNext() {
                // A poll or another iterator may have returned some of the page.
                while (!page.isEmpty() && page.element().version() <= lastVersion) {
                    page.remove();
                }
                while (page.isEmpty()) {
                    page.addAll(startPoll(lastVersion).awaitResult());
                }
                return true;
            }

            @Override
            public VersionInfo next() {
                boolean unused = hasNext();
                VersionInfo version = page.remove();
                lastVersion = version.version();
                return version;
            }
        };
    }

    private Call<List<VersionInfo>> startPoll(long afterVersion) {
        return database.startRead(
                Request.newBuilder()
                        .setWatch(
                                Watch.newBuilder().setAfterVersion(afterVersion).setWaitMs(waitMillis)),
                response -> response.getHistoryPage().getManifestsList().stream()
                        .map(VersionInfo::fromManifest)
                        .toList());
    }
}
