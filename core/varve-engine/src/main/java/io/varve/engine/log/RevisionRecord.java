package io.varve.engine.log;

import io.varve.engine.format.RevisionFooter;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Names a root that a shard has had. It is stored apart from the shard's keys, so that it reveals an old copy of them (S16).
 *
 * <p>Invariant: the record is replaced only by a descendant of the root that it names. So the recorded roots form one chain, and a
 * root that does not descend from the record lacks a part of the shard's history.
 *
 * <p>Example: candidates A and B both read revision 4. B swaps the root, records revision 5 of its epoch, and commits. The store
 * then gets revision 4 back, so A's delayed swap succeeds too. A's root has revision 5, but another epoch. A cannot raise the
 * record, and so never commits, and every walk refuses its root.
 *
 * @param epoch null if the record is absent, or release 0.4.0 wrote it
 * @param token the store's version token, or null if the record is absent
 */
public record RevisionRecord(
        long revision, @Nullable EpochId epoch, @Nullable String token) {
    public static final String KEY_PREFIX = "revisions/";

    static final RevisionRecord ABSENT = new RevisionRecord(0, null, null);

    private static final int SUFFIX_BYTES = 128;

    /** A swap of a deleted key is never settled (R1), so only a new read can show that the record must be created again. */
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

    public static String getKey(int shard) {
        return KEY_PREFIX + shard;
    }

    public static CompletableFuture<RevisionRecord> readRecord(ShardLog log, Priority priority) {
        return log.store()
                .readFooter(getKey(log.shard()), SUFFIX_BYTES, priority)
                .thenApply(stored -> stored.map(footer -> {
                            RevisionFooter message = footer.parse(ObjectType.REVISION, RevisionFooter.parser());
                            return new RevisionRecord(
                                    message.getRevision(),
                                    message.hasEpoch() ? EpochId.fromMessage(message.getEpoch()) : null,
                                    footer.token());
                        })
                        .orElse(ABSENT));
    }

    /**
     * Raises the record to the confirmed {@code root}, or creates it. The caller must have checked {@code root}, or one of its
     * ancestors, against the record. The result is false if the record names a successor's root, or one of another history.
     */
    public static CompletableFuture<Boolean> recordRoot(ShardLog log, Root root, Priority priority) {
        return readRecord(log, priority).thenCompose(record -> record.raiseTo(log, root, priority));
    }

    /** Like {@link #recordRoot}, without a read unless the stored record differs from this one. */
    public CompletableFuture<Boolean> raiseTo(ShardLog log, Root root, Priority priority) {
        if (epoch != null && new RootRevision(epoch, revision).includes(root.getRootRevision())) {
            return CompletableFuture.completedFuture(true);
        }
        if (!isAncestorOf(root)) {
            return CompletableFuture.completedFuture(false);
        }
        StoreClient store = log.store();
        String key = getKey(log.shard());
        ByteBuffer object = store.getFormat()
                .encodeObject(
                        key,
                        ObjectType.REVISION,
                        List.of(),
                        root.getRootRevision().toMessage().toByteString());
        CompletableFuture<Optional<String>> write = token == null
                ? store.createObject(key, object, priority)
                : store.swapObject(key, token, object, priority);
        store.limitWriteDuration(write, key, WRITE_TIMEOUT);
        return write.thenCompose(written ->
                written.isPresent() ? CompletableFuture.completedFuture(true) : recordRoot(log, root, priority));
    }

    public boolean isAbsent() {
        return token == null;
    }

    /** Returns whether {@code root} is the recorded root, or descends from it. */
    boolean isAncestorOf(Root root) {
        return epoch == null ? root.revision() >= revision : root.descendsFrom(new RootRevision(epoch, revision));
    }

    CorruptObjectException newOldRootException(int shard, Root root) {
        return new CorruptObjectException(
                ShardLayout.getRootKey(shard),
                "is an old copy, or derives from one: it has " + root.getRootRevision() + ", but '" + getKey(shard)
                        + "' records " + (epoch == null ? "revision " + revision : new RootRevision(epoch, revision)));
    }

    static MissingObjectException newAbsenceException(int shard) {
        return new MissingObjectException(
                getKey(shard),
                "restore it, or run 'varve store repair' to declare that the stored root of shard " + shard
                        + " is current");
    }
}
