package io.varve.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.client.Database;
import io.varve.client.Snapshot;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the version to read. */
final class SnapshotOptions {
    @Option(names = "--at-version", paramLabel = "N", description = "Reads this version. Default: the latest.")
    private @Nullable Long version;

    @Option(
            names = "--as-of",
            paramLabel = "TIME",
            description = "Reads the newest version at a time such as 2027-01-08T12:00:00Z.")
    private @Nullable String time;

    Snapshot getSnapshot(Database database) {
        checkArgument(version == null || time == null, "--at-version and --as-of are mutually exclusive");
        if (version != null) {
            checkArgument(version >= 0, "--at-version is %s; expected at least 0", version);
            return database.getSnapshot(version);
        }
        return time == null ? database.getSnapshot() : database.getSnapshot(parseTime(time));
    }

    private static Instant parseTime(String text) {
        try {
            return OffsetDateTime.parse(text.replace(' ', 'T')).toInstant();
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(
                    "--as-of is '" + text + "'; expected a time with an offset, such as 2027-01-08T12:00:00Z", e);
        }
    }
}
