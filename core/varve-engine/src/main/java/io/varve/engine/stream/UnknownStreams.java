package io.varve.engine.stream;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the streams that have segments in this node's zones and no key in its main store. An exact image of that store on
 * another host passes for the zones' owner, and writes such streams. They can hold erased blocks (R16), and the image may still need
 * them (R18), so erasures wait until an adoption registers them. Confined to one event loop.
 */
final class UnknownStreams {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnknownStreams.class);

    private final List<String> logStores;
    private Set<Long> previousIds = Set.of();

    UnknownStreams(List<String> logStores) {
        this.logStores = logStores;
    }

    /** Returns whether {@code listings}, which are of the whole log, show such a stream. */
    boolean detectStreams(List<SlotListing> listings) {
        Set<Long> ids = new TreeSet<>();
        listings.forEach(listing -> logStores.forEach(uri -> ids.addAll(listing.getOtherStreamIds(uri))));
        listings.forEach(listing -> ids.remove(listing.getStreamId()));
        // A stream that began during a listing is foreign only to that one.
        Sets.intersection(ids, previousIds)
                .forEach(id -> LOGGER.warn(
                        "Erasures wait for the segments under '{}' in the log stores, which an image of this store wrote. Stop the image's nodes, and run 'varve store adopt --roll-back' on this store",
                        StreamLayout.getSlotPrefix(id)));
        previousIds = ids;
        return !ids.isEmpty();
    }
}
