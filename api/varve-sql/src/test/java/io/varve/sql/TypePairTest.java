package io.varve.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Utf8;
import io.varve.client.Database;
import io.varve.server.EmbeddedVarve;
import io.varve.server.NodeOptions;
import io.varve.sql.file.FileFormat;
import io.varve.sql.file.ImportOptions;
import io.varve.sql.internal.importer.Importer;
import io.varve.sql.internal.query.SqlSession;
import io.varve.sql.internal.query.SqlText;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.table.ArrowRows;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.Table;
import io.varve.table.TableAppender;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import io.varve.table.WriteOptions;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowFileReader;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writes the boundary values of every type to a column of every type. Each is stored exactly, or refused by column name. */
@Tag("slow")
class TypePairTest {
    /** Each line has a type and then the text of its values. */
    private static final String BOUNDARY_VALUES = """
            BOOLEAN|true|false
            TINYINT|-128|1
            UTINYINT|0|255
            SMALLINT|-32768
            USMALLINT|65535
            INTEGER|-2147483648|16777217
            UINTEGER|4294967295
            BIGINT|-9223372036854775808|9223372036854775807|9007199254740993|123456790
            UBIGINT|18446744073709551615
            DECIMAL(3,3)|0.1|-0.999
            DECIMAL(10,3)|1234567.125|1234567.1|2
            DECIMAL(38,0)|99999999999999999999999999999999999999|100000000000000000000000|123456790
            HUGEINT|-170141183460469231731687303715884105728|10000000000000000000000000000001
            UHUGEINT|340282366920938463463374607431768211455
            FLOAT|0.1|1234567.125|123456792|9223372036854775808|3.4028235e38|1e-45|nan
            DOUBLE|-0.0|0.1|0.5|1e23|18446744073709551616|5e-324|1.7976931348623157e308|-inf|nan
            BIGNUM|-1|1000000000000000000000000000000000000000001
            BIT|101|001
            ENUM('', '1', 'a')||1
            VARCHAR||007|+1|1.005|1e400|1e-400|0x10|1_000|\\x00|O'Bri\u00ebn|null|NULL|epoch|2027-02-30|12:00:00.0000001|[1.5]|[1, NULL]|{"b": 1, "a": 2}
            BLOB||\\xFF|a\\x27b|1
            JSON|1.10|"1"|[1, 2]|{"a": 1, "b": 2}|12345678901234567890123
            UUID|ffffffff-ffff-ffff-ffff-ffffffffffff
            DATE|0001-01-01|9999-12-31|2027-01-08|5877642-06-25 (BC)|infinity
            TIME|00:00:00|23:59:59.999999|24:00:00
            TIME_NS|23:59:59.999999999|12:00:00
            TIME WITH TIME ZONE|12:00:00+05:30
            TIMESTAMP_S|1969-12-31 23:59:59|294246-12-31 00:00:00
            TIMESTAMP_MS|1969-12-31 23:59:59.999
            TIMESTAMP|1969-12-31 23:59:59.999999|2262-04-12 00:00:00|0001-01-01 (BC) 00:00:00|-infinity
            TIMESTAMP_NS|1677-09-22 00:00:00|2262-04-11 23:47:16.854775806
            TIMESTAMP WITH TIME ZONE|2027-01-08 00:00:00+00|9999-12-31 23:59:59.999999+00
            TIMESTAMPTZ_NS|1969-12-31 23:59:59.999999999+00|2027-01-08 00:00:00+00
            INTERVAL|1 month -1 day 00:00:00.000001|12:00:00
            BIGINT[2]|[1, NULL]
            BIGINT[]|[]|[9007199254740993, 1]
            DOUBLE[]|[0.5, NULL]
            STRUCT(a BIGINT, b BIGINT)|{'a': 1, 'b': 2}
            STRUCT(b TINYINT, a TINYINT)|{'b': 1, 'a': 2}
            MAP(VARCHAR, BIGINT)|{a=1, b=300}|{c=1}
            MAP(VARCHAR, DOUBLE)|{a=0.5, b=1}
            VARCHAR[]|[None, 007]|[1, NULL]
            """;

    private static final List<Source> SOURCES = new ArrayList<>();

    @TempDir
    static Path directory;

    private record Source(int id, ColumnType type, String text) {
        Path getFile(FileFormat format) {
            return directory.resolve(id + "." + format);
        }
    }

    @AutoClose
    private final EmbeddedVarve varve = openVarve();

    @AutoClose
    private final SqlSession session = SqlSession.openAsync().join();

    private final Database database = varve.getClient().getDatabase("acme");
    private final List<Source> storedValues = new ArrayList<>();
    private final Set<String> violations = new LinkedHashSet<>();

