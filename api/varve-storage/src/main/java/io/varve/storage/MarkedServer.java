package io.varve.storage;

import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** R30: withholds each reply that would confirm a write, a listing or a deletion, until a later read finds the {@link ServerMarker}. Thread-safe. */
final class MarkedServer extends StoreDecorator {

    /** Exceeds the writes that an adapter has in flight. */
    private static final int MAX_UNCONFIRMED_KEY_COUNT = 16_384;

    private final ServerMarker marker;

    /** A read of one of these keys can settle a write (R1). Guarded by this. */
    private final Set<String> unconfirmedKeys = new LinkedHashSet<>();

    private volatile boolean isMarkerMissing;

    MarkedServer(ObjectStore server, ServerMarker marker) {
        super(server);
        this.marker = marker;
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context) {
        boolean checksAbsence = isMarkerMissing;
        return checksAbsence || isUnconfirmed(key)
                ? sendVerified(
                        server -> server.get(key, range, context),
                        stored -> checksAbsence || stored.isPresent(),
                        context)
                : super.get(key, range, context);
    }

    @Override
    public CompletableFuture<Optional<ObjectSummary>> head(String key) {
        return isUnconfirmed(key) || isMarkerMissing
                ? sendVerified(server -> server.head(key), Optional::isPresent)
                : super.head(key);
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body, RequestContext context) {
        return sendWrite(key, server -> server.putIfAbsent(key, body, context), context);
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return sendWrite(key, server -> server.compareAndSwap(key, token, bytes), new RequestContext());
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        return sendVerified(server -> server.list(prefix, continuation), page -> true);
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        // The first check protects the objects of another server.
        return sendVerified(
                server -> marker.checkMarker(server).thenCompose(ignored -> server.delete(keys)), result -> true);
    }

    private CompletableFuture<WriteResult> sendWrite(
            String key, Function<ObjectStore, CompletableFuture<WriteResult>> write, RequestContext context) {
        if (marker.exists()) {
            addUnconfirmedKey(key);
        }
        return sendVerified(write, result -> !(result instanceof WriteResult.Unknown), context)
                .handle((result, failure) -> {
                    if (failure != null) {
                        return StorageException.wrapFailure("Write of " + key, failure)
                                .toWriteResult();
                    }
                    if (result instanceof WriteResult.Applied) {
                        removeUnconfirmedKey(key);
                    }

                    return result;
                });
    }

    private <T> CompletableFuture<T> sendVerified(
            Function<ObjectStore, CompletableFuture<T>> request, Predicate<T> needsCheck) {
        return sendVerified(request, needsCheck, new RequestContext());
    }

    private <T> CompletableFuture<T> sendVerified(
            Function<ObjectStore, CompletableFuture<T>> request, Predicate<T> needsCheck, RequestContext context) {
        return marker.sendVerified(request, needsCheck, context).whenComplete((reply, failure) -> {
            if (failure == null
                    ? needsCheck.test(reply)
                    : failure.getCause() instanceof VerifiedServer.ReplacedServerException) {
                isMarkerMissing = failure != null;
            }
        });
    }

    private synchronized boolean isUnconfirmed(String key) {
        return unconfirmedKeys.contains(key);
    }

    private synchronized void addUnconfirmedKey(String key) {
        unconfirmedKeys.remove(key);
        unconfirmedKeys.add(key);
        if (unconfirmedKeys.size() > MAX_UNCONFIRMED_KEY_COUNT) {
            unconfirmedKeys.remove(unconfirmedKeys.iterator().next());
        }
    }

    private synchronized void removeUnconfirmedKey(String key) {
        unconfirmedKeys.remove(key);
    }
}
