package io.varve.engine.log;

import io.varve.engine.format.RevisionFooter;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A revision that a shard's root has reached. It is stored apart from the shard's keys, so that it reveals an old copy of
 * them (S16).
 *
 * @param token the store's version token, or null if the shard has no record
 */
public record RevisionRecord(long revision, @Nullable String token) {
    public static final String KEY_PREFIX = "revisions/";
    private static final int SUFFIX_BYTES = 64;

    static String getKey(int shard) {
        return KEY_PREFIX + shard;
    }

    static CompletableFuture<RevisionRecord> readRecord(ShardLog log, Priority priority) {
        return log.store()
                .readFooter(getKey(log.shard()), SUFFIX_BYTES, priority)
                .thenApply(stored -> stored.map(footer -> new RevisionRecord(
                                footer.parse(ObjectType.REVISION, RevisionFooter.parser())
                                        .getRevision(),
                                footer.token()))
                        .orElseGet(() -> new RevisionRecord(0, null)));
    }

    /** Raises the record to the {@code revision} of a confirmed root. It never decreases, so any process may do this at any time. */
    public static CompletableFuture<Void> raiseRevision(ShardLog log, long revision) {
        StoreClient store = log.store();
        String key = getKey(log.shard());
        ByteBuffer object = store.getFormat()
                .encodeObject(
                        key,
                        ObjectType.REVISION,
                        List.of(),
                        RevisionFooter.newBuilder()
                                .setRevision(revision)
                                .build()
                                .toByteString());
        return readRecord(log, Priority.BACKGROUND).thenCompose(record -> {
            if (record.revision >= revision) {
                return CompletableFuture.completedFuture(null);
            }
            String token = record.token;
            return (token == null
                            ? store.createObject(key, object, Priority.BACKGROUND)
                            : store.swapObject(key, token, object, Priority.BACKGROUND))
                    .thenCompose(written -> written.isPresent()
                            ? CompletableFuture.completedFuture(null)
                            : raiseRevision(log, revision));
        });
    }
}