    @BeforeAll
    static void writeSources() throws IOException {
        try (EmbeddedVarve empty = openVarve()) {
            var snapshot = empty.getClient().getDatabase("acme").getSnapshot();
            for (String line : BOUNDARY_VALUES.lines().toList()) {
                List<String> fields = List.of(line.split("[|]", -1));
                ColumnType type = new ColumnType(fields.get(0));
                for (String text : fields.subList(1, fields.size())) {

                    String query = "SELECT %s::BIGINT AS id, %s::%s AS x"
                            .formatted(SOURCES.size(), SqlText.quoteString(text), type);
                    VarveSql.runQuery(
                            snapshot,
                            formatTextQuery("(" + query + ")", type),
                            (columns, rows) -> SOURCES.add(new Source(SOURCES.size(), type, (String)
                                    rows.iterator().next().get(1))));
                    writeFiles(empty.getClient().getDatabase("acme"), SOURCES.get(SOURCES.size() - 1), query);
                }
            }
        }
    }

    private static void writeFiles(Database scratch, Source source, String query) throws IOException {
        Path jsonFile = source.getFile(FileFormat.JSONL);
        VarveSql.exportQuery(scratch.getSnapshot(), query, new ExportTarget(jsonFile, FileFormat.JSONL));
        ExportTarget target = new ExportTarget(source.getFile(FileFormat.ARROW), FileFormat.ARROW);
        String type = source.type().name();
        if (type.endsWith("HUGEINT")) {
            // The export of a query would have decimals.
            VarveSql.importFiles(
                    scratch,
                    "t",
                    List.of(jsonFile),
                    new ImportOptions().columnTypes(Map.of("x", type)),
                    WriteOptions.DEFAULT,
                    ProgressListener.NONE);
            VarveSql.exportTable(TableSnapshot.open(scratch.getSnapshot(), "t"), target, ProgressListener.NONE);
            new Table(scratch, "t").drop(WriteOptions.DEFAULT);
        } else {
            VarveSql.exportQuery(scratch.getSnapshot(), query, target);
        }
    }

    static Stream<ColumnType> listTypes() {
        return BOUNDARY_VALUES.lines().map(line -> new ColumnType(line.substring(0, line.indexOf('|'))));
    }

    @ParameterizedTest
    @MethodSource("listTypes")
    void storesExactlyOrRefuses(ColumnType type) throws Throwable {
        TableSchema schema = createSchema(type);
        Table table = new Table(database, "t");
        table.create(schema, WriteOptions.DEFAULT);
        for (Source source : SOURCES) {
            tryWrite(source, type, () -> importFile(source.getFile(FileFormat.ARROW), table, schema));
            // In a text file, bytes are escapes and a float is its shortest text.
            if (source.type().equals(type)
                    || !(type.equals(ColumnType.BLOB)
                            || source.type().equals(ColumnType.BLOB)
                            || source.type().getKind() == ColumnType.Kind.FLOATING_POINT)) {
                tryWrite(
                        source.type().canWidenTo(type) || source.type().equals(ColumnType.JSON)
                                ? source
                                : new Source(source.id(), ColumnType.VARCHAR, source.text()),
                        type,
                        () -> importFile(source.getFile(FileFormat.JSONL), table, schema));
            }
            tryWrite(source, type, () -> appendVectors(source.getFile(FileFormat.ARROW), table, schema));
        }
        List<Source> written = checkValues("t", type, storedValues);
        for (FileFormat format : listExportFormats(type)) {
            Path file = session.createTemporaryPath().resolveSibling("export." + format);
            VarveSql.exportTable(
                    TableSnapshot.open(database.getSnapshot(), "t"),
                    new ExportTarget(file, format),
                    ProgressListener.NONE);
            importFile(file, new Table(database, format.name()), schema);
            checkValues(format.name(), type, written);
        }
        long version = database.getSnapshot().getVersion();
        for (ColumnType wider : listTypes().filter(type::canWidenTo).toList()) {
            table.widenColumn("x", wider, WriteOptions.DEFAULT);
            checkValues("t", wider, written);
            assertThat(table.compactBlocks(WriteOptions.DEFAULT).addedBlockCount())
                    .isEqualTo(1);
            checkValues("t", wider, written);
            database.newRestore(version).commit();
        }
        assertThat(String.join("\n", violations)).isEmpty();
    }

    /** Parquet refuses integers of 39 digits, and a JSON file the JSON value null. */
    private static List<FileFormat> listExportFormats(ColumnType type) {
        return Stream.of(FileFormat.CSV, FileFormat.ARROW, FileFormat.PARQUET, FileFormat.JSONL)
                .filter(format -> format != FileFormat.PARQUET || !type.name().endsWith("HUGEINT"))
                .filter(format -> format != FileFormat.JSONL || !type.equals(ColumnType.JSON))
                .toList();
    }

    private void tryWrite(Source source, ColumnType type, Executable write) throws Throwable {
        try {
            write.execute();
            storedValues.add(source);
        } catch (RuntimeException e) {
            if (source.type().canWidenTo(type)
                    || !String.valueOf(e.getMessage()).contains("olumn 'x'")) {
                violations.add("%s into %s: %s".formatted(source, type, e));
            }
        }
    }

