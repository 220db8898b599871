package io.varve.engine.block;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.varve.engine.format.PackFooter;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.ShardLog;
import io.varve.engine.store.Footer;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.storage.ObjectBody;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Stores the packs of one shard. The log decides a pack's bytes, so any leader may write it (S5). Confined to the shard's event loop. */
final class PackWriter {
    private static final int FOOTER_SUFFIX_BYTES = 64;

    /**
     * Tells a pack from the one that a discarded run has left at its name, as after an earlier copy was written over the store.
     * Such a run has another stream, or has added to the same blocks.
     */
    record PackIdentity(String name, long streamId, long bodyBytes) {
        ByteString encodeFooter() {
            return PackFooter.newBuilder().setStreamId(streamId).build().toByteString();
        }

        boolean matches(Footer stored) {
            return stored.bodySize() == bodyBytes && stored.bytes().equals(encodeFooter());
        }
    }

    private final StoreClient store;
    private final int shard;

    PackWriter(ShardLog log) {
        this.store = log.store();
        this.shard = log.shard();
    }

    CompletableFuture<Boolean> isStored(PackIdentity identity) {
        return readFooter(identity)
                .thenApply(stored -> stored.filter(identity::matches).isPresent());
    }

    /** Stores {@code blocks} without copying them, and then releases the caller's reference to them. */
    CompletableFuture<Void> writePack(PackIdentity identity, ObjectBody blocks) {
        return createPack(identity, blocks).whenComplete((ignored, error) -> blocks.release());
    }

    /** The checksum of a rebuilt pack takes a millisecond, so it is computed outside the event loop. */
    private CompletableFuture<Void> createPack(PackIdentity identity, ObjectBody blocks) {
        ObjectBody object = encodePack(identity, blocks);
        return CompletableFuture.runAsync(
                        object::getChecksum, store.getEnvironment().getBackgroundExecutor())
                .whenCompleteAsync((ignored, error) -> {}, store.getEventLoop())
                .thenCompose(ignored -> store.createObject(getKey(identity), object, Priority.BACKGROUND))
                .thenCompose(token -> token.isPresent() ? CompletableFuture.allOf() : replacePack(identity, blocks));
    }

    /** A pack with the same identity stays, because it differs at most in blocks that were released and redacted (R37). */
    private CompletableFuture<Void> replacePack(PackIdentity identity, ObjectBody blocks) {
        return readFooter(identity).thenCompose(stored -> {
            if (stored.isEmpty()) {
                return createPack(identity, blocks);
            }
            if (identity.matches(stored.get())) {
                return CompletableFuture.allOf();
            }
            ObjectBody object = encodePack(identity, blocks);
            ByteBuffer copy = object.toByteBuffer();
            object.release();
            return store.swapObject(getKey(identity), stored.get().token(), copy, Priority.BACKGROUND)
                    .thenCompose(
                            token -> token.isPresent() ? CompletableFuture.allOf() : replacePack(identity, blocks));
        });
    }

    /** The result holds its own reference to {@code blocks}, because a socket can read it after its write has ended. */
    private ObjectBody encodePack(PackIdentity identity, ObjectBody blocks) {
        checkState(blocks.tryRetain(), "The blocks of '%s' have been released", identity.name());
        return store.getFormat().encodeBody(getKey(identity), ObjectType.DATA, blocks, identity.encodeFooter());
    }

    private CompletableFuture<Optional<Footer>> readFooter(PackIdentity identity) {
        return store.readFooter(getKey(identity), FOOTER_SUFFIX_BYTES, Priority.BACKGROUND);
    }

    private String getKey(PackIdentity identity) {
        return ShardLayout.getObjectKey(shard, identity.name());
    }
}
