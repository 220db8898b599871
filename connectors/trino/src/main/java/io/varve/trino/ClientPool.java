package io.varve.trino;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.client.VarveClient;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.security.Token;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Shares one client among all work with the same credentials. A client has threads and connections, and a cluster may have
 * thousands of tenants, so only the most recently used idle clients stay open. Thread-safe.
 */
final class ClientPool implements AutoCloseable {
    static final int MAX_IDLE_CLIENT_COUNT = 64;

    private final Function<Credentials, VarveClient> clientFactory;

    /** In the order of their last use. */
    @GuardedBy("this")
    private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    /** A {@link Token} is equal only to itself. */
    private record Key(@Nullable String tokenHash, @Nullable Path tokenFile) {
        static Key ofCredentials(Credentials credentials) {
            Token token = credentials.token();
            return new Key(token == null ? null : token.computeHash(), credentials.tokenFile());
        }
    }

    private static final class Entry {
        final VarveClient client;
        int leaseCount;

        Entry(VarveClient client) {
            this.client = client;
        }
    }

    /** Keeps a client open until the first call of {@link #close}. */
    final class Lease implements AutoCloseable {
        private final Entry entry;
        private final AtomicBoolean isClosed = new AtomicBoolean();

        private Lease(Entry entry) {
            this.entry = entry;
        }

        VarveClient getClient() {
            return entry.client;
        }

        @Override
        public void close() {
            if (!isClosed.getAndSet(true)) {
                releaseEntry(entry);
            }
        }
    }

    ClientPool(Function<Credentials, VarveClient> clientFactory) {
        this.clientFactory = clientFactory;
    }

    synchronized Lease acquireClient(Credentials credentials) {
        Entry entry = entries.computeIfAbsent(
                Key.ofCredentials(credentials), _ -> new Entry(clientFactory.apply(credentials)));
        entry.leaseCount++;
        return new Lease(entry);
    }

    @Override
    public synchronized void close() {
        entries.values().forEach(entry -> entry.client.close());
        entries.clear();
    }

    private synchronized void releaseEntry(Entry released) {
        if (--released.leaseCount == 0) {
            List<Entry> idle = entries.values().stream()
                    .filter(entry -> entry.leaseCount == 0)
                    .toList();
            if (idle.size() > MAX_IDLE_CLIENT_COUNT) {
                entries.values().remove(idle.getFirst());
                idle.getFirst().client.close();
            }
        }
    }
}
