package io.varve.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.protobuf.CodedOutputStream;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.CreateTag;
import io.varve.protocol.v1.CreditRequest;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.JobSummary;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.OffsetChange;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Restore;
import io.varve.protocol.v1.SetHold;
import io.varve.protocol.v1.SetPolicy;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.TableRestore;
import io.varve.protocol.v1.TablesUnchanged;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds requests that no leader could accept. The result depends on the request alone, so a violation proves that no
 * attempt of it had an effect (R11).
 */
public final class RequestValidator {
    private RequestValidator() {}

    /** Throws {@link IllegalArgumentException} with the offending value and its limit if {@code request} is invalid. */
    public static void validateRequest(Request request) {
        checkArgument(
                request.getWitnessedPositionsCount() <= EpochPositions.MAX_WITNESSED_COUNT,
                "witnessed_positions has %s entries; the limit is %s",
                request.getWitnessedPositionsCount(),
                EpochPositions.MAX_WITNESSED_COUNT);
        CreditRequest credit = request.getGetLogPosition().getCredit();
        checkArgument(
                Integer.toUnsignedLong(credit.getByteCount()) <= Limits.MAX_REQUEST_BYTES,
                "credit.byte_count is %s; the limit is %s",
                Integer.toUnsignedLong(credit.getByteCount()),
                Limits.MAX_REQUEST_BYTES);
        validateArguments(request);
        Requests.findMissingObservation(request).ifPresent(field -> {
            throw new IllegalArgumentException(
                    request.getOperationCase().name().toLowerCase(Locale.ROOT) + " requires " + field);
        });
    }

    /** Like {@link #validateRequest}, for a request whose client has yet to read the target of a removal or a policy change. */
    public static void validateArguments(Request request) {
        checkArgument(
                request.getOperationCase() != Request.OperationCase.OPERATION_NOT_SET,
                "The request has no operation of protocol version %s",
                ProtocolVersion.CURRENT);
        Requests.Kind kind = Requests.getKind(request);
        if (kind == Requests.Kind.NODE) {
            return;
        }
        if (!request.hasListDatabases()) {
            BranchNames.validateRequest(request);
        }
        if (kind == Requests.Kind.MUTATION || request.hasGetOutcome()) {
            validateIdentity(request);
            checkArgument(request.getLogPosition() >= 0, "log_position %s is negative", request.getLogPosition());
        }
        switch (request.getOperationCase()) {
            case COMMIT -> validateCommit(request.getCommit());
            case COMMIT_ROWS -> validateCommit(request.getCommitRows().getCommit());
            case PLAN_SCAN -> {
                validateName("Table name", request.getPlanScan().getTable());
                checkLimit(
                        "Length of duckdb_plan",
                        request.getPlanScan().getDuckdbPlan().length(),
                        Limits.MAX_PLAN_LENGTH);
            }
            case PLAN_UPSERT ->
                validateName("Table name", request.getPlanUpsert().getTable());
            case COPY_ROWS -> validateName("Table name", request.getCopyRows().getTable());
            case PLAN_CHANGES ->
                validateName("Table name", request.getPlanChanges().getTable());
            case READ_ROWS -> validateName("Table name", request.getReadRows().getTable());
            case LIST_BLOCKS ->
                validateName("Table name", request.getListBlocks().getTable());
            case READ_BLOCK -> validateName("Table name", request.getReadBlock().getTable());
            case LIST_TABLES ->
                validateOptionalName("after_table", request.getListTables().getAfterTable());
            case LIST_DATABASES -> {
                validateOptionalName(
                        "after_database", request.getListDatabases().getAfterDatabase());
                validateOptionalName("prefix", request.getListDatabases().getPrefix());
            }
            case GET_SNAPSHOT ->
                validateOptionalName("Tag name", request.getGetSnapshot().getTag());
            case LIST_TAGS ->
                validateOptionalName("after_name", request.getListTags().getAfterName());
            case LIST_OFFSETS -> {
                validateOptionalName("prefix", request.getListOffsets().getPrefix());
                validateOptionalName("after_name", request.getListOffsets().getAfterName());
            }
            case DELETE_TAG -> validateName("Tag name", request.getDeleteTag().getName());
            case SET_HOLD -> validateHold(request.getSetHold());
            case DELETE_HOLD ->
                validateName("Hold name", request.getDeleteHold().getName());
            case SET_POLICY -> validatePolicy(request.getSetPolicy());
            case LIST_POLICIES ->
                validateOptionalName(
                        "after.name", request.getListPolicies().getAfter().getName());
            case CREATE_TAG -> validateTag(request.getCreateTag());
            case RESTORE_PAGE -> {
                validateOptionalName("source_database", request.getRestorePage().getSourceDatabase());
                checkArgument(
                        Requests.getChanges(request).stream()
                                .flatMap(change -> change.getAddedBlocksList().stream())
                                .noneMatch(NewBlock::hasUncompressedData),
                        "restore_page takes no uncompressed_data");
            }
            case RESTORE -> validateRestore(request.getRestore());
            case WATCH -> {
                checkArgument(
                        request.getWatch().getAfterVersion() >= 0,
                        "after_version %s is negative",
                        request.getWatch().getAfterVersion());
                checkLimit("wait_ms", request.getWatch().getWaitMs(), Limits.MAX_WATCH_WAIT_MILLIS);
            }
            case EXPIRE_VERSIONS -> validateExpiry(request, request.getExpireVersions());
            case ESTIMATE_RELEASE -> {
                validateExpiry(request, request.getEstimateRelease().getExpiry());
                checkLimit(
                        "Continuation size in bytes",
                        request.getEstimateRelease().getContinuation().size(),
                        Limits.MAX_CONTINUATION_BYTES);
            }
            default -> {}
        }
        TransactionValidator.validateRequest(request);
        checkLimit("Size in bytes of the rows", Requests.getRows(request).size(), Limits.MAX_ROWS_BYTES);
        validateChanges(Requests.getChanges(request), request.getInternal().getUploadsCount() > 0);
        if (!request.hasInternal()) {
            // The timeout differs between attempts, so validity must not depend on it.
            int timeoutBytes = request.getTimeoutMs() == 0
                    ? 0
                    : CodedOutputStream.computeUInt32Size(Request.TIMEOUT_MS_FIELD_NUMBER, request.getTimeoutMs());
            checkLimit("Request size in bytes", request.getSerializedSize() - timeoutBytes, Limits.MAX_REQUEST_BYTES);
        }
    }

