package io.varve.table;

import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.protocol.RequestId;
import java.util.function.Supplier;

/**
 * The arguments of a table's commit.
 *
 * @param requestIds called just before each commit is sent. A write that a concurrent change refused commits again, so each
 *     call must return a new id
 */
public record WriteOptions(String message, Supplier<RequestId> requestIds) {
    public static final WriteOptions DEFAULT = new WriteOptions("", RequestId::generate);

    CommitResult sendCommit(CommitBuilder commit) {
        return commit.message(message).requestId(requestIds.get()).commit();
    }
}
