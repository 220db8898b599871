package io.varve.sql.internal.importer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.varve.table.TableException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Predicate;

/** Refuses concatenated Parquet or Arrow files, of which a reader would apply the last one's footer to the first one's data. */
final class ConcatenatedFiles {
    private static final int CHUNK_BYTES = 1 << 16;

    private ConcatenatedFiles() {}

    /**
     * Searches for the end of another file: a footer, its size and {@code magic}, and then {@code magic} again.
     *
     * @param dataEnd the end of the data by the last footer's offsets. Earlier files have at most as many bytes as follow it
     */
    static void checkSingleFile(Path path, String magic, long dataEnd, Predicate<ByteSource> isFooter)
            throws IOException {
        ByteSource file = MoreFiles.asByteSource(path);
        ByteSource head = file.slice(0, Math.max(0, file.size() - dataEnd));
        byte[] boundary = magic.repeat(2).getBytes(US_ASCII);
        for (long offset = Integer.BYTES; offset < head.size(); ) {
            int index = Bytes.indexOf(
                    head.slice(offset, (long) CHUNK_BYTES + boundary.length).read(), boundary);
            if (index >= 0 && endsWithFooter(head.slice(0, offset + index), isFooter)) {
                throw new TableException("the input is several concatenated files; pass each as its own argument");
            }
            offset += index < 0 ? CHUNK_BYTES : index + 1;
        }
    }

    private static boolean endsWithFooter(ByteSource bytes, Predicate<ByteSource> isFooter) throws IOException {
        long footerEnd = bytes.size() - Integer.BYTES;
        int footerBytes = Integer.reverseBytes(
                Ints.fromByteArray(bytes.slice(footerEnd, Integer.BYTES).read()));
        return footerBytes > 0
                && footerBytes < footerEnd
                && isFooter.test(bytes.slice(footerEnd - footerBytes, footerBytes));
    }
}
