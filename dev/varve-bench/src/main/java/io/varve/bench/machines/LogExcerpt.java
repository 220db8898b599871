package io.varve.bench.machines;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import io.varve.bench.report.Report;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;

/** Shortens the logs of a machine's processes to some lines of each kind of message, and counts each kind. */
final class LogExcerpt {
    static final String FILE_NAME = "logs.txt.gz";

    /** About 20 KB after compression. */
    private static final int MAX_CHARACTER_COUNT = 120_000;

    private static final int MAX_LINE_LENGTH = 400;
    private static final int MAX_KIND_LENGTH = 100;
    private static final int MAX_REPORTED_KIND_COUNT = 25;

    /** After this many lines of one kind, only those whose number is a power of two are kept. */
    private static final int FIRST_LINE_COUNT = 12;

    private static final Pattern TIMESTAMP_AND_FIELDS = Pattern.compile("^\\d\\S+Z | \\w+=.*");
    private static final Pattern VALUE = Pattern.compile("[^\\s(]*\\d[^\\s,)]*([, ]+[^\\s(]*\\d[^\\s,)]*)*");

    private final Map<String, Integer> countsByKind = new TreeMap<>();
    private final StringBuilder excerpt = new StringBuilder();

    private LogExcerpt() {}

    /** Writes the excerpt of each {@code .log} file in {@code logDirectory}, and returns the most frequent kinds. */
    static List<Report> writeExcerpt(Path logDirectory, Path excerptFile) throws IOException {
        LogExcerpt logs = new LogExcerpt();
        List<Path> files;
        try (Stream<Path> entries = Files.list(logDirectory)) {
            // The workers' logs are short, so the reverse order keeps them if the node's fills the excerpt.
            files = entries.filter(file -> file.toString().endsWith(".log"))
                    .sorted(Comparator.reverseOrder())
                    .toList();
        }
        for (Path file : files) {
            logs.excerpt.append("==> ").append(file.getFileName()).append('\n');
            // Unlike UTF-8, this encoding accepts a character that a kill cut short.
            try (Stream<String> lines = Files.lines(file, ISO_8859_1)) {
                lines.forEachOrdered(line -> logs.addLine(Ascii.truncate(line, MAX_LINE_LENGTH, "...")));
            }
        }
        try (Writer output =
                new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(excerptFile)), ISO_8859_1)) {
            output.append(logs.excerpt);
        }
        return logs.countsByKind.entrySet().stream()
                .filter(kind -> !kind.getKey().startsWith("\t"))
                .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
                .limit(MAX_REPORTED_KIND_COUNT)
                .map(kind -> new Report().put("message", kind.getKey()).put("count", kind.getValue()))
                .toList();
    }

    private void addLine(String line) {
        String message = TIMESTAMP_AND_FIELDS.matcher(line).replaceAll("");
        String kind = Ascii.truncate(VALUE.matcher(message).replaceAll("#"), MAX_KIND_LENGTH, "");
        int number = countsByKind.merge(kind, 1, Integer::sum);
        if ((number <= FIRST_LINE_COUNT || Integer.bitCount(number) == 1) && excerpt.length() < MAX_CHARACTER_COUNT) {
            excerpt.append(line).append('\n');
        }
    }
}
