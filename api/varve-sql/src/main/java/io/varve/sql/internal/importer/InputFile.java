package io.varve.sql.internal.importer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.base.Throwables;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import io.varve.protocol.BlockCodec;
import io.varve.sql.file.FileFormat;
import io.varve.sql.file.ImportOptions;
import io.varve.sql.internal.FileState;
import io.varve.sql.internal.query.SqlSession;
import io.varve.table.Column;
import io.varve.table.TableException;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * A file of an import, by the name that the user gave.
 *
 * @param readState the state in which {@code source} opened the file, unless it reads a copy
 */
record InputFile(String name, long sizeBytes, String contentDigest, SourceFile source, Optional<FileState> readState) {
    private static final long HASHED_CHUNK_BYTES = 32 << 20;
    private static final Set<Integer> UTF_16_BYTE_ORDER_MARKS = Set.of(0xFEFF, 0xFFFE);

    static InputFile open(SqlSession session, String name, ImportOptions options) throws IOException {
        FileFormat format = Optional.ofNullable(options.getFormat())
                .or(() -> FileFormat.fromFileName(name.replaceFirst("\\.gz$", "")))
                .orElseThrow(() -> new IllegalArgumentException(
                        "The format of '" + name + "' is unknown; pass --format csv, json, jsonl, parquet or arrow"));
        checkArgument(
                name.equals("-") || (Files.isReadable(Path.of(name)) && !Files.isDirectory(Path.of(name))),
                "Cannot read '%s': no such readable file",
                name);
        try {
            Optional<FileState> originalState =
                    isRegularFile(name) ? Optional.of(FileState.readState(Path.of(name))) : Optional.empty();
            Path path = prepareFile(session, name, format.isBinary() ? UTF_8 : options.getEncoding());
            int prefix = readPrefix(path);
            if (prefix == GZIPInputStream.GZIP_MAGIC) {
                throw new TableException(
                        "the input is gzip-compressed; decompress it, or pass a file name that ends in .gz");
            }
            if (!format.isBinary() && UTF_16_BYTE_ORDER_MARKS.contains(prefix)) {
                path = prepareFile(session, path.toString(), UTF_16);
            }
            FileState state = FileState.readState(path);
            if (originalState.isPresent()) {
                // The path may be a decoded or decompressed copy.
                originalState.get().checkUnchanged("import");
            }
            String contentDigest = format + ":" + hashFile(path);
            SourceFile source = switch (format) {
                case CSV -> new CsvFile(session, path, options);
                case JSON, JSONL -> new JsonFile(session, path);
                case PARQUET -> RangeIndexFile.addIndex(session, new ParquetFile(session, path));
                case ARROW -> RangeIndexFile.addIndex(session, new ArrowFile(session, path));
            };
            Set<String> names = new TreeSet<>(Column.NAME_ORDER);
            for (SourceColumn column : source.getColumns()) {
                if (!names.add(column.name())) {
                    throw new TableException("the column name '" + column.name()
                            + "' occurs twice; names must differ in more than case"
                            + (format == FileFormat.CSV ? ". Pass --column-name " + (names.size() + 1) + "=NAME" : ""));
                }
            }
            state.checkUnchanged("import");
            return new InputFile(
                    name,
                    state.size(),
                    contentDigest,
                    source,
                    format.isBinary() ? Optional.of(state) : Optional.empty());
        } catch (IOException | RuntimeException e) {
            // A read of a pipe ignores interrupts, so it can outlast the shutdown hook that deletes the copy.
            if (!isRegularFile(name) && Thread.interrupted()) {
                throw new InterruptedIOException("The import of '" + name + "' was interrupted");
            }
            throw describeFailure(name, e);
        }
    }

