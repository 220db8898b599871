package io.varve.server.routing;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.varve.protocol.runtime.HeapLimits;
import io.varve.protocol.v1.FormatCheck;
import io.varve.protocol.v1.TableChange;
import io.varve.table.TableValidator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Refuses a schema or a block that a typed table could not read, in one table change. The leader completes the check. */
final class ChangeValidator {
    private static final long SCHEMA_CACHE_BYTES = HeapLimits.scaleToHeap(32 << 20);

    /** A validator depends only on its key, so the nodes of a process can share it. */
    private static final Cache<ByteString, TableValidator> SCHEMAS = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(SCHEMA_CACHE_BYTES)
            .weigher((ByteString metadata, TableValidator schema) -> metadata.size() + schema.estimateHeapBytes())
            .build();

    private final TableChange change;
    private final @Nullable TableValidator schema;
    private final boolean isTypedBatch;
    private final Set<Long> columnHashes = new LinkedHashSet<>();
    private boolean requiresNewTable;

    /** Checks the schema. Like {@link #checkBlock}, it throws {@link IllegalArgumentException}. */
    ChangeValidator(TableChange change, boolean isStaged) {
        this.change = change;
        boolean isTyped = isTyped(change, isStaged);
        isTypedBatch = isTyped && isStaged;
        try {
            checkArgument(!removesSchema(change), "the new metadata is no schema; expected a schema, or truncate");
            schema = isTyped && !isStaged ? getValidator(getMetadata(change)) : null;
            if (schema != null && change.hasMetadata()) {
                TableValidator previous = change.getTruncate() ? null : findValidator(change.getExpectedMetadata());
                requiresNewTable = previous == null;
                schema.checkSchemaChange(previous);
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "The schema of table '" + change.getTable() + "' is invalid: " + e.getMessage(), e);
        }
        if (schema != null && change.getStagedBlockCount() > 0) {
            columnHashes.addAll(schema.hashColumns());
        }
    }

    /** Returns whether {@code change} writes typed blocks or a schema. A staged batch does not say what its table is. */
    static boolean isTyped(TableChange change, boolean isStaged) {
        return isStaged
                ? change.getAddedBlocksList().stream()
                        .allMatch(block -> TableValidator.isTypedBlock(block.getMetadata()))
                : removesSchema(change)
                        || (TableValidator.isTypedTable(getMetadata(change))
                                && (change.hasMetadata()
                                        || change.getAddedBlocksCount() > 0
                                        || change.getStagedBlockCount() > 0));
    }

    boolean needsContent() {
        return schema != null || isTypedBatch;
    }

    void checkBlock(int index, byte[] content, int size) {
        ByteString metadata = change.getAddedBlocks(index).getMetadata();
        try {
            if (schema != null) {
                schema.checkNewBlock(content, size, metadata);
            } else if (isTypedBatch) {
                columnHashes.addAll(TableValidator.checkStagedBlock(content, size, metadata));
            }
            TableValidator.checkFrame(change.getAddedBlocks(index).getData(), content, size);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "Table '%s' cannot read added_blocks[%d]: %s".formatted(change.getTable(), index, e.getMessage()),
                    e);
        }
    }

    /** Replaces any format check that the client sent. The leader then refuses writes that do not name the schema. */
    void setFormatCheck(TableChange.Builder prepared) {
        prepared.clearFormatCheck();
        if (needsContent()) {
            prepared.setMetadataRequired(change.hasMetadata())
                    .setFormatCheck(FormatCheck.newBuilder()
                            .addAllColumnHashes(columnHashes)
                            .setRequiresNewTable(requiresNewTable));
        }
    }

    private static boolean removesSchema(TableChange change) {
        return change.hasMetadata()
                && !change.getTruncate()
                && TableValidator.isTypedTable(change.getExpectedMetadata())
                && !TableValidator.isTypedTable(change.getMetadata());
    }

    private static ByteString getMetadata(TableChange change) {
        return change.hasMetadata() ? change.getMetadata() : change.getExpectedMetadata();
    }

    private static TableValidator getValidator(ByteString metadata) {
        TableValidator validator = SCHEMAS.getIfPresent(metadata);
        if (validator == null) {
            // Parsing can be preempted, so it runs outside the cache's locks.
            validator = new TableValidator(metadata);
            // The key is a copy, because a field may share the buffer of its whole request.
            SCHEMAS.put(ByteString.copyFrom(metadata.asReadOnlyByteBuffer()), validator);
        }
        return validator;
    }

    /** Returns null unless {@code metadata} is a valid schema. */
    private static @Nullable TableValidator findValidator(ByteString metadata) {
        try {
            return TableValidator.isTypedTable(metadata) ? getValidator(metadata) : null;
        } catch (IllegalArgumentException e) {
            return null;
        }
    }
}
