package io.varve.verify.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.varve.client.Outcome;
import io.varve.client.TransactionInfo;
import io.varve.protocol.v1.FailureCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link ClientCall} returned or threw. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface CallResult {
    /** A successful write. The version of a drop is the last one that the database had. */
    record Receipt(
            long version,
            long commitTimeMillis,
            String requestId,
            boolean replayed,
            long firstBlockId,
            int addedBlockCount,
            boolean undone)
            implements CallResult {
        public Receipt(
                long version,
                long commitTimeMillis,
                String requestId,
                boolean replayed,
                long firstBlockId,
                int addedBlockCount) {
            this(version, commitTimeMillis, requestId, replayed, firstBlockId, addedBlockCount, false);
        }
    }

    /** The result of a lookup. {@code result} is the recorded receipt or refusal, if there is one. */
    record LedgerState(Outcome.State state, @Nullable CallResult result) implements CallResult {}

    /** A success without a value. */
    record Done() implements CallResult {}

    /** A transaction as the cluster describes it. */
    record TransactionState(
            String id,
            String owner,
            TransactionInfo.State state,
            long baseVersion,
            long leaseMillis,
            @Nullable Long committedVersion)
            implements CallResult {}

    /** The open transactions. */
    record TransactionIds(List<String> ids) implements CallResult {}

    /** The version below which untagged versions have expired. */
    record Horizon(long version) implements CallResult {}

    /** An opened snapshot. */
    record OpenedVersion(long version) implements CallResult {}

    /** The listing of a version, reduced to a {@link ContentDigest}. */
    record Content(long blockCount, long digest) implements CallResult {}

    /** The first 64 bits of the hash of the bytes that a block read returned. */
    record BlockHash(long hash) implements CallResult {}

    /** The value of a consumer offset. */
    record OffsetValue(long value) implements CallResult {}

    /** Manifests in the order of their arrival. */
    record VersionList(List<VersionEntry> versions) implements CallResult {}

    /** One manifest. {@code firstBlockId} is meaningless if no block was added. */
    record VersionEntry(
            long version,
            long commitTimeMillis,
            String label,
            String requestId,
            String key,
            long firstBlockId,
            int addedBlockCount) {}

    /** An exception. {@code currentVersion} is set for a version conflict. */
    record Thrown(
            ErrorClass errorClass,
            FailureCode code,
            String message,
            @Nullable Long currentVersion,
            @Nullable Receipt existingCommit)
            implements CallResult {}

    /** What the type of an exception claims. */
    enum ErrorClass {
        /** The call had no effect and never will. */
        REJECTED,
        /** No attempt of the call's run had an effect or will have one. Another run may. */
        SUPERSEDED,
        UNCERTAIN,
        IDENTITY_REUSED,
        /** Not an exception of the client API. */
        UNEXPECTED
    }
}
