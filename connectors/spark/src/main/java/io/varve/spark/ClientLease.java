package io.varve.spark;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * One use of the client that this process shares for a {@link Connection}. Spark tells a source neither when it is no longer used nor
 * when an executor ends, so a few unused clients stay open for the next task, and the others are closed. Thread-safe.
 */
final class ClientLease implements AutoCloseable {
    private static final int MAX_CACHED_CLIENT_COUNT = 8;

    @GuardedBy("ClientLease.class")
    private static final Map<Connection, SharedClient> CLIENTS =
            new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    private static final class SharedClient {
        final VarveClient client;
        int leaseCount;

        SharedClient(Connection connection) {
            client = connection.createClient();
        }
    }

    private final SharedClient shared;

    @GuardedBy("ClientLease.class")
    private boolean isClosed;

    private ClientLease(SharedClient shared) {
        this.shared = shared;
    }

    static synchronized ClientLease acquire(Connection connection) {
        SharedClient shared = CLIENTS.computeIfAbsent(connection, SharedClient::new);
        shared.leaseCount++;
        return new ClientLease(shared);
    }

    VarveClient getClient() {
        return shared.client;
    }

    Database getDatabase(SourceOptions options) {
        return shared.client.getDatabase(options.database());
    }

    @Override
    public void close() {
        synchronized (ClientLease.class) {
            if (!isClosed) {
                isClosed = true;
                shared.leaseCount--;
                closeUnusedClients();
            }
        }
    }

    private static synchronized void closeUnusedClients() {
        for (Iterator<SharedClient> clients = CLIENTS.values().iterator();
                clients.hasNext() && CLIENTS.size() > MAX_CACHED_CLIENT_COUNT; ) {
            SharedClient oldest = clients.next();
            if (oldest.leaseCount == 0) {
                clients.remove();
                oldest.client.close();
            }
        }
    }
}
