package io.varve.engine.index;

/** A class of cached data. It may use any free space, and other partitions cannot evict it below its share. */
enum CachePartition {
    /** The footers and resident pages that commits read. */
    COMMIT(0.6),
    /** All other footers. */
    FOOTER(0.1),
    /** Pages that were written recently or read by key. */
    PAGE(0.2),
    /** Pages that scans loaded. */
    SCAN(0.1);

    final double share;

    CachePartition(double share) {
        this.share = share;
    }

    static CachePartition forFooter(Family family) {
        return switch (family.access) {
            case RESIDENT, POINT, RANGE_AND_POINT -> COMMIT;
            case RANGE, VERSION_BOUNDED -> FOOTER;
        };
    }

    static CachePartition forPage(Family family) {
        return family.access == Family.Access.RESIDENT ? COMMIT : PAGE;
    }

    static CachePartition forScannedPage(Family family) {
        return family.access == Family.Access.RESIDENT ? COMMIT : SCAN;
    }
}