    /** Checks a name or key. {@code subject} starts the error message. */
    public static void validateName(String subject, String name) {
        checkArgument(!name.isEmpty(), "%s is empty", subject);
        validateOptionalName(subject, name);
    }

    private static void validateOptionalName(String subject, String name) {
        // This also rejects unpaired surrogates, which would make distinct names collide in UTF-8.
        int byteCount = Utf8.encodedLength(name);
        checkArgument(
                byteCount <= Limits.MAX_NAME_BYTES,
                "%s has %s bytes; the limit is %s",
                subject,
                byteCount,
                Limits.MAX_NAME_BYTES);
        int controlIndex = CharMatcher.javaIsoControl().indexIn(name);
        checkArgument(controlIndex < 0, "%s has a control character at index %s", subject, controlIndex);
    }

    private static void validateIdentity(Request request) {
        boolean acceptsKey = request.hasCommit()
                || request.hasCommitRows()
                || request.hasRestore()
                || request.hasGetOutcome()
                || request.hasResolve();
        if (!request.getIdempotencyKey().isEmpty()) {
            checkArgument(acceptsKey, "Operation %s takes no idempotency_key", request.getOperationCase());
            validateName("Idempotency key", request.getIdempotencyKey());
        } else {
            checkArgument(
                    !request.getRequestId().isEmpty(),
                    "Operation %s requires a request_id%s",
                    request.getOperationCase(),
                    acceptsKey ? " or an idempotency_key" : "");
        }
        if (!request.getRequestId().isEmpty()) {
            RequestId.parse(request.getRequestId());
        }
        JobSummary job = request.getJob().getSummary();
        checkArgument(
                !request.getJob().hasSummary() || job.getArgumentsDigest().size() == BlockCodec.HASH_BYTES,
                "arguments_digest has %s bytes; expected %s",
                job.getArgumentsDigest().size(),
                BlockCodec.HASH_BYTES);
        checkArgument(
                job.getInputsDigest().isEmpty() || job.getInputsDigest().size() == BlockCodec.HASH_BYTES,
                "inputs_digest has %s bytes; expected 0 or %s",
                job.getInputsDigest().size(),
                BlockCodec.HASH_BYTES);
        checkLimit("Job result value count", job.getResultCount(), Limits.MAX_JOB_RESULT_VALUES);
    }

    /** Checks a change of a policy. */
    public static void validatePolicy(SetPolicy change) {
        validateOptionalName("Database prefix", change.getDatabasePrefix());
        PolicySettings settings = change.getSettings();
        checkArgument(
                change.getRemove() == settings.getAllFields().isEmpty(),
                "set_policy requires either remove or at least one setting");
        checkArgument(settings.getRetentionMs() >= 0, "retention_ms %s is negative", settings.getRetentionMs());
        checkArgument(settings.getMaxBytes() >= 0, "max_bytes %s is negative", settings.getMaxBytes());
        checkArgument(
                !settings.hasMaxCommitRate() || settings.getMaxCommitRate() >= 1,
                "max_commit_rate is %s; expected at least 1",
                settings.getMaxCommitRate());
    }

