package io.varve.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Prepares command-line arguments for picocli. */
public final class Arguments {
    /** A wrapper script may put these before every command, so commands that lack them ignore them there. */
    private static final List<String> UNIVERSAL_OPTIONS =
            List.of("--output", "--endpoints", "--cluster-id", "--timeout", "--cacert", "--token-file");

    private static final String STORE_OPTION = "--store";
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    private Arguments() {}

    /** Returns the first argument after the global options, or an empty string. */
    public static String findCommandName(List<String> arguments) {
        int index = 0;
        while (index < arguments.size() && isGlobalOption(getOptionName(arguments.get(index)))) {
            index += arguments.get(index).contains("=") ? 1 : 2;
        }
        return index < arguments.size() ? arguments.get(index) : "";
    }

    /** Moves global options behind the subcommand, which declares them. */
    public static String[] normalizeArguments(CommandLine root, List<String> arguments) {
        arguments.forEach(Arguments::checkDecoded);
        Deque<String> remaining = new ArrayDeque<>(arguments);
        List<String> normalized = new ArrayList<>();
        List<String> globalOptions = new ArrayList<>();
        CommandLine command = root;
        while (!remaining.isEmpty() && !command.getSubcommands().isEmpty()) {
            String name = getOptionName(remaining.getFirst());
            CommandLine subcommand = command.getSubcommands().get(remaining.getFirst());
            if (subcommand != null) {
                command = subcommand;
                normalized.add(remaining.pop());
            } else if (isGlobalOption(name) && remaining.size() > 1) {
                String option = remaining.pop();
                globalOptions.add(option.equals(name) ? name + "=" + remaining.pop() : option);
            } else {
                break;
            }
        }
        for (String option : globalOptions) {
            String name = getOptionName(option);
            if (name.equals(STORE_OPTION) || command.getCommandSpec().findOption(name) != null) {
                normalized.add(option);
            }
        }
        normalized.addAll(remaining);
        return normalized.toArray(String[]::new);
    }

    /** Adapts a parser that throws {@link IllegalArgumentException}. */
    public static <T> ITypeConverter<T> createConverter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        };
    }

    // The JVM replaces undecodable bytes, which would make distinct names or keys equal.
    private static void checkDecoded(String argument) {
        checkArgument(
                argument.indexOf(REPLACEMENT_CHARACTER) < 0,
                "Argument '%s' is not valid in the locale's encoding %s",
                argument,
                System.getProperty("native.encoding"));
    }

    private static boolean isGlobalOption(String name) {
        return UNIVERSAL_OPTIONS.contains(name) || name.equals(STORE_OPTION);
    }

    private static String getOptionName(String argument) {
        return argument.split("=", 2)[0];
    }
}
