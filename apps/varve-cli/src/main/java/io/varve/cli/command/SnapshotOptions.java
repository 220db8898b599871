package io.varve.cli.command;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.Snapshot;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the version to read. */
public final class SnapshotOptions {
    @Option(names = "--at-version", paramLabel = "N", description = "Reads this version. Default: the latest.")
    private @Nullable Long version;

    @Option(
            names = "--as-of",
            paramLabel = "TIME",
            description = "Reads the newest version at a time such as 2027-01-08T12:00:00Z.")
    private @Nullable String time;

    @Option(names = "--tag", paramLabel = "NAME", description = "Reads the version that this tag names.")
    private @Nullable String tag;

    public boolean isSpecified() {
        long optionCount =
                Stream.of(version, time, tag).filter(Objects::nonNull).count();
        checkArgument(optionCount <= 1, "--at-version, --as-of and --tag are mutually exclusive");
        checkArgument(version == null || version >= 0, "--at-version is %s; expected at least 0", version);
        return optionCount == 1;
    }

    public Snapshot getSnapshot(Database database) {
        if (!isSpecified()) {
            return database.getSnapshot();
        }
        if (version != null) {
            return database.getSnapshot(version);
        }
        return time == null ? database.getSnapshot(requireNonNull(tag)) : database.getSnapshot(parseTime(time));
    }

    /**
     * Runs {@code mutation} on the selected version, and returns that version. A repeated {@code job} returns the first
     * run's, even if the latest version, the time or the tag now selects another.
     */
    public long runOnVersion(Job job, List<String> arguments, LongFunction<?> mutation) {
        return runOnVersion(job, job.getDatabase(), arguments, mutation);
    }

    /** Selects a version of {@code source}, which need not be the database of {@code job}. */
    public long runOnVersion(Job job, Database source, List<String> arguments, LongFunction<?> mutation) {
        if (isSpecified() && version != null) {
            Object unused = mutation.apply(version);
            return version;
        }
        List<String> selector =
                List.of(Objects.toString(time == null ? null : parseTime(time), ""), Objects.toString(tag, ""));
        AtomicLong selected = new AtomicLong();
        job.runOnce(Stream.concat(arguments.stream(), selector.stream()).toList(), () -> {
            selected.set(getSnapshot(source).getVersion());
            job.setResult(List.of(selected.get()));
            return mutation.apply(selected.get());
        });
        return job.getResult().stream().findFirst().orElse(selected.get());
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
