package io.varve.cli.history;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.varve.cli.command.ConfirmationOptions;
import io.varve.cli.command.MutationCommand;
import io.varve.cli.output.Fields;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.RejectedException;
import io.varve.protocol.v1.FailureCode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "expire",
        description =
                "Removes old versions permanently and frees their blocks. The latest version, tagged versions and those that open transactions can read remain.")
public final class ExpireCommand extends MutationCommand {
    @Parameters(paramLabel = "DB", description = "The database.")
    private String databaseName = "";

    @Option(names = "--before-version", paramLabel = "N", description = "Expires the versions below N.")
    private @Nullable Long beforeVersion;

    @Option(names = "--keep-versions", paramLabel = "N", description = "Expires all but the newest N versions.")
    private @Nullable Long keptVersionCount;

    @Option(
            names = "--older-than",
            paramLabel = "DURATION",
            description = "Expires the versions that were replaced at least this long ago, such as 30d.")
    private @Nullable Duration minAge;

    @Mixin
    private ConfirmationOptions confirmation = new ConfirmationOptions();

    @Override
    protected String getDatabaseName() {
        return databaseName;
    }

    @Override
    protected boolean isDryRun() {
        return confirmation.isDryRun();
    }

    @Override
    protected Fields runMutation(Job job) {
        checkArgument(
                Stream.of(beforeVersion, keptVersionCount, minAge)
                                .filter(Objects::nonNull)
                                .count()
                        == 1,
                "Exactly one of --before-version, --keep-versions and --older-than is required");
        confirmation.requireConfirmation();
        Database database = job.getDatabase();
        if (beforeVersion == null) {
            job.setArguments(List.of("expire", String.valueOf(keptVersionCount), String.valueOf(minAge)));
        }
        long version = selectFirstKeptVersion(database);
        checkArgument(version >= 0, "--before-version is %s; expected at least 0", version);
        return confirmation.runConfirmed(
                databaseName,
                () -> database.estimateExpiry(version),
                () -> new Fields().add("horizon", database.expireVersions(version)));
    }

    private long selectFirstKeptVersion(Database database) {
        if (beforeVersion != null) {
            return beforeVersion;
        }
        if (keptVersionCount != null) {
            checkArgument(keptVersionCount >= 1, "--keep-versions is %s; expected at least 1", keptVersionCount);
            return Math.max(0, database.getSnapshot().getVersion() - keptVersionCount + 1);
        }
        try {
            return database.getSnapshot(Instant.now().minus(requireNonNull(minAge)))
                    .getVersion();
        } catch (RejectedException e) {
            if (e.getCode() == FailureCode.VERSION_NOT_FOUND || e.getCode() == FailureCode.VERSION_EXPIRED) {
                return 0;
            }
            throw e;
        }
    }
}
