package io.varve.sql.internal.importer;

import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.Iterables;
import com.google.common.io.ByteStreams;
import io.varve.sql.internal.importer.JsonChunk.KeyState;
import io.varve.sql.internal.query.SqlSession;
import io.varve.sql.internal.query.SqlText;
import io.varve.table.TableException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A JSON or JSON Lines file. DuckDB reads it from {@link JsonChunk}s, which are written in parallel. */
final class JsonFile implements SourceFile {
    /** In valid JSON this occurs only between top-level objects: a string has no line break, and an array has commas. */
    private static final Pattern RECORD_BOUNDARY = Pattern.compile("}[ \r]*\n(?=\\{)");

    private static final int BOUNDARY_SEARCH_BYTES = 64 << 10;
    private static final int MAX_FIXED_VALUE_BYTES = 16;

    private final Path path;
    private final Map<String, KeyState> keys = new LinkedHashMap<>();
    private final List<JsonChunk> chunks;

    JsonFile(SqlSession session, Path path) throws IOException {
        this.path = path;
        chunks = copyChunks(Files.createDirectory(session.createTemporaryPath()));
        for (JsonChunk chunk : chunks) {
            chunk.keys.forEach((key, state) ->
                    keys.computeIfAbsent(key, absent -> state).tokens.addAll(state.tokens));
        }
    }

    @Override
    public List<SourceColumn> getColumns() {
        List<SourceColumn> columns = new ArrayList<>();
        keys.forEach((key, state) -> columns.add(createColumn(key.isEmpty() ? "column" + columns.size() : key, state)));
        return columns;
    }

    @Override
    public String openRelation() {
        return formatRelation(chunks);
    }

    @Override
    public List<Partition> listPartitions() {
        return chunks.stream()
                .filter(chunk -> chunk.rowCount > 0)
                .map(chunk -> new Partition(
                        formatRelation(List.of(chunk)),
                        chunk.rowCount,
                        chunk.copyPath.toFile().length() + chunk.rowCount * keys.size() * MAX_FIXED_VALUE_BYTES))
                .toList();
    }

    @Override
    public OptionalLong findLine(int columnIndex, String value) throws IOException {
        String expectedKey = Iterables.get(keys.keySet(), columnIndex);
        try (JsonRecordReader reader = new JsonRecordReader(Files.newInputStream(path))) {
            while (reader.readRecordStart()) {
                for (String key = reader.readKey(); key != null; key = reader.readKey()) {
                    if (reader.readValue().equals(value) && key.equals(expectedKey)) {
                        return OptionalLong.of(reader.getLine());
                    }
                }
            }
        }
        return OptionalLong.empty();
    }

    @Override
    public void checkWholeRows() throws IOException {
        if (chunks.stream().allMatch(chunk -> chunk.fieldCount == chunk.rowCount * keys.size())) {
            return;
        }
        try (JsonRecordReader reader = new JsonRecordReader(Files.newInputStream(path))) {
            while (reader.readRecordStart()) {
                Set<String> missingKeys = new LinkedHashSet<>(keys.keySet());
                for (String key = reader.readKey(); key != null; key = reader.readKey()) {
                    missingKeys.remove(key);
                    reader.readValue();
                }
                if (!missingKeys.isEmpty()) {
                    throw new TableException(
                            "line %s: the object lacks the key '%s', which another has; an upsert replaces whole rows, so give its value or null"
                                    .formatted(
                                            reader.getLine(),
                                            missingKeys.iterator().next()));
                }
            }
        }
        throw new TableException("the file changed during the import");
    }

    private List<JsonChunk> copyChunks(Path directory) throws IOException {
        List<Long> offsets = findChunkOffsets();
        Map<String, Integer> keyIndexes = new HashMap<>();
        List<Optional<JsonChunk>> copies = IntStream.range(1, offsets.size())
                .parallel()
                .mapToObj(index -> {
                    try {
                        InputStream input = openRange(offsets.get(index - 1), offsets.get(index));
                        return Optional.of(new JsonChunk(input, directory.resolve("chunk" + index), keyIndexes));
                    } catch (IOException | TableException e) {
                        return Optional.<JsonChunk>empty();
                    }
                })
                .toList();
        // Only a read from the start finds the first error and its line.
        return copies.contains(Optional.<JsonChunk>empty())
                ? List.of(new JsonChunk(Files.newInputStream(path), directory.resolve("all"), new HashMap<>()))
                : copies.stream().map(Optional::orElseThrow).toList();
    }

    /** Returns the start of each chunk, and then the size of the file. */
    private List<Long> findChunkOffsets() throws IOException {
        long size = Files.size(path);
        List<Long> offsets = new ArrayList<>(List.of(0L));
        for (long offset = Partition.TARGET_BYTES; offset < size; offset += Partition.TARGET_BYTES) {
            try (InputStream input = openRange(offset, offset + BOUNDARY_SEARCH_BYTES)) {
                Matcher boundary =
                        RECORD_BOUNDARY.matcher(new String(input.readAllBytes(), StandardCharsets.ISO_8859_1));
                if (boundary.find()) {
                    offsets.add(offset + boundary.end());
                }
            }
        }
        offsets.add(size);
        return offsets;
    }

    private InputStream openRange(long start, long end) throws IOException {
        InputStream input = Channels.newInputStream(Files.newByteChannel(path).position(start));
        return new BufferedInputStream(ByteStreams.limit(input, end - start), 1 << 16);
    }

    private String formatRelation(List<JsonChunk> selected) {
        String fields = IntStream.range(0, Math.max(1, keys.size()))
                .mapToObj(index -> "s%s: 'VARCHAR', j%s: 'VARCHAR'".formatted(index, index))
                .collect(Collectors.joining(", "));
        return "read_json(%s, format = 'newline_delimited', records = true, hive_partitioning = false, columns = {%s})"
                .formatted(
                        selected.stream()
                                .map(chunk -> SqlText.quoteInputPath(chunk.copyPath))
                                .toList(),
                        fields);
    }

    private static SourceColumn createColumn(String name, KeyState key) {
        boolean isString = key.tokens.equals(Set.of(JsonToken.VALUE_STRING));
        boolean isUniform = isString
                || key.tokens.stream().allMatch(JsonToken::isNumeric)
                || key.tokens.stream().allMatch(JsonToken::isBoolean);
        return new SourceColumn(
                name,
                isUniform
                        ? (isString ? key.stringField : key.jsonField).getValue()
                        : "coalesce(%s, %s)".formatted(key.stringField, key.jsonField),
                null,
                "coalesce(%s::JSON, to_json(%s))".formatted(key.jsonField, key.stringField),
                false,
                false,
                isString ? ~ValueKind.TEMPORAL : 0,
                isUniform ? 0 : ValueKind.JSON);
    }
}
