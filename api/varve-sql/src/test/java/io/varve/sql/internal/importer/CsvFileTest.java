package io.varve.sql.internal.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.sql.file.ImportOptions;
import io.varve.sql.internal.query.SqlSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads generated files in ranges of a few bytes, so that boundaries fall on every part of a record. */
class CsvFileTest {
    private static final List<String> LINE_ENDINGS = List.of("\n", "\r\n", "\r");
    private static final List<String> TOKENS = List.of(
            "a", "12", " ", ",", ";", "\t", "|", "\"", "\"\"", "\n", "\r", "\r\n", "%", "%0A", "+", "\\", "\0", "#",
            "é", "😀", "\ufeff", "\ufffd");

    @AutoClose
    private final SqlSession session = SqlSession.openAsync().join();

    @Test
    void readsEveryRecordOfGeneratedDialects() throws IOException {
        for (int seed = 0; seed < 150; seed++) {
            Random random = new Random(seed);
            String delimiter = selectElement(random, List.of(",", ";", "\t", "|"));
            List<String> endings =
                    random.nextBoolean() ? List.of("\n", "\r\n") : List.of(selectElement(random, LINE_ENDINGS));
            boolean hasBareQuotes = random.nextBoolean();
            ImportOptions options = new ImportOptions();
            StringBuilder text = new StringBuilder(random.nextBoolean() ? "\ufeff" : "");
            if (random.nextBoolean()) {
                text.append("\"Title\nof two lines\" ,").append(selectElement(random, LINE_ENDINGS));
                options.skippedLineCount(2);
            }
            text.append(selectElement(random, List.of("", " \n", "\r\n", "sep=" + delimiter + "\n")));
            List<String> names = IntStream.range(0, 2 + random.nextInt(3))
                    .mapToObj(index -> "n" + selectElement(random, List.of("", "\n", "\r\n", delimiter)) + index)
                    .toList();
            text.append(formatRecord(random, names, delimiter, false));
            List<List<String>> rows = new ArrayList<>();
            int blankRowCount = 0;
            for (int rowCount = random.nextInt(60); rows.size() < rowCount; ) {
                if (random.nextInt(10) == 0) {
                    text.append(selectElement(random, endings));
                    blankRowCount++;
                }
                List<String> row = new ArrayList<>();
                while (row.size() < names.size() - 1) {
                    row.add(random.nextInt(6) == 0 ? null : generateText(random));
                }
                row.add(random.nextInt(names.size()), "row" + rows.size());
                rows.add(row);
                text.append(selectElement(random, endings)).append(formatRecord(random, row, delimiter, hasBareQuotes));
            }
            text.append(random.nextBoolean() ? selectElement(random, endings) : "");

            CsvFile file = new CsvFile(session, writeFile(text), options, 16 + random.nextInt(300));

            assertThat(file.getColumns())
                    .as("seed %s", seed)
                    .map(SourceColumn::name)
                    .isEqualTo(names);
            assertThat(readRows(file)).as("seed %s", seed).isEqualTo(rows);
            assertThat(file.getBlankRowCount()).as("seed %s", seed).isEqualTo(blankRowCount);
        }
    }

    @Test
    void splitsMultilineFieldsOnlyBetweenRecords() throws IOException {
        String record = "1,\"12 Elm Street, \"\"A\"\"\nOslo, Norway\"\n";

        List<CsvRange> ranges = CsvRange.splitFile(writeFile(record.repeat(1000)), 101);

        assertThat(ranges).hasSizeGreaterThan(300).allMatch(range -> range.start() % record.length() == 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1 | has 1 field; expected 2
            1,2, | has 3 fields; expected 2
            1,2,3 | has a value in field 3
            1,"2 | has a quote that is never closed
            1,"2"3 | has text after a closing quote
            """)
    void namesTheLineOfAnInvalidRecordInAnyRange(String record, String problem) throws IOException {
        Path path = writeFile("\na,b\n" + "1,\"x\r\ny\"\n".repeat(200) + record + "\n" + "1,2\n".repeat(200));

        assertThatThrownBy(() -> new CsvFile(session, path, new ImportOptions(), 256))
                .hasMessageStartingWith("line 403 " + problem);
    }

    private Path writeFile(CharSequence text) throws IOException {
        return Files.writeString(session.createTemporaryPath(), text);
    }

    private List<List<String>> readRows(CsvFile file) {
        return session.query("FROM " + file.openRelation(), result -> {
            List<List<String>> rows = new ArrayList<>();
            while (result.next()) {
                List<String> row = new ArrayList<>();
                while (row.size() < file.getColumns().size()) {
                    row.add(result.getString(row.size() + 1));
                }
                rows.add(row);
            }
            return rows;
        });
    }

    /** With {@code hasBareQuotes}, a quote after the start of a field does not make it a quoted field. */
    private static String formatRecord(Random random, List<String> values, String delimiter, boolean hasBareQuotes) {
        List<String> fields = new ArrayList<>();
        for (String value : values) {
            if (value == null) {
                fields.add("");
            } else if (value.matches("(?s)|\".*|.*[\r\n" + delimiter + (hasBareQuotes ? "" : "\"") + "].*")
                    || random.nextInt(4) == 0) {
                fields.add('"' + value.replace("\"", "\"\"") + '"');
            } else {
                fields.add(value);
            }
        }
        return String.join(delimiter, fields);
    }

    private static String generateText(Random random) {
        StringBuilder text = new StringBuilder();
        random.ints(random.nextInt(5), 0, TOKENS.size()).forEach(index -> text.append(TOKENS.get(index)));
        return text.toString();
    }

    private static String selectElement(Random random, List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