    private void importFile(Path file, Table table, TableSchema schema) throws IOException {
        Importer importer = new Importer(session, List.of(file.toString()), new ImportOptions());
        try (TableAppender appender =
                importer.appendFiles(Optional.of(schema), columns -> table.newAppender(columns, null), bytes -> {})) {
            appender.commit(WriteOptions.DEFAULT);
        }
    }

    private void appendVectors(Path file, Table table, TableSchema schema) throws IOException {
        try (ArrowFileReader reader = new ArrowFileReader(Files.newByteChannel(file), session.getAllocator())) {
            reader.loadNextBatch();
            try (VectorSchemaRoot rows =
                    ArrowRows.convertRows(reader.getVectorSchemaRoot(), reader, schema, session.getAllocator())) {
                table.append(rows, WriteOptions.DEFAULT);
            }
        }
    }

    /** Returns the values of {@code table}, which must equal {@code expected}. */
    private List<Source> checkValues(String table, ColumnType type, List<Source> expected) throws IOException {
        List<Source> actual = new ArrayList<>();
        VarveSql.runQuery(
                database.getSnapshot(),
                formatTextQuery(SqlText.quoteName(table), type),
                (columns, rows) -> rows.forEach(
                        row -> actual.add(new Source(((Number) row.get(0)).intValue(), type, (String) row.get(1)))));
        assertThat(actual)
                .map(Source::id)
                .isEqualTo(expected.stream().map(Source::id).toList());
        for (int index = 0; index < actual.size(); index++) {
            Source source = expected.get(index);
            String text = actual.get(index).text();
            if (text == null || Collections.disjoint(listForms(source.type(), source.text()), listForms(type, text))) {
                violations.add(source + " became " + actual.get(index));
            }
        }
        return actual;
    }

    private static String formatTextQuery(String relation, ColumnType type) {
        return "SELECT id, %s FROM %s".formatted(type.equals(ColumnType.BLOB) ? "hex(x)" : "x::VARCHAR", relation);
    }

    /** Two values are equal if they share a form. Only a fractional float equals the number of its shortest text. */
    private static Set<String> listForms(ColumnType type, String text) throws IOException {
        if (type.equals(ColumnType.BLOB)) {
            byte[] bytes = HexFormat.of().parseHex(text);
            return Utf8.isWellFormed(bytes)
                    ? listForms(ColumnType.VARCHAR, new String(bytes, UTF_8))
                    : Set.of("bytes " + text);
        }
        Set<String> forms = new HashSet<>(List.of(text, text.replaceFirst(" 00:00:00$", "")));
        if (type.equals(ColumnType.VARCHAR)) {
            forms.addAll(List.of(text.replace("infinity", "inf"), "hex " + text));
        } else if (type.getKind() == ColumnType.Kind.UUID) {
            forms.add("hex " + text.replace("-", ""));
        } else if (type.equals(ColumnType.JSON)) {
            forms.addAll(listForms(
                    ColumnType.VARCHAR,
                    text.startsWith("\"")
                            ? new ObjectMapper().readValue(text, String.class)
                            : text.replace("NaN", "nan").replace("Infinity", "inf")));
        }
        if (text.matches("-?((0|[1-9]\\d*)([.]\\d+)?|[.]\\d+)(e[-+]?\\d+)?")) {
            BigDecimal shortest = new BigDecimal(text);
            BigDecimal exact = type.getKind() != ColumnType.Kind.FLOATING_POINT
                    ? shortest
                    : new BigDecimal(type.equals(ColumnType.FLOAT) ? Float.parseFloat(text) : Double.parseDouble(text));
            boolean isNumber = type.getKind() == ColumnType.Kind.INTEGER || type.getKind() == ColumnType.Kind.DECIMAL;
            forms.add("number " + exact.stripTrailingZeros());
            if (!isNumber || exact.stripTrailingZeros().scale() > 0) {
                forms.add("digits " + shortest.stripTrailingZeros());
            }
        } else if (text.matches("[\\[{].*")) {
            Stream<String> parts = Stream.of(text.replaceAll("[ '\"{}]|[.]0\\b", "")
                    .replace('=', ':')
                    .replace("null", "NULL")
                    .split(","));
            forms.add("parts " + (text.startsWith("{") ? parts.sorted() : parts).toList());
        }
        return forms;
    }

    private static TableSchema createSchema(ColumnType type) {
        return TableSchema.of(new Column("id", ColumnType.BIGINT), new Column("x", type));
    }

    private static EmbeddedVarve openVarve() {
        EmbeddedVarve opened = EmbeddedVarve.open(
                new MemoryObjectStore(), NodeOptions.builder().shardCount(1).build());
        opened.getClient().createDatabase("acme");
        return opened;
    }
}
