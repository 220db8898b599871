package io.varve.client;

import io.varve.protocol.v1.ReleaseEstimatePage;
import java.util.List;

/**
 * What an expiry or a drop would remove. It is exact unless the database changes meanwhile.
 *
 * @param horizon the version below which versions would be removed
 * @param taggedVersionCount the tagged versions below {@code horizon}. An expiry keeps them, and they prevent a drop
 * @param storedBytes the compressed size of the {@code blockCount} blocks that no remaining version would contain
 */
public record ReleaseEstimate(
        long horizon, long versionCount, long taggedVersionCount, long blockCount, long storedBytes) {
    static ReleaseEstimate fromPages(List<ReleaseEstimatePage> pages) {
        ReleaseEstimatePage first = pages.get(0);
        return new ReleaseEstimate(
                first.getHorizon(),
                first.getVersionCount(),
                first.getTaggedVersionCount(),
                pages.stream().mapToLong(ReleaseEstimatePage::getBlockCount).sum(),
                pages.stream().mapToLong(ReleaseEstimatePage::getStoredBytes).sum());
    }
}
