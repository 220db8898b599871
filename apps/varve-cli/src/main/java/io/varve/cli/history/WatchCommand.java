package io.varve.cli.history;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.cli.command.DatabaseReadCommand;
import io.varve.client.ChangeFeed;
import io.varve.client.Database;
import io.varve.client.UnavailableException;
import io.varve.client.VarveClient;
import io.varve.client.VersionInfo;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "watch", description = "Prints each new version on one line as it is committed, with no gap or repeat.")
public final class WatchCommand extends DatabaseReadCommand {
    @Parameters(paramLabel = "DB", description = "The database.")
    private String databaseName = "";

    @Option(
            names = "--after-version",
            paramLabel = "N",
            description = "Starts with version N + 1. Default: the latest version.")
    private @Nullable Long afterVersion;

    @Option(names = "--limit", paramLabel = "N", description = "Exits after this many versions. Default: no limit.")
    private long limit = Long.MAX_VALUE;

    @Override
    protected void runRead(VarveClient client) throws IOException {
        checkArgument(limit >= 1, "--limit is %s; expected at least 1", limit);
        Database database = getDatabase(client, databaseName);
        // This read also makes an unreachable cluster an error at the start. Later outages are waited out.
        long latestVersion = database.getSnapshot().getVersion();
        long startVersion = afterVersion == null ? latestVersion : afterVersion;
        ChangeFeed feed = database.watch(startVersion);
        while (feed.getLastVersion() - startVersion < limit) {
            try {
                for (VersionInfo version : feed.poll()) {
                    if (version.version() - startVersion <= limit) {
                        getInvocation()
                                .getFormat()
                                .writeLine(
                                        HistoryCommand.describeVersion(version),
                                        getInvocation().getStdout());
                    }
                }
            } catch (UnavailableException e) {
                getInvocation()
                        .printMessage("varve: Retrying after version " + feed.getLastVersion() + ": " + e.getMessage());
            }
        }
    }
}