    private static void validateTag(CreateTag tag) {
        validateName("Tag name", tag.getName());
        checkArgument(
                !tag.getName().matches("-?[0-9]+"), "Tag name '%s' could be mistaken for a version", tag.getName());
        checkArgument(tag.hasVersion(), "create_tag has no version");
    }

    private static void validateHold(SetHold hold) {
        validateName("Hold name", hold.getName());
        checkArgument(hold.hasVersion(), "set_hold has no version");
        checkArgument(
                hold.getMaxAgeMs() >= 1000 && hold.getMaxAgeMs() <= TimeUnit.DAYS.toMillis(Limits.MAX_HOLD_DAYS),
                "max_age_ms is %s; expected from 1000 to %s days",
                hold.getMaxAgeMs(),
                Limits.MAX_HOLD_DAYS);
    }

    private static void validateExpiry(Request request, ExpireVersions expiry) {
        checkArgument(
                !expiry.hasKeptVersionCount() || expiry.getKeptVersionCount() >= 1,
                "kept_version_count is %s; expected at least 1",
                expiry.getKeptVersionCount());
        checkArgument(expiry.getMinAgeMs() >= 0, "min_age_ms %s is negative", expiry.getMinAgeMs());
        checkArgument(
                !expiry.hasMinAgeMs() || request.getClientTimeMs() > 0,
                "min_age_ms requires a positive client_time_ms");
    }

    private static void validateRestore(Restore restore) {
        if (restore.hasTables()) {
            checkArgument(!restore.hasVersion(), "restore has both version and tables");
            validateTableRestore(restore.getTables());
        } else {
            checkArgument(restore.hasVersion(), "restore has no version");
        }
        checkLimit("Message size in bytes", Utf8.encodedLength(restore.getMessage()), Limits.MAX_MESSAGE_BYTES);
    }

    private static void validateTableRestore(TableRestore restore) {
        checkArgument(restore.hasVersion(), "restore.tables has no version");
        checkArgument(restore.getNamesCount() > 0, "The restore names no table");
        checkLimit("Restored table count", restore.getNamesCount(), Limits.MAX_TABLES_PER_COMMIT);
        restore.getNamesList().forEach(table -> validateName("Table name", table));
        checkLimit(
                "Offset pattern count",
                restore.getRestoredOffsetsCount() + restore.getKeptOffsetsCount(),
                Limits.MAX_OFFSET_PATTERNS_PER_RESTORE);
        restore.getKeptOffsetsList().forEach(pattern -> validateName("Offset name", pattern));
        for (String pattern : restore.getRestoredOffsetsList()) {
            validateName("Offset name", pattern);
            checkArgument(
                    !restore.getKeptOffsetsList().contains(pattern), "Offset '%s' is both restored and kept", pattern);
        }
    }

    private static void validateCommit(Commit commit) {
        checkLimit("Commit message size in bytes", Utf8.encodedLength(commit.getMessage()), Limits.MAX_MESSAGE_BYTES);
        checkArgument(commit.getExpectedVersion() >= 0, "Expected version %s is negative", commit.getExpectedVersion());
        TablesUnchanged unchanged = commit.getTablesUnchanged();
        checkArgument(unchanged.getSinceVersion() >= 0, "since_version %s is negative", unchanged.getSinceVersion());
        checkLimit("Precondition table count", unchanged.getTablesCount(), Limits.MAX_TABLES_PER_COMMIT);
        unchanged.getTablesList().forEach(table -> validateName("Table name", table));
        if (commit.getOffsetsCount() > 0) {
            validateOffsets(commit.getOffsetsList());
        }
    }

    /** Checks the offset changes of one commit. */
    public static void validateOffsets(List<OffsetChange> changes) {
        checkLimit("Offset count", changes.size(), Limits.MAX_OFFSETS_PER_COMMIT);
        Set<String> names = new HashSet<>();
        for (OffsetChange change : changes) {
            String name = change.getName();
            validateName("Offset name", name);
            checkArgument(names.add(name), "Offset '%s' has more than one change", name);
            checkArgument(
                    change.getExpectedValue() >= 0 && change.getValue() >= 0,
                    "Offset '%s' changes from %s to %s; both must be between 0 and 2^63 - 1",
                    name,
                    change.getExpectedValue(),
                    change.getValue());
            // A commit that left its offset unchanged would not fence a second delivery of its rows.
            checkArgument(
                    change.getReset() || change.getValue() > change.getExpectedValue(),
                    "Offset '%s' changes from %s to %s; only a reset can leave it equal or lower",
                    name,
                    change.getExpectedValue(),
                    change.getValue());
        }
    }

