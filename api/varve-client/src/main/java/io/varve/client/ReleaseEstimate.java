package io.varve.client;

import io.varve.protocol.v1.ReleaseEstimatePage;
import java.util.List;
import java.util.OptionalLong;

/**
 * What an expiry or a drop would remove. It is exact unless the database changes meanwhile.
 *
 * @param horizon the version below which versions would be removed
 * @param taggedVersionCount the tagged versions below {@code horizon}. An expiry keeps them, and they prevent a drop
 * @param storedBytes the compressed size of the {@code blockCount} blocks that no remaining version would contain
 * @param observedVersion the latest version that the estimate saw. It is empty for an unfinished restore from a backup
 * @param importId identifies the database's last restore or update from a backup, and is zero without one
 */
public record ReleaseEstimate(
        long horizon,
        long versionCount,
        long taggedVersionCount,
        long blockCount,
        long storedBytes,
        OptionalLong observedVersion,
        long importId) {
    /** Creates an estimate without an import id. */
    public ReleaseEstimate(
            long horizon,
            long versionCount,
            long taggedVersionCount,
            long blockCount,
            long storedBytes,
            OptionalLong observedVersion) {
        this(horizon, versionCount, taggedVersionCount, blockCount, storedBytes, observedVersion, 0);
    }

    /** Creates an estimate without an observed version. */
    public ReleaseEstimate(
            long horizon, long versionCount, long taggedVersionCount, long blockCount, long storedBytes) {
        this(horizon, versionCount, taggedVersionCount, blockCount, storedBytes, OptionalLong.empty());
    }

    static ReleaseEstimate fromPages(List<ReleaseEstimatePage> pages) {
        ReleaseEstimatePage first = pages.get(0);
        return new ReleaseEstimate(
                first.getHorizon(),
                first.getVersionCount(),
                first.getTaggedVersionCount(),
                pages.stream().mapToLong(ReleaseEstimatePage::getBlockCount).sum(),
                pages.stream().mapToLong(ReleaseEstimatePage::getStoredBytes).sum(),
                first.hasObservedVersion() ? OptionalLong.of(first.getObservedVersion()) : OptionalLong.empty(),
                first.getImportId());
    }
}
