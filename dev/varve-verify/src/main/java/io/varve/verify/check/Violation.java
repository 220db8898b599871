package io.varve.verify.check;

/** A contradiction between a history and the promises. */
public record Violation(Kind kind, String message) {
    /** What went wrong, and which promise that breaks. */
    public enum Kind {
        /** P3: one request, request id, key or transaction made two versions. */
        DOUBLE_APPLY,
        /** P3: a request took effect although a caller was told that it never would. */
        REJECTED_BUT_APPLIED,
        /** P3: two reports of one outcome differ. */
        CHANGED_RESULT,
        /** P3: a key or request id matched other content, or failed to match equal content. */
        WRONG_IDENTITY,
        /** P1: an acknowledged or observed version later disappeared or belonged to another request. */
        LOST_COMMIT,
        /** P1: a read missed a mutation that was acknowledged before it began. */
        STALE_READ,
        /** P2: a read returned an older version than an earlier read. */
        BACKWARD_READ,
        /** P2: the content of a version differs from the result of the commits up to it. */
        TORN_READ,
        /** P2: versions are out of order, or a listing skips or repeats one. */
        VERSION_ORDER,
        /** P2: a version exists that no recorded request explains. */
        UNEXPLAINED_VERSION,
        /** P2: a commit applied although its precondition did not hold. */
        STALE_PRECONDITION,
        /** A conflict or another refusal whose reason did not hold at any time during the call. */
        UNJUSTIFIED_REFUSAL,
        /** P4: a block of a retained version is unreadable or has other content. */
        MISSING_BLOCK,
        /** P4: an abandoned transaction or an unreferenced object outlived the time for reclamation. */
        LEAKED_OBJECT,
        /** R13: reports of a transaction's state or owner fit no single order. */
        TRANSACTION_ORDER,
        /** A transaction expired inside an acknowledged lease, or while its owner was alive and connected. */
        BROKEN_LEASE,
        /** A database shows another database's commit or block. */
        CROSS_TENANT,
        /** P3: an uncertain outcome without one of the documented causes, or too many of them. */
        UNJUSTIFIED_UNCERTAIN,
        /** P5: committed versions were unreadable during a change of leader. */
        UNAVAILABLE_READ,
        /** Nothing committed, or calls failed while no fault was active. */
        NO_PROGRESS,
        /** An exception that the client API does not declare for the call, or a false report of corruption. */
        UNEXPECTED_ERROR,
        /** The final read is absent or incomplete, so a loss could go unnoticed. */
        INCOMPLETE_HISTORY
    }
}
