package io.varve.node;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Stack;
import java.util.TreeMap;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Gives each option of {@link NodeCommand} that has no flag its value from the environment, or else from a file. */
public final class NodeConfiguration implements IParameterPreprocessor {
    static final String FILE_OPTION = "--config";

    private static final String VARIABLE_PREFIX = "VARVE_NODE_";

    private final Map<String, String> variables;

    public NodeConfiguration() {
        this(System.getenv());
    }

    NodeConfiguration(Map<String, String> variables) {
        this.variables = variables;
    }

    @Override
    public boolean preprocess(
            Stack<String> arguments, CommandSpec command, ArgSpec argument, Map<String, Object> info) {
        Map<String, String> keysByVariable = new TreeMap<>();
        for (OptionSpec option : command.options()) {
            if (!option.usageHelp() && !option.longestName().equals(FILE_OPTION)) {
                keysByVariable.put(
                        VARIABLE_PREFIX + getKey(option).replace('-', '_').toUpperCase(Locale.ROOT), getKey(option));
            }
        }
        Map<String, String> values = new HashMap<>();
        findFile(arguments)
                .ifPresent(file -> readFile(command, file).forEach((key, value) -> {
                    checkKnown(command, "Key '" + key + "' in " + file, key.toString(), keysByVariable.values());
                    values.put(key.toString(), value.toString().strip());
                }));
        variables.forEach((name, value) -> {
            if (name.startsWith(VARIABLE_PREFIX)) {
                checkKnown(command, "Environment variable " + name, name, keysByVariable.keySet());
                values.put(requireNonNull(keysByVariable.get(name)), value);
            }
        });
        // picocli sets a boolean flag to the opposite of its default.
        values.keySet().removeIf(key -> arguments.contains("--" + key));
        command.defaultValueProvider(
                candidate -> candidate instanceof OptionSpec option ? values.get(getKey(option)) : null);
        return false;
    }

    /** {@code arguments} is in reverse order. */
    private static Optional<Path> findFile(List<String> arguments) {
        int index = arguments.indexOf(FILE_OPTION);
        if (index > 0) {
            return Optional.of(Path.of(arguments.get(index - 1)));
        }
        return arguments.stream()
                .filter(text -> text.startsWith(FILE_OPTION + "="))
                .findFirst()
                .map(text -> Path.of(text.substring(FILE_OPTION.length() + 1)));
    }

    private static Properties readFile(CommandSpec command, Path file) {
        try (Reader reader = Files.newBufferedReader(file)) {
            Properties properties = new Properties();
            properties.load(reader);
            return properties;
        } catch (IOException | IllegalArgumentException e) {
            throw new ParameterException(
                    command.commandLine(), "Cannot read the configuration file " + file + ": " + e, e);
        }
    }

    private static void checkKnown(CommandSpec command, String subject, String name, Collection<String> knownNames) {
        if (!knownNames.contains(name)) {
            String problem =
                    name.startsWith("\uFEFF") ? " starts with a byte order mark" : " is not one of " + knownNames;
            throw new ParameterException(command.commandLine(), subject + problem);
        }
    }

    private static String getKey(OptionSpec option) {
        return option.longestName().substring("--".length());
    }
}
