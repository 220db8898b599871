package io.varve.engine.fsck;

import java.util.List;

/**
 * The result of {@link Fsck#checkStore}.
 *
 * @param blockCount the committed and staged blocks that were read and verified
 * @param missingBlockCount the referenced blocks whose object is absent or is not protected from reclamation
 * @param invalidDataCount the findings of the kind {@link Kind#INVALID}
 * @param orphanObjectCount the objects that nothing references or can come to reference, apart from routine garbage
 * @param pendingUploadCount the unregistered uploads that a leader can still register
 * @param garbageObjectCount the log segments and index files that a checkpoint has replaced
 * @param findings the first {@value #MAX_FINDINGS_PER_KIND} objects of each kind
 */
public record FsckReport(
        long objectCount,
        long objectBytes,
        long blockCount,
        long missingBlockCount,
        long corruptBlockCount,
        long missingObjectCount,
        long corruptObjectCount,
        long invalidDataCount,
        long orphanObjectCount,
        long pendingUploadCount,
        long garbageObjectCount,
        List<Finding> findings) {
    public static final int MAX_FINDINGS_PER_KIND = 100;

    /** What is wrong with an object. */
    public enum Kind {
        MISSING,
        CORRUPT,
        /** A block or a schema is stored intact, but was unreadable when it was committed. Its key is {@code DATABASE/TABLE}. */
        INVALID,
        ORPHAN
    }

    /** One object with a problem. */
    public record Finding(Kind kind, String key, String detail) {}

    /** Returns whether any object is missing or corrupt. Orphans only cost storage. */
    public boolean isDamaged() {
        return missingObjectCount > 0 || corruptObjectCount > 0 || invalidDataCount > 0;
    }
}
