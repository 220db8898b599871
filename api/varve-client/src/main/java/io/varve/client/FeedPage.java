package io.varve.client;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link FeedPoll}, whose content is fixed at its first read. That read is the only evidence that a combined
 * future, such as that of {@code anyOf}, has passed the result to the caller.
 */
final class FeedPage extends AbstractList<VersionInfo> implements RandomAccess {
    private final Object feedLock;
    private final Supplier<List<VersionInfo>> versionSelector;
    private volatile @Nullable List<VersionInfo> versions;

    /** {@code versionSelector} runs at most once, under {@code feedLock}. */
    FeedPage(Object feedLock, Supplier<List<VersionInfo>> versionSelector) {
        this.feedLock = feedLock;
        this.versionSelector = versionSelector;
    }

    boolean isRead() {
        return versions != null;
    }

    @Override
    public VersionInfo get(int index) {
        return getVersions().get(index);
    }

    @Override
    public int size() {
        return getVersions().size();
    }

    private List<VersionInfo> getVersions() {
        synchronized (feedLock) {
            if (versions == null) {
                versions = versionSelector.get();
            }
            return versions;
        }
    }
}
