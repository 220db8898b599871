package io.varve.sql.internal.importer;

import com.google.common.io.ByteSource;
import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import com.google.common.io.LittleEndianDataInputStream;
import io.varve.table.TableException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Verifies that a Parquet file's pages belong to its footer, and their optional checksums, which DuckDB ignores. */
final class ParquetPages {
    /** The size of the footer, and the magic number. */
    private static final int TRAILER_BYTES = 8;

    private ParquetPages() {}

    static void verifyChecksums(Path path) throws IOException {
        try (SeekableByteChannel file = Files.newByteChannel(path)) {
            long trailerOffset = file.size() - TRAILER_BYTES;
            int footerBytes = new LittleEndianDataInputStream(openAt(file, trailerOffset)).readInt();
            List<ColumnMetaData> columns =
                    Util.readFileMetaData(openAt(file, trailerOffset - footerBytes)).getRow_groups().stream()
                            .flatMap(group -> group.getColumns().stream())
                            .map(ColumnChunk::getMeta_data)
                            .toList();
            long dataEnd = columns.stream()
                    .mapToLong(column -> getStartOffset(column) + column.getTotal_compressed_size())
                    .max()
                    .orElse(0);
            ConcatenatedFiles.checkSingleFile(path, "PAR1", dataEnd, ParquetPages::isFooter);
            for (ColumnMetaData column : columns) {
                verifyColumn(file, column);
            }
        }
    }

    private static boolean isFooter(ByteSource bytes) {
        try (InputStream input = bytes.openBufferedStream()) {
            return Util.readFileMetaData(input).isSetSchema();
        } catch (IOException e) {
            return false;
        }
    }

    private static long getStartOffset(ColumnMetaData column) {
        return column.getDictionary_page_offset() > 0
                ? column.getDictionary_page_offset()
                : column.getData_page_offset();
    }

    private static void verifyColumn(SeekableByteChannel file, ColumnMetaData column) throws IOException {
        long start = getStartOffset(column);
        CountingInputStream pages = new CountingInputStream(openAt(file, start));
        // Some writers declare a wrong size for a column, so its values are counted.
        for (long valueCount = 0; valueCount < column.getNum_values(); ) {
            long offset = start + pages.getCount();
            PageHeader header = Util.readPageHeader(pages);
            if (!header.isSetCrc()) {
                pages.skipNBytes(header.getCompressed_page_size());
            } else if (computeChecksum(ByteStreams.limit(pages, header.getCompressed_page_size())) != header.getCrc()) {
                throw new TableException("column '%s' is damaged: its page at byte %s does not match its checksum"
                        .formatted(String.join(".", column.getPath_in_schema()), offset));
            }
            if (header.isSetData_page_header()) {
                valueCount += header.getData_page_header().getNum_values();
            } else if (header.isSetData_page_header_v2()) {
                valueCount += header.getData_page_header_v2().getNum_values();
            }
        }
    }

    private static int computeChecksum(InputStream page) throws IOException {
        CRC32 checksum = new CRC32();
        ByteStreams.exhaust(new CheckedInputStream(page, checksum));
        return (int) checksum.getValue();
    }

    private static InputStream openAt(SeekableByteChannel file, long offset) throws IOException {
        return new BufferedInputStream(Channels.newInputStream(file.position(offset)));
    }
}
