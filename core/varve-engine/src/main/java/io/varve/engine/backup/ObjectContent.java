package io.varve.engine.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.engine.block.BlockObject;
import io.varve.engine.format.BackupPage;
import io.varve.engine.log.SlotCopies;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.Footer;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** An object without its trailer, which depends on the key and the cluster id. */
record ObjectContent(ObjectType type, ByteString body, ByteString footer) {
    static ObjectContent fromMessage(MessageLite message) {
        return new ObjectContent(ObjectType.BACKUP, ByteString.EMPTY, message.toByteString());
    }

    static ObjectContent fromBlocks(ByteString body) {
        return new ObjectContent(ObjectType.DATA, body, ByteString.EMPTY);
    }

    /** Returns the size of the stored object. */
    long computeSize() {
        return (long) body.size() + footer.size() + ObjectFormat.TRAILER_BYTES;
    }

    /** Reads {@code key}, which has no body, and verifies its footer. */
    static CompletableFuture<ObjectContent> readObject(StoreClient store, String key) {
        return readObject(store, key, body -> {});
    }

    /** {@code bodyVerifier} throws if the body is damaged, and the read is then repeated. */
    static CompletableFuture<ObjectContent> readObject(
            StoreClient store, String key, Consumer<ByteString> bodyVerifier) {
        return store.readObject(key, ByteRange.all(), Priority.BACKGROUND, object -> {
                    ObjectContent content = decodeObject(store, key, object.bytes());
                    bodyVerifier.accept(content.body);
                    return content;
                })
                .thenApply(content -> content.orElseThrow(() -> new MissingObjectException(key)));
    }

    /** Reads {@code object} with verified blocks. A segment of format version 1 may be in any key of its slot. */
    static CompletableFuture<ObjectContent> readAnyCopy(StoreClient store, String key, BlockObject object) {
        return SlotCopies.readRange(
                store,
                key,
                ByteRange.all(),
                Priority.BACKGROUND,
                (copyKey, bytes) -> decodeObject(store, copyKey, bytes).retainBlocks(copyKey, object));
    }

    private static ObjectContent decodeObject(StoreClient store, String key, ByteBuffer bytes) {
        Footer footer = store.getFormat().decodeFooter(key, new StoredObject(bytes, "", bytes.remaining()));
        return new ObjectContent(
                footer.type(),
                UnsafeByteOperations.unsafeWrap(bytes).substring(0, (int) footer.bodySize()),
                footer.bytes());
    }

    /** Verifies the blocks of {@code object}, and drops those that its pack received after the snapshot. */
    ObjectContent retainBlocks(String key, BlockObject object) {
        ByteString blocks = body.substring(0, Math.min(body.size(), object.computeBodySize()));
        object.extractBlocks(key, blocks);
        // A copy of a pack must equal one that was read from the log.
        return type == ObjectType.DATA ? fromBlocks(blocks) : new ObjectContent(type, blocks, footer);
    }

    static CompletableFuture<BackupPage> readPage(StoreClient store, String key) {
        return readObject(store, key)
                .thenApply(content -> ObjectFormat.parseMessage(key, content.footer(), BackupPage.parser()));
    }

    /** Returns the result of {@code read}, or nothing if an object is missing or damaged. */
    static <T> CompletableFuture<Optional<T>> findIntact(CompletableFuture<T> read) {
        return read.thenApply(Optional::of)
                .exceptionallyCompose(error -> Futures.unwrapCause(error) instanceof CorruptObjectException
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(error));
    }
}
