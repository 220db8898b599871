package io.varve.cli.admin;

import com.google.protobuf.ByteString;
import io.varve.engine.fsck.TableCheck;
import io.varve.table.TableValidator;
import java.util.Optional;

/** Finds the schemas and blocks that make a typed table unreadable. */
final class TypedTableCheck implements TableCheck {
    @Override
    public void checkMetadata(ByteString tableMetadata) {
        parseSchema(tableMetadata);
    }

    @Override
    public void checkBlock(ByteString tableMetadata, byte[] content, ByteString blockMetadata) {
        Optional<TableValidator> schema;
        try {
            schema = parseSchema(tableMetadata);
        } catch (IllegalArgumentException e) {
            // checkMetadata reports the schema once.
            return;
        }
        schema.ifPresent(validator -> validator.checkStoredBlock(content, blockMetadata));
    }

    private static Optional<TableValidator> parseSchema(ByteString tableMetadata) {
        return Optional.of(tableMetadata).filter(TableValidator::isTypedTable).map(TableValidator::new);
    }
}
