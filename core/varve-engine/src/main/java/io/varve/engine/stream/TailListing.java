package io.varve.engine.stream;

import io.varve.engine.store.StoreClient;
import java.util.Map;
import java.util.Optional;

/**
 * The evidence that a stream's stored segments give about the length of its log (S15).
 *
 * @param durableSlot a slot before which all are durable
 * @param holdersBySlot for each listed segment, a store that had a copy of it
 */
record TailListing(long durableSlot, Map<Long, StoreClient> holdersBySlot) {
    Optional<StoreClient> findHolder(long slot) {
        return Optional.ofNullable(holdersBySlot.get(slot));
    }
}
