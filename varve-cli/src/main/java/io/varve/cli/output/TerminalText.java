package io.varve.cli.output;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Replaces the characters that a terminal would interpret with JSON's hexadecimal escapes. */
public final class TerminalText {
    /** Control characters, line and paragraph separators, and bidirectional embeddings, overrides and isolates. */
    private static final String CONTROLS = "[\\p{Cc}\\x{2028}-\\x{202e}\\x{2066}-\\x{2069}]";

    private static final Pattern ANY_CONTROL = Pattern.compile(CONTROLS);
    private static final Pattern NON_WHITESPACE_CONTROL = Pattern.compile("(?!\\t|\\r?\\n)" + CONTROLS);

    private TerminalText() {}

    /** Returns text that occupies one line. */
    public static String escapeLine(String text) {
        return escapeMatches(ANY_CONTROL, text);
    }

    /** Keeps line endings and tabs. */
    public static String escapeLines(String text) {
        return escapeMatches(NON_WHITESPACE_CONTROL, text);
    }

    private static String escapeMatches(Pattern pattern, String text) {
        return pattern.matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(
                        "\\u" + HexFormat.of().toHexDigits(match.group().charAt(0))));
    }
}
