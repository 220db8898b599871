package io.varve.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Reader;
import java.io.Writer;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Replaces the characters that a terminal would interpret with JSON's hexadecimal escapes. */
public final class TerminalText {
    /** Control characters, line and paragraph separators, and bidirectional embeddings, overrides and isolates. */
    private static final String CONTROLS = "[\\p{Cc}\\x{2028}-\\x{202e}\\x{2066}-\\x{2069}]";

    private static final Pattern ANY_CONTROL = Pattern.compile(CONTROLS);
    private static final Pattern NON_WHITESPACE_CONTROL = Pattern.compile("(?!\\t|\\r?\\n)" + CONTROLS);

    /** Set by bin/varve, because Java 17 cannot test stdout alone. */
    private static final String TERMINAL_PROPERTY = "varve.stdout.terminal";

    private TerminalText() {}

    /** Returns text that occupies one line. */
    public static String escapeLine(String text) {
        return escapeMatches(ANY_CONTROL, text);
    }

    /** Keeps line endings and tabs. */
    public static String escapeLines(String text) {
        return escapeMatches(NON_WHITESPACE_CONTROL, text);
    }

    public static boolean isStdoutTerminal() {
        return Boolean.getBoolean(TERMINAL_PROPERTY);
    }

    public static void writeEscaped(ByteSource bytes, OutputStream output) throws IOException {
        Writer writer = new OutputStreamWriter(output, UTF_8);
        try (Reader reader = bytes.asCharSource(UTF_8).openStream()) {
            char[] buffer = new char[8192];
            int length;
            while ((length = reader.read(buffer)) >= 0) {
                writer.write(TerminalText.escapeLines(new String(buffer, 0, length)));
            }
        }
        writer.flush();
    }

    private static String escapeMatches(Pattern pattern, String text) {
        return pattern.matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(
                        "\\u" + HexFormat.of().toHexDigits(match.group().charAt(0))));
    }
}
