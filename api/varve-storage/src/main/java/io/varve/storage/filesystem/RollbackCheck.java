package io.varve.storage.filesystem;

import io.varve.storage.ByteRange;
import io.varve.storage.StoredObject;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a file has an earlier version than this process has written or read. A restore that deletes nothing changes no
 * other state that the process relies on. Thread-safe.
 */
final class RollbackCheck {
    private static final int MAX_KEY_COUNT = 4096;
    private static final int MAX_DIRECTORY_COUNT = 16;
    private static final ByteRange TOKEN_RANGE = new ByteRange.Suffix(1);

    /** Every copy of a cluster's store has this object. It is never deleted, and only releases that count swaps replace it. */
    private static final String CLUSTER_KEY = "cluster";

    /** {@code swapTime} is the modification time of a version that this process has written. */
    private record Version(
            String key, VersionToken token, @Nullable FileTime swapTime) {}

    /** The open {@code channel} shows a write to the file itself, which no swap makes. */
    private record LastSwap(Version version, FileChannel channel) {}

    private final Path root;

    /** The swapped objects, in the order of their next checks. Guarded by this. */
    private final Map<String, Version> versionsByKey = new LinkedHashMap<>();

    /**
     * By top-level directory, because the very last swap can be of a key that the copy lacks, while every copy has all roots.
     * Guarded by this.
     */
    private final Map<String, LastSwap> lastSwapsByDirectory = new LinkedHashMap<>();

    /** Stays set, because another process can swap the old version until its count has caught up. */
    private volatile @Nullable String rolledBackKey;

    /** The first token that this process has found for {@link #CLUSTER_KEY}. */
    private volatile @Nullable VersionToken clusterToken;

    RollbackCheck(Path root) {
        this.root = root;
    }

    /** Reads the file of {@code key}. The next {@link #verifyVersions} fails if that was an earlier version. */
    Optional<StoredObject> readFile(String key, ByteRange range) throws IOException {
        return readFile(key, range, findVersion(key));
    }

    /** {@code known} must be from before the read, which a later swap can overtake. */
    private Optional<StoredObject> readFile(String key, ByteRange range, @Nullable Version known) throws IOException {
        Optional<StoredObject> object = ObjectFiles.readFile(root.resolve(key), range);
        if (object.isPresent()) {
            VersionToken token = VersionToken.parseToken(object.get().token());
            if (known != null && isRolledBack(known, token)) {
                rolledBackKey = key;
            } else if (token.isSwapped()) {
                recordVersion(new Version(key, token, null));
            }
        }
        return object;
    }

