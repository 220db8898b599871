package io.varve.verify.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arguments of a call of the client library. An absent string is empty, and an absent version is null. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface ClientCall {
    @JsonIgnore
    default boolean isMutation() {
        return this instanceof Write
                || this instanceof Expire
                || (this instanceof TagCall tag && tag.step() != TagStep.OPEN)
                || (this instanceof LookUp lookUp && lookUp.resolve())
                || (this instanceof TransactionCall call
                        && call.step() != TransactionStep.GET
                        && call.step() != TransactionStep.DETACH);
    }

    /** The id that the caller saved, or empty if the client library generates one. */
    default String requestId() {
        return "";
    }

    /** The idempotency key that the call commits, looks up, or resolves before it reports a plain error. */
    default String key() {
        return "";
    }

    default String transactionId() {
        return "";
    }

    /** The owner of the transaction that makes the call, or that a resume replaces. */
    default String owner() {
        return "";
    }

    /** A call that returns a receipt. Calls with equal labels in one database are re-sends of one request. */
    sealed interface Write extends ClientCall {
        /** The commit message, or the request id if there is none. A manifest thereby names its request. */
        String label();
    }

    /** Creates the database. */
    record Create(String requestId) implements Write {
        @Override
        public String label() {
            return requestId;
        }
    }

    /** Drops the database that has {@code observedVersion}, or by name if that is null. */
    record Drop(String requestId, @Nullable Long observedVersion) implements Write {
        public Drop(String requestId) {
            this(requestId, null);
        }

        @Override
        public String label() {
            return requestId;
        }
    }

    /**
     * Commits {@code edits}, at most one for each table. They include a transaction's staged blocks. With {@code
     * jobArguments}, it is one attempt of a job that retries conflicts, and whose runs compute different edits.
     *
     * @param isCancelled whether the workload cancels the call
     */
    record CommitEdits(
            String label,
            String requestId,
            String key,
            List<TableEdit> edits,
            @Nullable Precondition precondition,
            String transactionId,
            String owner,
            String jobArguments,
            List<OffsetEdit> offsets,
            boolean isCancelled)
            implements Write {
        public CommitEdits(
                String label,
                String requestId,
                String key,
                List<TableEdit> edits,
                @Nullable Precondition precondition,
                String transactionId,
                String owner) {
            this(label, requestId, key, edits, precondition, transactionId, owner, "", List.of(), false);
        }
    }

    /** Changes a consumer offset, which must have {@code expectedValue}. */
    record OffsetEdit(String name, long expectedValue, long value) {}

    /** Commits the content of {@code version} again. */
    record RestoreVersion(String label, String requestId, long version) implements Write {}

    /** A call on the tag that was meant to name {@code version}. {@code tag} is a label, which no later tag of the same name has. */
    record TagCall(TagStep step, String tag, long version) implements ClientCall {}

    /** The method that a {@link TagCall} invokes. */
    enum TagStep {
        CREATE,
        OPEN,
        DELETE,
        /** A deletion with the id of an earlier tag that had the same name. */
        DELETE_PREDECESSOR
    }

    /** Expires the versions below {@code beforeVersion}, in the database that has {@code observedVersion} or else by name. */
    record Expire(long beforeVersion, @Nullable Long observedVersion) implements ClientCall {
        public Expire(long beforeVersion) {
            this(beforeVersion, null);
        }
    }

    /** Polls a change feed that has delivered the versions up to {@code afterVersion}. */
    record PollFeed(long afterVersion) implements ClientCall {}

    /**
     * A change to one table. Blocks are named by the first 64 bits of their content hashes. A null {@code metadata} keeps the
     * table's metadata, and a null {@code expectedMetadata} accepts any.
     */
    record TableEdit(
            String table,
            List<Long> addedHashes,
            List<Long> removedBlockIds,
            boolean truncate,
            boolean drop,

            @JsonInclude(JsonInclude.Include.NON_NULL) @JsonSetter(nulls = Nulls.SET) @Nullable
            String expectedMetadata,

            @JsonInclude(JsonInclude.Include.NON_NULL) @JsonSetter(nulls = Nulls.SET) @Nullable
            String metadata) {
        public TableEdit(
                String table, List<Long> addedHashes, List<Long> removedBlockIds, boolean truncate, boolean drop) {
            this(table, addedHashes, removedBlockIds, truncate, drop, null, null);
        }
    }

    /** Requires that {@code tables} did not change after {@code version} or, if there are none, exactly that version. */
    record Precondition(long version, List<String> tables) {}

    /** Calls {@code resolve} or {@code getOutcome}. An exception of {@code transactionId}, if any, supplied the identity. */
    record LookUp(boolean resolve, String requestId, String key, String transactionId) implements ClientCall {
        public LookUp(boolean resolve, String requestId, String key) {
            this(resolve, requestId, key, "");
        }
    }

    /** Any call on a transaction but its commit. A begin has no transaction id yet. */
    record TransactionCall(TransactionStep step, String transactionId, String owner, String key)
            implements ClientCall {}

    /** The method that a {@link TransactionCall} invokes. */
    enum TransactionStep {
        BEGIN,
        STAGE,
        SAVEPOINT,
        ROLLBACK,
        RENEW,
        RESUME,
        ABORT,
        DETACH,
        GET
    }

    /** Lists the open transactions. */
    record ListOpenTransactions() implements ClientCall {}

    /** Opens {@code version}, or the latest version. */
    record OpenSnapshot(@Nullable Long version) implements ClientCall {}

    /** Lists all offsets and tables of {@code version}, and their blocks. */
    record ListContent(long version) implements ClientCall {}

    /** Reads one consumer offset. */
    record FetchOffset(long version, String name) implements ClientCall {}

    /** Reads the content of a block. */
    record FetchBlock(long version, String table, long blockId) implements ClientCall {}

    /** Lists up to {@code limit} versions from {@code minVersion}, oldest first. */
    record ListVersions(long minVersion, long limit) implements ClientCall {}
}
