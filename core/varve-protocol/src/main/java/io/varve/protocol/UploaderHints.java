package io.varve.protocol;

import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Remembers the nodes that leaders have named as the uploaders of their databases' blocks. Thread-safe. */
public final class UploaderHints {
    /** A hint is never revoked, so a database whose rate varies around its leader's budget keeps one path. */
    private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Hint(List<String> addresses, long expiryNanos) {}

    private final Map<String, Hint> hintsByDatabase = new ConcurrentHashMap<>();

    private final LongSupplier nanoClock;

    public UploaderHints(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    public void recordResponse(Request request, Response response) {
        if (response.getUploaderAddressesCount() > 0
                && hintsByDatabase.put(
                                request.getDatabase(),
                                new Hint(response.getUploaderAddressesList(), nanoClock.getAsLong() + LIFETIME_NANOS))
                        == null) {
            hintsByDatabase.values().removeIf(this::isExpired);
        }
    }

    /** Returns the uploaders for the blocks of {@code request}, or none if it should take its usual path. */
    public List<String> findUploaders(Request request) {
        Hint hint = request.hasCommit() || request.hasCommitRows() ? hintsByDatabase.get(request.getDatabase()) : null;
        return hint != null
                        && !isExpired(hint)
                        && Requests.countBlockBytes(request)
                                        + Requests.getRows(request).size()
                                >= Limits.MIN_UPLOAD_BYTES
                ? hint.addresses()
                : List.of();
    }

    private boolean isExpired(Hint hint) {
        return nanoClock.getAsLong() - hint.expiryNanos() >= 0;
    }
}
