package io.varve.sql.internal.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.io.ByteStreams;
import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.varve.table.TableException;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** The bytes of a CSV file from {@code start} to {@code end}. Only {@link #readRecords} parses a user's CSV. */
record CsvRange(Path path, long start, long end) {
    /** Replaces bytes that are not UTF-8. A decoder never returns an unpaired surrogate for valid input. */
    static final char INVALID_CHARACTER = Character.MIN_LOW_SURROGATE;

    private static final int BUFFER_BYTES = 1 << 16;

    /** Receives the fields of each record. An empty line is a record with one empty field. */
    abstract static class RecordHandler extends AbstractBaseCsvCallbackHandler<Boolean> {
        private long skippedLineCount;

        /** Ends a record, and returns whether to read the next one. */
        @Override
        protected abstract Boolean buildRecord();

        @Override
        protected final void handleEmpty() {
            handleField(0, new char[0], 0, 0, false);
        }

        /** Returns the line of the range on which the current record starts. */
        final long getLine() {
            return skippedLineCount + getStartingLineNumber();
        }

        final TableException createError(String problem) {
            return new TableException("line " + getLine() + " " + problem);
        }

        final TableException createEncodingError() {
            return createError("is not UTF-8 text; pass --encoding, such as windows-1252 or UTF-16");
        }
    }

    /** The parity of a range's quote count, and the offsets after its first LF at even and at odd parity, or -1. */
    private record QuoteScan(boolean isOdd, long evenLineStart, long oddLineStart) {}

    static CsvRange ofFile(Path path) throws IOException {
        return new CsvRange(path, 0, Files.size(path));
    }

    /**
     * Splits a file after line feeds that follow an even number of quotes. A quote within an unquoted field can make that
     * guess wrong. The first wrong boundary then leaves a quote unclosed, so {@link #readRecords} fails.
     */
    static List<CsvRange> splitFile(Path path, long targetBytes) throws IOException {
        long size = Files.size(path);
        List<QuoteScan> scans = LongStream.range(0, size <= targetBytes ? 0 : 1 + (size - 1) / targetBytes)
                .parallel()
                .mapToObj(index -> new CsvRange(path, index * targetBytes, (index + 1) * targetBytes).scanQuotes())
                .toList();
        List<CsvRange> ranges = new ArrayList<>();
        long start = 0;
        boolean isOdd = false;
        for (int index = 1; index < scans.size(); index++) {
            isOdd ^= scans.get(index - 1).isOdd();
            QuoteScan scan = scans.get(index);
            long expected = isOdd ? scan.oddLineStart() : scan.evenLineStart();
            long boundary = expected >= 0 ? expected : Math.max(scan.evenLineStart(), scan.oddLineStart());
            if (boundary >= 0) {
                ranges.add(new CsvRange(path, start, boundary));
                start = boundary;
            }
        }
        ranges.add(new CsvRange(path, start, size));
        return ranges;
    }

    /** Passes {@code handler} the records after the first {@code skippedLineCount} lines. */
    void readRecords(long skippedLineCount, char delimiter, RecordHandler handler) throws IOException {
        handler.skippedLineCount = skippedLineCount;
        try (BufferedReader text = openText(skippedLineCount)) {
            CsvReader<Boolean> records = CsvReader.builder()
                    .fieldSeparator(delimiter)
                    .skipEmptyLines(false)
                    .allowUnclosedQuote(false)
                    .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .build(handler, text);
            for (boolean continues : records) {
                if (!continues) {
                    break;
                }
            }
        } catch (CsvParseException e) {
            Throwable cause = Throwables.getRootCause(e);
            Throwables.throwIfInstanceOf(cause, TableException.class);
            Throwables.throwIfInstanceOf(cause, IOException.class);
            String message = String.valueOf(cause.getMessage());
            if (message.contains("maximum buffer size")) {
                throw handler.createError("has a field above the limit of 16 MiB, or a quote that is never closed");
            }
            throw handler.createError(
                    message.contains("after closing quote")
                            ? "has text after a closing quote; expected a delimiter, or two quotes for a quote within a field"
                            : "has a quote that is never closed");
        }
    }

    /** Returns the text after any byte order mark and the first {@code skippedLineCount} lines. */
    BufferedReader openText(long skippedLineCount) throws IOException {
        CharsetDecoder decoder = UTF_8.newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .replaceWith(String.valueOf(INVALID_CHARACTER));
        BufferedReader text =
                new BufferedReader(new InputStreamReader(new BufferedInputStream(openBytes(), BUFFER_BYTES), decoder));
        try {
            text.mark(1);
            if (text.read() != 0xFEFF || start > 0) {
                text.reset();
            }
            long remainingCount = skippedLineCount;
            while (remainingCount > 0 && text.readLine() != null) {
                remainingCount--;
            }
            return text;
        } catch (IOException e) {
            text.close();
            throw e;
        }
    }

    private InputStream openBytes() throws IOException {
        return ByteStreams.limit(
                Channels.newInputStream(Files.newByteChannel(path).position(start)), end - start);
    }

    private QuoteScan scanQuotes() {
        long[] lineStarts = {-1, -1};
        int parity = 0;
        byte[] buffer = new byte[BUFFER_BYTES];
        try (InputStream input = openBytes()) {
            long offset = start;
            for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
                for (int index = 0; index < count; index++) {
                    byte value = buffer[index];
                    if (value == '"') {
                        parity ^= 1;
                    } else if (value == '\n' && lineStarts[parity] < 0) {
                        lineStarts[parity] = offset + index + 1;
                    }
                }
                offset += count;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new QuoteScan(parity == 1, lineStarts[0], lineStarts[1]);
    }
}