    private static void validateChanges(List<TableChange> changes, boolean isUploaded) {
        checkLimit("Table count", changes.size(), Limits.MAX_TABLES_PER_COMMIT);
        Set<String> tables = new HashSet<>();
        int blockCount = 0;
        int metadataBytes = 0;
        long contentBytes = 0;
        for (TableChange change : changes) {
            validateChange(change);
            metadataBytes += change.getMetadata().size()
                    + change.getInsertion().getSerializedSize()
                    + change.getNoInsertion().getSerializedSize();
            checkArgument(tables.add(change.getTable()), "Table '%s' has more than one change", change.getTable());
            for (NewBlock block : change.getAddedBlocksList()) {
                validateBlock(block, isUploaded);
                contentBytes += getContentSize(block);
            }
            checkLimit("Staged block count", change.getStagedBlockCount(), Limits.MAX_BLOCKS_PER_COMMIT);
            blockCount +=
                    change.getStagedBlockCount() + change.getAddedBlocksCount() + change.getRemovedBlockIdsCount();
        }
        checkLimit("Metadata size in bytes of all tables", metadataBytes, Limits.MAX_TABLE_METADATA_BYTES_PER_COMMIT);
        checkLimit("Block count", blockCount, Limits.MAX_BLOCKS_PER_COMMIT);
        MarkValidator.validateChanges(changes);
        checkArgument(
                contentBytes <= Limits.MAX_UNCOMPRESSED_REQUEST_BYTES,
                "Uncompressed size in bytes of all blocks is %s; the limit is %s",
                contentBytes,
                Limits.MAX_UNCOMPRESSED_REQUEST_BYTES);
    }

    private static void validateChange(TableChange change) {
        String table = change.getTable();
        validateName("Table name", table);
        checkLimit("Table metadata size in bytes", change.getMetadata().size(), Limits.MAX_TABLE_METADATA_BYTES);
        checkLimit(
                "Size in bytes of expected_metadata",
                change.getExpectedMetadata().size(),
                Limits.MAX_TABLE_METADATA_BYTES);
        checkArgument(
                change.hasMetadata() || !change.getMetadataRequired(),
                "Table '%s' has metadata_required without metadata",
                table);
        checkArgument(
                !change.getDrop()
                        || (change.getAddedBlocksCount() == 0
                                && change.getStagedBlockCount() == 0
                                && !change.hasMetadata()
                                && !change.getTruncate()),
                "Table '%s' is both dropped and changed",
                table);
        checkLimit("insertion size in bytes", change.getInsertion().getSerializedSize(), Limits.MAX_BOUNDS_BYTES);
        checkLimit("no_insertion size in bytes", change.getNoInsertion().getSerializedSize(), Limits.MAX_BOUNDS_BYTES);
        checkLimit(
                "insertion.block_count",
                change.getInsertion().getBlockCount(),
                change.getStagedBlockCount() + change.getAddedBlocksCount());
        if (change.getRemovedBlockIdsCount() > 0) {
            checkArgument(
                    !change.getDrop() && !change.getTruncate(),
                    "Table '%s' has removed blocks and is also dropped or truncated",
                    table);
            Set<Long> blockIds = new HashSet<>();
            for (long blockId : change.getRemovedBlockIdsList()) {
                checkArgument(blockIds.add(blockId), "Block %s of table '%s' is removed twice", blockId, table);
            }
        }
    }

    private static void validateBlock(NewBlock block, boolean isUploaded) {
        checkLimit("Block metadata size in bytes", block.getMetadata().size(), Limits.MAX_BLOCK_METADATA_BYTES);
        checkLimit("Uncompressed block size in bytes", getContentSize(block), Limits.MAX_UNCOMPRESSED_BLOCK_BYTES);
        if (block.hasUncompressedData()) {
            checkArgument(block.getData().isEmpty(), "Block has both data and uncompressed_data");
            return;
        }
        checkArgument(isUploaded || !block.getData().isEmpty(), "Block has neither data nor uncompressed_data");
        checkLimit("Stored block size in bytes", block.getData().size(), Limits.MAX_STORED_BLOCK_BYTES);
        checkArgument(
                block.getContentHash().size() == BlockCodec.HASH_BYTES,
                "content_hash has %s bytes; expected %s",
                block.getContentHash().size(),
                BlockCodec.HASH_BYTES);
    }

    private static int getContentSize(NewBlock block) {
        return block.hasUncompressedData() ? block.getUncompressedData().size() : block.getUncompressedSize();
    }

    static void checkLimit(String subject, int unsignedValue, int limit) {
        if (Integer.compareUnsigned(unsignedValue, limit) > 0) {
            throw new IllegalArgumentException(
                    subject + " is " + Integer.toUnsignedString(unsignedValue) + "; the limit is " + limit);
        }
    }
}
