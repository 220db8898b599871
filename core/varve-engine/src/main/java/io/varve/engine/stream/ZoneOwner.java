package io.varve.engine.stream;

import com.google.protobuf.ByteString;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.ZoneOpener;
import io.varve.engine.store.ZoneOwnership;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import io.varve.storage.StorageException;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * R18: the object {@code owner} of a zone, which names the one main store whose nodes may write and delete there.
 *
 * <p>It holds the cluster id and an adoption id. The latter excludes the old store after a move, which has the cluster id but
 * not the new adoption id. A zone without the object is new, has lost its data, or is of an earlier release. A node claims it
 * if its log is empty or has a key of one of the cluster's own streams. So a rehearsal on a copy never claims the original's zones.
 *
 * @param token the store's version token of the object
 */
public record ZoneOwner(long clusterId, long adoptionId, String token) {
    private static final String KEY = "owner";
    private static final Pattern TEXT =
            Pattern.compile("cluster ([0-9a-f]{16}) adoption ([0-9a-f]{16})(?: checksum ([0-9a-f]{8}))?");
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration START_TIMEOUT = Duration.ofSeconds(2);

    /** The zone belongs to another cluster or to another copy of this one, which only an operator can change. */
    private static final class ForeignZoneException extends StorageException {
        ForeignZoneException(String uri, String reason) {
            super("The log store '" + uri + "' " + reason, null);
        }
    }

