package io.varve.server.membership;

import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.ProtocolVersion;
import io.varve.protocol.v1.NodeRecord;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Reads the records that each {@link Heartbeat} writes. */
public final class NodeRecords {
    private static final Pattern NODE_ID = Pattern.compile("[0-9a-f]{16}");

    private NodeRecords() {}

    /**
     * The result is empty if {@code store} has no record of {@code nodeId}, which may be any string. A node of another protocol
     * version can be no peer, so its record counts as absent.
     */
    public static CompletableFuture<Optional<NodeRecord>> readRecord(StoreClient store, String nodeId) {
        if (!NODE_ID.matcher(nodeId).matches()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return readAnyRecord(store, Heartbeat.KEY_PREFIX + nodeId)
                .thenApply(stored ->
                        stored.filter(record -> record.getNode().getProtocolVersion() == ProtocolVersion.CURRENT));
    }

    static CompletableFuture<Optional<NodeRecord>> readAnyRecord(StoreClient store, String key) {
        return store.readFooter(key, Heartbeat.RECORD_SUFFIX_BYTES, Priority.FOREGROUND)
                .thenApply(stored -> stored.map(footer -> footer.parse(ObjectType.NODE, NodeRecord.parser())));
    }
}
