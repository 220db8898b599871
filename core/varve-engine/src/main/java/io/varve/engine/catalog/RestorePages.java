package io.varve.engine.catalog;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.varve.engine.format.BackupPage;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.store.ObjectFormat;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.RestorePage;
import java.util.Iterator;
import java.util.List;

/** Checks the pages of a backup, and writes their entries, for {@link DatabaseImport} and {@link DatabaseUpdate}. */
final class RestorePages {
    /** Reads the content of a page. */
    interface ContentReader<T> {
        T readContent(BackupPage content) throws InvalidProtocolBufferException;
    }

    private RestorePages() {}

    /** Passes the verified content of {@code page} to {@code reader}, and refuses the page if that cannot decode it. */
    static <T> T readPage(RestorePage page, ContentReader<T> reader) {
        checkPage(
                page,
                ObjectFormat.computeChecksum(page.getEntries()) == page.getEntriesChecksum(),
                "has a checksum mismatch");
        try {
            return reader.readContent(BackupPage.parseFrom(page.getEntries()));
        } catch (InvalidProtocolBufferException
                | IndexOutOfBoundsException
                | IllegalArgumentException
                | IllegalStateException e) {
            throw newRefusal(page, "is malformed, or is from a later release: " + e.getMessage());
        }
    }

    /** Returns the entry that begins {@code firstPage}. */
    static DatabaseEntry parseDatabase(RestorePage firstPage) {
        return readPage(firstPage, content -> {
            checkPage(
                    firstPage,
                    DatabaseExport.getFamily(content.getEntries(0)) == DatabaseFamily.DATABASES,
                    "has no database entry");
            return DatabaseEntry.parseFrom(content.getEntries(0).getValue()).toBuilder()
                    .clearPreparedCommit()
                    .build();
        });
    }

    /** Returns the value to store for {@code entry}. A block takes the next of {@code locations}. */
    static ByteString importValue(
            Decision decision, RestorePage page, BackupPage.Entry entry, Iterator<BlockLocation> locations) {
        DatabaseFamily descriptor = DatabaseExport.getFamily(entry);
        LocatedBlock block = descriptor.decodeBlock(entry.getValue());
        if (block == null) {
            return descriptor.importValue(decision, entry.getValue());
        }
        checkPage(page, locations.hasNext(), "has fewer blocks than block entries");
        BlockLocation expected = block.getLocation();
        BlockLocation location = locations.next();
        checkPage(
                page,
                location.getSize() == expected.getSize() && location.getChecksum() == expected.getChecksum(),
                "has a block whose checksum differs from its entry's");
        return Blocks.replaceLocation(descriptor.family, entry.getValue(), location);
    }

    /** Stores an entry of a backup whose latest version is {@code sourceVersion}. */
    static void putEntry(WriteBatch batch, Family family, byte[] key, ByteString value, long sourceVersion) {
        // The export omits the additions of an unfinished commit, but not its removals.
        if (family == Family.REMOVED_BLOCKS && Blocks.decodeLastRemoval(value) > sourceVersion) {
            Blocks.undoLastRemoval(batch, key, value);
        } else {
            batch.put(family, key, value.toByteArray());
        }
    }

    static List<RequestId> parseRequestIds(BackupPage content) {
        return content.getFutureRequestIdsList().stream().map(RequestId::parse).toList();
    }

    static void checkPage(RestorePage page, boolean isValid, String detail) {
        if (!isValid) {
            throw newRefusal(page, detail);
        }
    }

    private static FailureException newRefusal(RestorePage page, String detail) {
        return new FailureException(FailureCode.INVALID_BACKUP, "Page " + page.getIndex() + " of the backup " + detail);
    }
}