    /**
     * Fails with {@link IllegalArgumentException} if one of {@code uris} belongs to another cluster. A node must start during
     * a zone's outage, so any other failure passes, and is found again before the zone gets a stream.
     */
    public static CompletableFuture<Void> checkZonesAtStart(StoreClient store, List<String> uris) {
        return CompletableFuture.allOf(uris.stream()
                .map(uri -> {
                    CompletableFuture<Void> result = new CompletableFuture<>();
                    store.getEventLoop().schedule(START_TIMEOUT.toNanos(), () -> result.complete(null));
                    claimZone(store, uri).whenComplete((ignored, error) -> {
                        if (error != null && Futures.unwrapCause(error) instanceof ForeignZoneException foreign) {
                            result.completeExceptionally(new IllegalArgumentException(foreign.getMessage()));
                        } else {
                            result.complete(null);
                        }
                    });
                    return result;
                })
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Fails with {@link StorageException} unless the zone {@code uri} belongs to the main {@code store}, or does so now. */
    static CompletableFuture<Void> claimZone(StoreClient store, String uri) {
        if (uri.equals(ZoneOpener.SUBSTITUTE_URI)) {
            return CompletableFuture.completedFuture(null);
        }
        StoreClient zone = store.newZoneChild(uri);
        return readOwner(zone)
                .thenCompose(owner -> owner.map(stored -> stored.requireOwn(store, uri))
                        .orElseGet(() -> requireClaimable(store, zone, uri))
                        .thenCompose(ignored -> writeOwner(store, zone, owner.orElse(null))))
                .thenCompose(isWritten -> isWritten ? CompletableFuture.completedFuture(null) : claimZone(store, uri));
    }

    /** Gives {@code zone} the last adoption id of the main {@code store}, if it has that cluster's id, whatever its adoption id. */
    static CompletableFuture<Void> adoptZone(StoreClient store, StoreClient zone) {
        return readOwner(zone)
                .thenCompose(owner -> owner.isPresent() && owner.get().clusterId == store.getClusterId()
                        ? writeOwner(store, zone, owner.get())
                        : CompletableFuture.completedFuture(true))
                .thenCompose(isWritten -> isWritten ? CompletableFuture.completedFuture(null) : adoptZone(store, zone));
    }

    /** Returns whether {@code zone} belongs to the main {@code store}, or to none. */
    static CompletableFuture<Boolean> permitsDeletion(StoreClient store, StoreClient zone) {
        return readOwner(zone)
                .thenCompose(owner -> owner.map(stored -> stored.isOwn(store))
                        .orElseGet(() -> CompletableFuture.completedFuture(true)));
    }

    static CompletableFuture<Optional<ZoneOwner>> readOwner(StoreClient zone) {
        return zone.readObject(KEY, ByteRange.all(), Priority.FOREGROUND, ZoneOwner::decodeOwner);
    }

    /** Returns whether this names the main {@code store}, at its present adoption or an earlier one. */
    boolean isAdoptedBy(StoreClient store) {
        return clusterId == store.getClusterId()
                && store.getZoneOwnership().getIdentity().getAdoptionIdsList().contains(adoptionId);
    }

    private CompletableFuture<Boolean> isOwn(StoreClient store) {
        return store.getZoneOwnership()
                .checkWithLatestIdentity(store, () -> CompletableFuture.completedFuture(isAdoptedBy(store)));
    }

    private CompletableFuture<Void> requireOwn(StoreClient store, String uri) {
        return isOwn(store).thenAccept(isOwn -> {
            if (clusterId != store.getClusterId()) {
                throw new ForeignZoneException(
                        uri,
                        "belongs to cluster %016x, and this is cluster %016x; use another bucket or prefix, or empty it if that cluster no longer exists"
                                .formatted(clusterId, store.getClusterId()));
            }
            if (!isOwn) {
                throw new ForeignZoneException(
                        uri,
                        "belongs to another copy of this cluster's store. If the cluster is to continue on this one, stop the other's nodes and run 'varve store adopt --roll-back'");
            }
        });
    }

    private static CompletableFuture<Void> requireClaimable(StoreClient store, StoreClient zone, String uri) {
        Set<Long> streamIds = new TreeSet<>();
        return zone.listPages(StreamLayout.SLOT_PREFIX, Priority.FOREGROUND, page -> {
                    page.entries()
                            .forEach(entry -> StreamLayout.parseSlotKey(entry.key())
                                    .ifPresent(id -> streamIds.add(id.streamId())));
                    return CompletableFuture.completedFuture(null);
                })
                .thenCompose(ignored -> streamIds.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : requireOwnStream(store, uri, streamIds.iterator(), /* hasUndecidedStream= */ false));
    }

    /** An undecided stream is no reason to refuse a start, because a store of an earlier release opens without an operator. */
    private static CompletableFuture<Void> requireOwnStream(
            StoreClient store, String uri, Iterator<Long> streamIds, boolean hasUndecidedStream) {
        if (!streamIds.hasNext()) {
            throw hasUndecidedStream
                    ? new StorageException(
                            "The log store '" + uri
                                    + "' holds a log of an earlier release, which may belong to another copy of this store. If this store is no copy, run 'varve store adopt'",
                            null)
                    : new ForeignZoneException(
                            uri, "holds the log of another cluster; use another bucket or prefix, or empty it");
        }
        ZoneOwnership ownership = store.getZoneOwnership();
        return StreamZones.findFooter(store, streamIds.next()).thenCompose(footer -> {
            if (footer.filter(zones -> !ownership.isForeign(zones)).isEmpty()) {
                return requireOwnStream(store, uri, streamIds, hasUndecidedStream);
            }
            return ownership
                    .checkWithLatestIdentity(
                            store, () -> CompletableFuture.completedFuture(ownership.isOwn(footer.get())))
                    .thenCompose(isOwn -> isOwn
                            ? CompletableFuture.completedFuture(null)
                            : requireOwnStream(store, uri, streamIds, /* hasUndecidedStream= */ true));
        });
    }

    /** Returns false if the object is no longer {@code previous}. */
    private static CompletableFuture<Boolean> writeOwner(
            StoreClient store, StoreClient zone, @Nullable ZoneOwner previous) {
        long adoptionId = store.getZoneOwnership().getAdoptionId();
        if (previous != null && previous.adoptionId == adoptionId) {
            return CompletableFuture.completedFuture(true);
        }
        ByteBuffer bytes = StandardCharsets.UTF_8.encode(formatText(store.getClusterId(), adoptionId));
        CompletableFuture<Optional<String>> write = previous == null
                ? zone.createObject(KEY, bytes, Priority.FOREGROUND)
                : zone.swapObject(KEY, previous.token, bytes, Priority.FOREGROUND);
        zone.limitWriteDuration(write, KEY, WRITE_TIMEOUT);
        return write.thenApply(Optional::isPresent);
    }

    /** Without the checksum, one bit that is inverted in transit would name another owner, and stop a starting node. */
    static String formatText(long clusterId, long adoptionId) {
        String ids = "cluster %016x adoption %016x".formatted(clusterId, adoptionId);
        return "%s checksum %08x".formatted(ids, ObjectFormat.computeChecksum(ByteString.copyFromUtf8(ids)));
    }

    static ZoneOwner decodeOwner(StoredObject object) {
        Matcher text = TEXT.matcher(StandardCharsets.UTF_8.decode(object.bytes().duplicate()));
        if (!text.matches()) {
            throw new CorruptObjectException(KEY, "of a log store names no cluster; delete it");
        }
        ZoneOwner owner = new ZoneOwner(
                HexFormat.fromHexDigitsToLong(text.group(1)),
                HexFormat.fromHexDigitsToLong(text.group(2)),
                object.token());
        if (text.group(3) != null && !text.group().equals(formatText(owner.clusterId, owner.adoptionId))) {
            throw new CorruptObjectException(KEY, "of a log store has a checksum mismatch");
        }
        return owner;
    }
}
