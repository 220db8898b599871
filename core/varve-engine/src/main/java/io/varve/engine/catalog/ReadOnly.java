package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.PolicyEntry;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.FailureException;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;

/**
 * Enforces the policy setting {@code read_only} (R89). A re-send is replayed before it gets here (R10). Removals stay possible, so that
 * the data of a read-only database can still be erased.
 */
public final class ReadOnly {
    private ReadOnly() {}

    /** Returns whether {@code request} adds something that a backup holds, or begins to. */
    static boolean isWrite(Request request) {
        return switch (request.getOperationCase()) {
            case COMMIT, BEGIN_TRANSACTION, RESTORE, CREATE_TAG, CREATE_BRANCH, PUBLISH_BRANCH -> true;
            default -> false;
        };
    }

    /** Refuses a write other than a commit. {@link Committer} checks a commit, after the replay of its transaction or publication. */
    public static void checkRequest(IndexView view, Request request) {
        if (isWrite(request) && !request.hasCommit() && !request.hasPublishBranch()) {
            checkWritable(request.getDatabase(), Policies.resolvePolicy(view, request.getDatabase()));
        }
    }

    static void checkWritable(String name, PolicyEntry policy) {
        if (policy.getReadOnly()) {
            throw new FailureException(
                    FailureCode.DATABASE_READ_ONLY,
                    "Database '" + name + "' is read-only by its policy. If it is being moved, use its new cluster");
        }
    }

    /** Returns whether a commit would fail now. */
    static boolean refusesCommits(PolicyEntry policy, DatabaseEntry database) {
        return policy.getReadOnly() || database.getAwaitsFinalVersion() || database.hasPendingUpdate();
    }
}
