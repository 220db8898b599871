package io.varve.cli.command;

import io.varve.client.CommitBuilder;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.v1.OffsetChange;
import io.varve.table.WriteOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The consumer offsets that a commit or an import advances. */
public final class OffsetOptions {
    @Option(
            names = "--advance-offset",
            paramLabel = "NAME=FROM:TO",
            converter = ChangeConverter.class,
            description = "Raises an offset to TO in the same version, and refuses the commit unless it is at FROM.")
    private List<OffsetChange> changes = new ArrayList<>();

    public boolean hasChanges() {
        return !changes.isEmpty();
    }

    public void applyTo(CommitBuilder commit) {
        changes.forEach(change -> commit.advanceOffset(change.getName(), change.getExpectedValue(), change.getValue()));
    }

    public WriteOptions applyTo(WriteOptions options) {
        WriteOptions result = options;
        for (OffsetChange change : changes) {
            result = result.withOffset(change.getName(), change.getExpectedValue(), change.getValue());
        }
        return result;
    }

    static final class ChangeConverter implements ITypeConverter<OffsetChange> {
        private static final Pattern CHANGE = Pattern.compile("(.+)=(\\d+):(\\d+)");

        @Override
        public OffsetChange convert(String text) {
            Matcher matcher = CHANGE.matcher(text);
            if (!matcher.matches()) {
                throw new TypeConversionException("'" + text + "' is not NAME=FROM:TO, such as clicks/0=100:250");
            }
            try {
                OffsetChange change = OffsetChange.newBuilder()
                        .setName(matcher.group(1))
                        .setExpectedValue(Long.parseLong(matcher.group(2)))
                        .setValue(Long.parseLong(matcher.group(3)))
                        .build();
                RequestValidator.validateOffsets(List.of(change));
                return change;
            } catch (NumberFormatException e) {
                throw new TypeConversionException("'" + text + "' has a value above 2^63 - 1");
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }
}
