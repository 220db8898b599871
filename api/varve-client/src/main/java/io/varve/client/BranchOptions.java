package io.varve.client;

import io.varve.protocol.RequestId;
import io.varve.protocol.v1.CreateBranch;
import io.varve.protocol.v1.Request;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The settings of {@link Database#createBranch}.
 *
 * @param forkVersion a retained version of the parent, or null for its latest
 * @param maxAge the age at which the branch is dropped, from a second to 366 days, or null
 * @param requestId an id that the caller saved. Its outcome is looked up on the branch's handle
 */
public record BranchOptions(
        @Nullable Long forkVersion,
        @Nullable Duration maxAge,
        @Nullable RequestId requestId) {
    public static final BranchOptions DEFAULT = new BranchOptions(null, null, null);

    public BranchOptions withForkVersion(long value) {
        return new BranchOptions(value, maxAge, requestId);
    }

    public BranchOptions withMaxAge(@Nullable Duration value) {
        return new BranchOptions(forkVersion, value, requestId);
    }

    public BranchOptions withRequestId(@Nullable RequestId value) {
        return new BranchOptions(forkVersion, maxAge, value);
    }

    Call<CommitResult> startCreate(Database branch) {
        Request.Builder request = Request.newBuilder().setRequestId(Objects.toString(requestId, ""));
        CreateBranch.Builder create = request.getCreateBranchBuilder();
        if (forkVersion != null) {
            create.setForkVersion(Database.checkVersion(forkVersion));
        }
        if (maxAge != null) {
            create.setMaxAgeMs(maxAge.toMillis());
        }
        return branch.startMutation(request, CommitResult::fromResponse);
    }
}
