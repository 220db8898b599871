package io.varve.engine.index;

/** The leading versions that a scan selects: those above {@code minExclusive}, up to {@code maxInclusive}. */
record VersionRange(long minExclusive, long maxInclusive) {
    static final VersionRange ALL = new VersionRange(Long.MIN_VALUE, Long.MAX_VALUE);

    /** Returns whether a page or section whose versions span {@code minVersion} to {@code maxVersion} must be read. */
    boolean overlaps(long minVersion, long maxVersion) {
        return maxVersion > minExclusive && minVersion <= maxInclusive;
    }

    /** {@code entry} is no tombstone. */
    boolean containsEntry(IndexEntry entry) {
        return equals(ALL) || overlaps(entry.getVersion(), entry.getVersion());
    }
}
