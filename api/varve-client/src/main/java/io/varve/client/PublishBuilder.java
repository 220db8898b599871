package io.varve.client;

import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Request;
import java.util.concurrent.CompletableFuture;

/** Applies the changes of a branch to its parent, as one version. docs/branches.md lists the conflicts. It is not thread-safe. */
public final class PublishBuilder {
    private final Database parent;
    private final Request.Builder request = Request.newBuilder();

    PublishBuilder(Database parent, String branch) {
        this.parent = parent;
        request.getPublishBranchBuilder().setBranch(branch);
    }

    /** Publishes only the tables that calls of this method name. By default, all changed tables are published. */
    public PublishBuilder addTable(String table) {
        request.getPublishBranchBuilder().addTables(table);
        return this;
    }

    /** Refuses the publication with {@link VersionConflictException} unless the branch is at {@code version}. */
    public PublishBuilder expectBranchVersion(long version) {
        request.getPublishBranchBuilder().setBranchVersion(Database.checkVersion(version));
        return this;
    }

    public PublishBuilder message(String message) {
        request.getPublishBranchBuilder().setMessage(message);
        return this;
    }

    /** Uses an id that the caller saved, so that a repetition is replayed even after the branch is dropped. */
    public PublishBuilder requestId(RequestId id) {
        request.setRequestId(id.toString());
        return this;
    }

    /** Returns the parent's new version, or that of the earlier publication of the same changes. */
    public CommitResult commit() {
        return parent.startMutation(request.clone(), CommitResult::fromResponse).awaitResult();
    }

    public CompletableFuture<CommitResult> commitAsync() {
        return parent.startMutation(request.clone(), CommitResult::fromResponse).toFuture();
    }
}