    /**
     * The tokens of release 0.3.0 and of a discarded history have no order, but a later version is written after the swap that
     * it replaces. The change time tells a restored file from one that was written after the clock was set back.
     */
    private boolean isRolledBack(Version known, VersionToken token) throws IOException {
        FileTime swapTime = known.swapTime();
        if (swapTime == null || token.equals(known.token()) || token.precedes(known.token())) {
            return token.precedes(known.token());
        }
        try {
            Map<String, Object> times = Files.readAttributes(root.resolve(known.key()), "unix:lastModifiedTime,ctime");
            return swapTime.compareTo((FileTime) times.get("lastModifiedTime")) > 0
                    && swapTime.compareTo((FileTime) times.get("ctime")) <= 0;
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /** Takes ownership of {@code channel}, which has the new version open. */
    synchronized void recordSwap(String key, VersionToken token, FileTime swapTime, FileChannel channel)
            throws IOException {
        Version version = new Version(key, token, swapTime);
        recordVersion(version);
        String directory = key.substring(0, key.indexOf('/') + 1);
        LastSwap replaced = lastSwapsByDirectory.remove(directory);
        lastSwapsByDirectory.put(directory, new LastSwap(version, channel));
        if (lastSwapsByDirectory.size() > MAX_DIRECTORY_COUNT) {
            replaced = removeFirst(lastSwapsByDirectory);
        }
        if (replaced != null) {
            replaced.channel().close();
        }
    }

    /** Checks the last swap in each directory, and one more key in turn, which a restore in progress may have reached alone. */
    void verifyVersions() throws IOException {
        verifyClusterObject();
        for (LastSwap swap : listLastSwaps()) {
            checkFile(() -> checkLastSwap(swap));
        }
        Version next = selectNextVersion();
        if (next != null) {
            checkFile(() -> readFile(next.key(), TOKEN_RANGE, next));
        }
        String key = rolledBackKey;
        if (key != null) {
            throw new IOException(
                    "'" + root.resolve(key)
                            + "' has had an earlier version than this process knows, so the store may be an old copy; restart the process");
        }
    }

    /** The other tokens have no order in a copy of another cluster, or in one that release 0.3.0 wrote. Both differ in this object. */
    private void verifyClusterObject() throws IOException {
        VersionToken known = clusterToken;
        Optional<VersionToken> stored;
        try {
            stored = readFile(CLUSTER_KEY, TOKEN_RANGE).map(object -> VersionToken.parseToken(object.token()));
        } catch (IOException e) {
            // A damaged file proves no restore.
            return;
        }
        if (known == null) {
            stored.ifPresent(token -> clusterToken = token);
        } else if (stored.isPresent() && !stored.get().isOfSameObject(known)) {
            throw new IOException(
                    "'" + root.resolve(CLUSTER_KEY)
                            + "' is not the object that this process found, so the store may be a copy; put it back, or restart the process");
        }
    }

    private interface FileCheck {
        void run() throws IOException;
    }

    private static void checkFile(FileCheck check) {
        try {
            check.run();
        } catch (IOException e) {
            // A damaged file proves no restore, and fails only its own reads. A later swap may have closed the channel.
        }
    }

    private void checkLastSwap(LastSwap swap) throws IOException {
        Version version = swap.version();
        Optional<String> storedToken =
                readFile(version.key(), TOKEN_RANGE, version).map(StoredObject::token);
        if (swap.channel().isOpen()
                && !storedToken.equals(Optional.of(version.token().toString()))) {
            VersionToken openToken = VersionToken.parseToken(
                    ObjectFiles.readChannel(swap.channel(), root.resolve(version.key()), TOKEN_RANGE)
                            .token());
            if (openToken.equals(version.token())) {
                // The key has another file now, or none.
                swap.channel().close();
            } else if (openToken.isOfSameObject(version.token())) {
                rolledBackKey = version.key();
            }
        }
    }

    /** Starts again for a directory that has replaced the first. */
    synchronized void forgetVersions() throws IOException {
        closeFiles();
        versionsByKey.clear();
        lastSwapsByDirectory.clear();
        rolledBackKey = null;
        clusterToken = null;
    }

    synchronized void closeFiles() throws IOException {
        for (LastSwap swap : lastSwapsByDirectory.values()) {
            swap.channel().close();
        }
    }

    private synchronized List<LastSwap> listLastSwaps() {
        return List.copyOf(lastSwapsByDirectory.values());
    }

    private synchronized @Nullable Version selectNextVersion() {
        if (versionsByKey.isEmpty()) {
            return null;
        }
        Version next = removeFirst(versionsByKey);
        versionsByKey.put(next.key(), next);
        return next;
    }

    private synchronized @Nullable Version findVersion(String key) {
        return versionsByKey.get(key);
    }

    private synchronized void recordVersion(Version version) {
        Version known = versionsByKey.get(version.key());
        if (known == null
                || version.swapTime() != null
                || !(version.token().equals(known.token()) || version.token().precedes(known.token()))) {
            versionsByKey.put(version.key(), version);
        }
        if (versionsByKey.size() > MAX_KEY_COUNT) {
            removeFirst(versionsByKey);
        }
    }

    private static <T> T removeFirst(Map<String, T> map) {
        Iterator<T> values = map.values().iterator();
        T first = values.next();
        values.remove();
        return first;
    }
}
