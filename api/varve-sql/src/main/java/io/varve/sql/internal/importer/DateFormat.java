package io.varve.sql.internal.importer;

import com.google.common.collect.ImmutableMap;
import io.varve.sql.internal.query.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Builds the SQL that reads text in a strptime format. DuckDB alone lets days, weeks and offsets overflow, ignores fields that
 * contradict others, and takes the abbreviation of a time zone for some region that uses it.
 */
final class DateFormat {
    static final String OFFSET = "[-+](?:[01]\\d|2[0-3])(?::?[0-5]\\d)?";

    private static final Pattern TOKEN = Pattern.compile("(?s)%-?.|.");
    /** Omits abbreviations with several common meanings, such as BST, CST and IST. */
    private static final ImmutableMap<String, Integer> ZONE_HOURS = ImmutableMap.<String, Integer>builder()
            .put("HST", -10)
            .put("PST", -8)
            .put("PDT|MST", -7)
            .put("MDT", -6)
            .put("CDT|EST", -5)
            .put("EDT", -4)
            .put("UTC|GMT|Z|WET", 0)
            .put("CET|WEST", 1)
            .put("CEST|EET", 2)
            .put("EEST", 3)
            .put("JST", 9)
            .buildOrThrow();

    /** Each is a directive or one literal character. */
    private final List<String> tokens;

    private final int zoneIndex;

    DateFormat(String format) {
        tokens = TOKEN.matcher(format)
                .results()
                .flatMap(token -> TOKEN.matcher(expandDirective(token.group())).results())
                .map(MatchResult::group)
                .toList();
        zoneIndex = tokens.indexOf(tokens.contains("%Z") ? "%Z" : "%z");
    }

    /** Returns an expression for the time that {@code text} names, which is null unless it names exactly one. */
    String formatParse(String text) {
        if (zoneIndex < 0) {
            return formatLocalTime(text);
        }
        String pattern = SqlText.quoteString(buildPattern(zoneIndex));
        List<String> localTokens = new ArrayList<>(tokens);
        localTokens.set(zoneIndex, "|");
        String local = new DateFormat(String.join("", localTokens))
                .formatParse("regexp_replace(%s, %s, '\\1|\\3')".formatted(text, pattern));
        if (localTokens.contains("%z")) {
            // An offset decides, whatever the name of its zone.
            return local;
        }
        if (tokens.contains("%z")) {
            return "CASE WHEN regexp_matches(%s, %s) AND %s IS NOT NULL THEN %s END"
                    .formatted(text, pattern, local, formatStrptime(text));
        }
        // When a zone changes its offset, some local times are skipped or occur twice.
        String isUnique = IntStream.of(0, -60, -30, 30, 60)
                .mapToObj(minutes ->
                        "timezone(varve_time.zone, timezone(varve_time.zone, varve_time.clock::TIMESTAMP) + to_minutes(%s)) %s varve_time.clock"
                                .formatted(minutes, minutes == 0 ? "=" : "<>"))
                .collect(Collectors.joining(" AND "));
        return SqlText.formatBinding(
                "varve_time",
                "{'zone': %s, 'clock': %s}".formatted(formatZone(formatField(text, zoneIndex)), local),
                "CASE WHEN " + isUnique + " THEN timezone(varve_time.zone, varve_time.clock::TIMESTAMP) END");
    }

    private static String formatZone(String name) {
        // The names of these zones have the opposite sign of their offsets.
        return ZONE_HOURS.entrySet().stream()
                .map(zone -> "WHEN regexp_full_match(upper(%s), '%s') THEN 'Etc/GMT%s%s' "
                        .formatted(name, zone.getKey(), zone.getValue() > 0 ? "-" : "+", Math.abs(zone.getValue())))
                .collect(Collectors.joining(
                        "",
                        "CASE WHEN regexp_full_match(%1$s, 'GMT([-+](\\d|1[0-2])|[+]1[34])') THEN 'Etc/' || translate(%1$s, '+-', '-+') "
                                .formatted(name),
                        "WHEN contains(%1$s, '/') AND try_strptime(%1$s, '%%Z') IS NOT NULL THEN %1$s END"
                                .formatted(name)));
    }

    private String formatLocalTime(String text) {
        String parsed = formatStrptime(text);
        if (!hasRedundantField()) {
            return parsed;
        }
        List<String> checks = new ArrayList<>();
        for (int index = 0; index < tokens.size(); index++) {
            String token = tokens.get(index);
            String printed = "strftime(%s, %s)".formatted(parsed, SqlText.quoteString(token));
            if (token.matches("%[aAbBhp]")) {
                checks.add("lower(%s) = lower(%s)".formatted(formatField(text, index), printed));
            } else if (token.matches("%-?H") && tokens.contains("%p")) {
                checks.add("ltrim(%1$s, '0') IN (ltrim(%2$s, '0'), strftime(%3$s, '%%-I'))"
                        .formatted(formatField(text, index), printed, parsed));
            } else if (token.matches("%-?[YyGmdjUVWuwHIMS]")) {
                checks.add("ltrim(%s, '0') = ltrim(%s, '0')".formatted(formatField(text, index), printed));
            }
        }
        return "CASE WHEN %s THEN %s END".formatted(String.join(" AND ", checks), parsed);
    }

    private boolean hasRedundantField() {
        return countDirectives("aAuwjGUVW") > 0
                || List.of("Yy", "mbBh", "d", "HI", "Hp", "M", "S").stream()
                        .anyMatch(letters -> countDirectives(letters) > 1);
    }

    private long countDirectives(String letters) {
        return tokens.stream()
                .filter(token -> token.matches("%-?[" + letters + "]"))
                .count();
    }

    private String formatStrptime(String text) {
        return "try_strptime(%s, %s)".formatted(text, SqlText.quoteString(String.join("", tokens)));
    }

    private String formatField(String text, int index) {
        return "regexp_extract(%s, %s, 2)".formatted(text, SqlText.quoteString(buildPattern(index)));
    }

    /** The three groups are the text before, of and after the token at {@code index}. */
    private String buildPattern(int index) {
        List<String> parts = tokens.stream().map(DateFormat::getTokenPattern).toList();
        return "^(\\s*%s)(%s)(%s\\s*)$"
                .formatted(
                        String.join("", parts.subList(0, index)),
                        parts.get(index),
                        String.join("", parts.subList(index + 1, parts.size())));
    }

    private static String getTokenPattern(String token) {
        if (!token.startsWith("%")) {
            return token.isBlank() ? "\\s*" : Pattern.quote(token);
        }
        return switch (token.charAt(token.length() - 1)) {
            case '%' -> "%";
            case 'Y', 'G' -> "\\d{1,4}";
            case 'j', 'g' -> "\\d{1,3}";
            case 'f' -> "\\d{1,6}";
            case 'n' -> "\\d{1,9}";
            case 'u', 'w' -> "\\d";
            case 'p' -> "[A-Za-z]{2}";
            case 'a', 'b', 'h' -> "[A-Za-z]{3}";
            case 'A', 'B' -> "[A-Za-z]+";
            case 'z' -> OFFSET + "(?::[0-5]\\d)?";
            case 'Z' -> "[A-Za-z][-+/\\w]*";
            default -> "\\d{1,2}";
        };
    }

    private static String expandDirective(String token) {
        return switch (token) {
            case "%c" -> "%Y-%m-%d %H:%M:%S";
            case "%x" -> "%Y-%m-%d";
            case "%X", "%T" -> "%H:%M:%S";
            default -> token;
        };
    }
}
