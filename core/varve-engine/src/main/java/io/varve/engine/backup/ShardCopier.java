package io.varve.engine.backup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.index.Index;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Copies the immutable objects of a shard that the destination lacks. Confined to the transfer's event loop. */
record ShardCopier(Transfer transfer, ShardImage image, Inventory inventory) {
    CompletableFuture<Void> copyIndexFiles() {
        return ShardObjects.visitIndexFiles(image, this::copyObject);
    }

    /** Copies the seals and the block objects that {@code index} registers, except {@code excludedNames}. */
    CompletableFuture<Void> copyRegisteredObjects(Index index, Set<String> excludedNames) {
        return ShardObjects.visitRegisteredObjects(image, index, excludedNames, this::copyObject);
    }

    private CompletableFuture<Void> copyObject(ShardObjects.Item object) {
        String key = object.key();
        if (inventory.isVerified(key)) {
            transfer.recordReuse(key);
            return completedFuture(null);
        }
        if (!inventory.isListed(key)) {
            return transfer.runCopy(
                    object.mayBeLarge(),
                    () -> object.readOriginal()
                            .thenCompose(content -> inventory.writeObject(key, object.contentHash(), content)));
        }
        // An object with other content is not replaced, because the published backup may need it as it is.
        return inventory
                .checkObject(
                        key,
                        object.contentHash(),
                        () -> transfer.runCopy(
                                object.mayBeLarge(), () -> object.copyReader().apply(transfer.destination())))
                .thenAccept(isIntact -> {
                    checkState(
                            isIntact,
                            "The destination's object '%s' differs from the source's. If it is damaged, delete it there and run the command again; if it is from another copy of the store, use another URI",
                            key);
                    transfer.recordReuse(key);
                });
    }
}
