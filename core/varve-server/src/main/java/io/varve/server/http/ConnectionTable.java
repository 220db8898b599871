package io.varve.server.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.netty.channel.Channel;
import io.varve.server.security.ConnectionLimits;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the number of HTTP connections. A new one always gets the place of an idle one, so that no number of open
 * connections can fail a health check. Thread-safe.
 */
final class ConnectionTable {
    static final int MAX_CONNECTION_COUNT = ConnectionLimits.PROCESS.getMaxHttpCount();

    /** The connections that have sent no authenticated request, oldest first. */
    private final Set<Channel> anonymous = new LinkedHashSet<>();

    private final Set<Channel> idle = new LinkedHashSet<>();
    private final Map<Channel, String> tokensOfBusy = new HashMap<>();
    private final Multiset<String> busyTokens = HashMultiset.create();

    /** Returns the connection that the caller must close to make room for {@code connection}, or null. */
    synchronized @Nullable Channel addConnection(Channel connection) {
        anonymous.add(connection);
        if (anonymous.size() + idle.size() + tokensOfBusy.size() <= MAX_CONNECTION_COUNT) {
            return null;
        }
        Channel evicted =
                (anonymous.size() > idle.size() ? anonymous : idle).iterator().next();
        removeConnection(evicted);
        return evicted;
    }

    /** Protects {@code connection} from eviction, unless its token has as many protected connections as are left. */
    synchronized boolean tryStartRequest(Channel connection, String tokenName) {
        if (busyTokens.count(tokenName) >= MAX_CONNECTION_COUNT - tokensOfBusy.size()
                || !(anonymous.remove(connection) || idle.remove(connection))) {
            return false;
        }
        tokensOfBusy.put(connection, tokenName);
        busyTokens.add(tokenName);
        return true;
    }

    synchronized void finishRequest(Channel connection) {
        String tokenName = tokensOfBusy.remove(connection);
        if (tokenName != null) {
            busyTokens.remove(tokenName);
            idle.add(connection);
        }
    }

    synchronized void removeConnection(Channel connection) {
        finishRequest(connection);
        anonymous.remove(connection);
        idle.remove(connection);
    }
}