    /** Names the file in {@code error}, and removes DuckDB's advice about options that the command does not have. */
    static TableException describeFailure(String name, Exception error) {
        Throwable cause = Throwables.getRootCause(error);
        String message = String.valueOf((error instanceof TableException ? error : cause).getMessage())
                .replaceFirst("(?s)\\s*(Possible (fixes|[sS]olution)|\\n\\s*file = |\\nLINE \\d).*", "")
                .replaceFirst("Source: REDACTED [^;]*; ", "");
        if (cause instanceof CharacterCodingException) {
            message = "the text is not valid in the encoding that --encoding names";
        } else if (cause instanceof EOFException) {
            message = "the file is truncated";
        } else if (message.contains("\"maximum_object_size\"")) {
            message = "a JSON object exceeds the limit of 16 MiB";
        } else if (message.contains("Malformed JSON in file")) {
            // The path and the position are those of a JsonChunk.
            message = message.replaceFirst(".* in line \\d+: ", "invalid JSON: ");
        }
        // DuckDB appends the stack trace of a failed Arrow reader to its message.
        return new TableException("Cannot import '" + name + "': " + message.replaceFirst("(?s)\n\tat .*", ""), error);
    }

    /** Like {@link #describeFailure}, and names the column that DuckDB cannot read, if there is one. */
    TableException describeReadFailure(TableException error) {
        Optional<TableException> columnError =
                Throwables.getRootCause(error) instanceof SQLException ? source.findColumnError() : Optional.empty();
        return describeFailure(name, columnError.orElse(error));
    }

    void checkUnchanged() {
        try {
            if (readState.isPresent()) {
                readState.get().checkUnchanged("import");
            }
        } catch (IOException e) {
            throw describeFailure(name, e);
        }
    }

    Optional<SourceColumn> findColumn(String columnName) {
        return source.getColumns().stream()
                .filter(column -> Column.NAME_ORDER.compare(column.name(), columnName) == 0)
                .findFirst();
    }

    private static String hashFile(Path path) throws IOException {
        ByteSource file = MoreFiles.asByteSource(path);
        return LongStream.rangeClosed(0, file.size() / HASHED_CHUNK_BYTES)
                .parallel()
                .mapToObj(index -> hashChunk(file.slice(index * HASHED_CHUNK_BYTES, HASHED_CHUNK_BYTES)))
                .collect(Collectors.joining());
    }

    private static String hashChunk(ByteSource chunk) {
        HashStream128 hash = Hashing.xxh3_128().hashStream();
        byte[] buffer = new byte[1 << 16];
        try (InputStream input = chunk.openStream()) {
            for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
                hash.putBytes(buffer, 0, count);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return HexFormat.of().formatHex(BlockCodec.encodeHash(hash.get()).toByteArray());
    }

    /** Returns the first two bytes as a little-endian number, which is negative for a shorter file. */
    private static int readPrefix(Path path) throws IOException {
        try (InputStream input = Files.newInputStream(path)) {
            return input.read() | (input.read() << Byte.SIZE);
        }
    }

    /** {@link GZIPInputStream} would silently end at a damaged member header, or at data after a member. */
    private static InputStream openGzip(InputStream input) throws IOException {
        return GzipCompressorInputStream.builder()
                .setInputStream(new BufferedInputStream(input, 1 << 16))
                .setDecompressConcatenated(true)
                .get();
    }

    private static boolean isRegularFile(String name) {
        return !name.equals("-") && Files.isRegularFile(Path.of(name));
    }

    /** Returns a regular, uncompressed file in UTF-8, because an import reads its input more than once. */
    private static Path prepareFile(SqlSession session, String name, Charset encoding) throws IOException {
        boolean isCompressed = name.endsWith(".gz");
        if (isRegularFile(name) && !isCompressed && encoding.equals(UTF_8)) {
            return Path.of(name).toRealPath();
        }
        Path copy = session.createTemporaryPath();
        try (InputStream raw = name.equals("-") ? System.in : new FileInputStream(name);
                InputStream input = isCompressed ? openGzip(raw) : raw) {
            if (encoding.equals(UTF_8)) {
                Files.copy(input, copy);
            } else {
                try (Writer writer = Files.newBufferedWriter(copy)) {
                    new InputStreamReader(input, encoding.newDecoder()).transferTo(writer);
                }
            }
        }
        return copy;
    }
}
