package io.varve.storage;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the copies of a {@link ServerMarker}, each with one request: HEAD while that is known to work, and otherwise GET.
 *
 * <p>A reply to HEAD has no body that could show it to be an error page, so it counts only with the token that the copy's write
 * returned. After any other reply, the lookup fails and later ones use GET, until {@link #probeHead} succeeds again. The same lookup
 * never continues with GET, because that could reach another server than the write that it must confirm. Thread-safe.
 */
final class MarkerReader {
    /** {@code token} is null if the reply to the write that created {@code key} was lost. */
    record Copy(String key, @Nullable String token) {}

    private final LongAdder readCount = new LongAdder();
    private volatile boolean usesHead;

    /** Returns whether the server of {@code connection} has {@code copy}. */
    CompletableFuture<Boolean> findCopy(ObjectStore connection, Copy copy) {
        if (usesHead && copy.token() != null && connection instanceof TokenReader reader) {
            return findByHead(reader, copy);
        }
        readCount.increment();
        return connection.get(copy.key(), ByteRange.all()).thenApply(stored -> stored.isPresent());
    }

    /** No check waits for this request, so a gateway that refuses or mishandles HEAD delays nothing. */
    void probeHead(ObjectStore server, Copy copy) {
        if (!usesHead && copy.token() != null && server instanceof TokenReader reader) {
            findByHead(reader, copy).thenAccept(isFound -> usesHead = isFound);
        }
    }

    long getReadCount() {
        return readCount.sum();
    }

    /** Makes the next lookups tell an absent key from an absent bucket, or from a gateway that answers each HEAD with 404. */
    void disableHead() {
        usesHead = false;
    }

    private CompletableFuture<Boolean> findByHead(TokenReader reader, Copy copy) {
        readCount.increment();
        return reader.readToken(copy.key())
                .thenApply(token -> {
                    if (token.isPresent() && !token.get().equals(copy.token())) {
                        throw new StorageException(
                                "The marker '%s' has the token '%s'; expected '%s'"
                                        .formatted(copy.key(), token.get(), copy.token()),
                                null);
                    }
                    return token.isPresent();
                })
                .whenComplete((isFound, failure) -> {
                    if (failure != null) {
                        disableHead();
                    }
                });
    }
}
