package io.varve.engine.catalog;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.varve.engine.format.BackupPage;
import io.varve.engine.format.BlockRecord;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.DeletionVectorRecord;
import io.varve.engine.format.KeyEntry;
import io.varve.engine.format.ManifestRecord;
import io.varve.engine.format.OffsetEntry;
import io.varve.engine.format.RestoreEntry;
import io.varve.engine.format.TableDefinition;
import io.varve.engine.format.TableHead;
import io.varve.engine.format.TagRecord;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Adds an offset to each version and each block id of a backup, so that a refreshed staging copy continues above the numbers that its
 * name has had (R88). It finds them by the names of their fields, and a test lists every 64-bit field that it leaves unchanged.
 */
record Renumbering(long versionOffset, long blockIdOffset) {
    private static final Pattern VERSION_FIELD = Pattern.compile("(.*_)?(versions?|horizon)");
    private static final Pattern BLOCK_ID_FIELD = Pattern.compile("(.*block_)?ids?");
    /** In the other fields without presence, zero means none. */
    private static final Set<String> ZERO_BASED_FIELDS =
            Set.of("version", "first_version", "last_version", "source_version");

    /** Returns the renumbering whose results all exceed the numbers of {@code dropped}. */
    static Renumbering startAbove(DatabaseEntry dropped) {
        return new Renumbering(dropped.getVersion() + 1, dropped.getNextBlockId());
    }

    BackupPage shiftPage(BackupPage page) throws InvalidProtocolBufferException {
        BackupPage.Builder shifted = page.toBuilder();
        for (BackupPage.Entry.Builder entry : shifted.getEntriesBuilderList()) {
            DatabaseFamily family = DatabaseExport.getFamily(entry.build());
            entry.setKeySuffix(shiftKey(family, entry.getKeySuffix())).setValue(shiftValue(family, entry.getValue()));
        }
        return shifted.build();
    }

    /** Returns the type of the values of {@code family}, or null if they have no field. */
    static @Nullable Message findPrototype(DatabaseFamily family) {
        return switch (family) {
            case DATABASES -> DatabaseEntry.getDefaultInstance();
            case IDEMPOTENCY_KEYS -> KeyEntry.getDefaultInstance();
            case BLOCKS, REMOVED_BLOCKS -> BlockRecord.getDefaultInstance();
            case TABLE_DEFINITIONS -> TableDefinition.getDefaultInstance();
            case TABLE_HEADS -> TableHead.getDefaultInstance();
            case MANIFESTS -> ManifestRecord.getDefaultInstance();
            case RESTORES, TABLE_RESTORES -> RestoreEntry.getDefaultInstance();
            case TAGS -> TagRecord.getDefaultInstance();
            case OFFSETS, OFFSET_HEADS -> OffsetEntry.getDefaultInstance();
            case DELETION_VECTORS -> DeletionVectorRecord.getDefaultInstance();
            case TAGGED_VERSIONS, TABLE_METADATA, INSERTIONS, HOLDS, INHERITED_REMOVALS, USAGE_SAMPLES -> null;
        };
    }

    private ByteString shiftKey(DatabaseFamily family, ByteString suffix) {
        int lastOffset = suffix.size() - Long.BYTES;
        // A version at the end of a key is inverted.
        return switch (family) {
            case DATABASES, IDEMPOTENCY_KEYS, TABLE_HEADS, OFFSET_HEADS, HOLDS, USAGE_SAMPLES -> suffix;
            case BLOCKS, REMOVED_BLOCKS -> addAt(suffix, lastOffset, blockIdOffset);
            case TAGS -> addAt(suffix, 0, versionOffset);
            case TABLE_DEFINITIONS,
                    MANIFESTS,
                    RESTORES,
                    TABLE_RESTORES,
                    TAGGED_VERSIONS,
                    TABLE_METADATA,
                    OFFSETS,
                    INSERTIONS -> addAt(suffix, lastOffset, -versionOffset);
            case DELETION_VECTORS, INHERITED_REMOVALS ->
                addAt(addAt(suffix, lastOffset, -versionOffset), lastOffset - Long.BYTES, blockIdOffset);
        };
    }

    private ByteString shiftValue(DatabaseFamily family, ByteString value) throws InvalidProtocolBufferException {
        Message prototype = findPrototype(family);
        if (prototype == null) {
            return value;
        }
        ByteString removal = family == DatabaseFamily.REMOVED_BLOCKS
                ? addAt(value.substring(0, Long.BYTES), 0, versionOffset)
                : ByteString.EMPTY;
        return removal.concat(shiftMessage(prototype.getParserForType().parseFrom(value.substring(removal.size())))
                .toByteString());
    }

    private Message shiftMessage(Message message) {
        Message.Builder shifted = message.toBuilder();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (field.getType() != FieldDescriptor.Type.MESSAGE && getOffset(field) == 0) {
                continue;
            }
            if (field.isRepeated()) {
                for (int index = 0; index < message.getRepeatedFieldCount(field); index++) {
                    shifted.setRepeatedField(field, index, shiftField(field, message.getRepeatedField(field, index)));
                }
            } else if (message.hasField(field)
                    || (!field.hasPresence() && ZERO_BASED_FIELDS.contains(field.getName()))) {
                shifted.setField(field, shiftField(field, message.getField(field)));
            }
        }
        return shifted.build();
    }

    private Object shiftField(FieldDescriptor field, Object value) {
        return value instanceof Message message ? shiftMessage(message) : (Long) value + getOffset(field);
    }

    long getOffset(FieldDescriptor field) {
        if (field.getType() != FieldDescriptor.Type.UINT64) {
            return 0;
        }
        if (VERSION_FIELD.matcher(field.getName()).matches()) {
            return versionOffset;
        }
        return BLOCK_ID_FIELD.matcher(field.getName()).matches() ? blockIdOffset : 0;
    }

    private static ByteString addAt(ByteString bytes, int offset, long delta) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes.toByteArray());
        return ByteString.copyFrom(
                buffer.putLong(offset, buffer.getLong(offset) + delta).array());
    }
}
