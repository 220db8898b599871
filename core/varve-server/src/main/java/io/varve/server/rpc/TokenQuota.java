package io.varve.server.rpc;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.varve.server.security.Grant;

/** Limits a number of connections or calls. A token for some databases may hold no more than stay free. Thread-safe. */
final class TokenQuota {
    private final long maxCount;
    private final Multiset<String> tokenNames = HashMultiset.create();

    TokenQuota(long maxCount) {
        this.maxCount = maxCount;
    }

    synchronized boolean tryAcquire(Grant grant) {
        int heldCount = grant.coversAllDatabases() ? 0 : tokenNames.count(grant.name());
        return heldCount < maxCount - tokenNames.size() && tokenNames.add(grant.name());
    }

    synchronized void release(Grant grant) {
        tokenNames.remove(grant.name());
    }
}
