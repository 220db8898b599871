package io.varve.cli.admin;

import static java.util.Objects.requireNonNull;

import io.varve.cli.command.ProgressBar;
import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.engine.backup.Backup;
import io.varve.engine.backup.BackupProgress;
import io.varve.engine.backup.BackupReport;
import io.varve.engine.backup.ClusterRestore;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.storage.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command {@code varve backup}. */
@Command(
        name = "backup",
        description = "Copies data to another store, and restores it.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {BackupCommand.CreateCommand.class, BackupCommand.RestoreCommand.class})
public final class BackupCommand {
    private static final int EVENT_LOOP_COUNT = 4;

    abstract static class TransferCommand extends Subcommand {
        final void runTransfer(
                String label, BiFunction<Environment, BackupProgress, CompletableFuture<BackupReport>> transfer)
                throws IOException {
            BackupReport report;
            try (ProgressBar progressBar = new ProgressBar(getInvocation(), label, ProgressBar.UNKNOWN_TOTAL);
                    SystemEnvironment environment = new SystemEnvironment(
                            "varve-backup",
                            EVENT_LOOP_COUNT,
                            Runtime.getRuntime().availableProcessors())) {
                report = transfer.apply(environment, new BackupProgress(progressBar::addBytes))
                        .join();
            } catch (CompletionException e) {
                throw new IllegalStateException(
                        label + " did not complete: " + Futures.unwrapCause(e).getMessage(), e);
            }
            printResult(new Fields()
                    .add("backup_time", report.backupTime())
                    .add("copied_object_count", report.copiedObjectCount())
                    .add("copied_bytes", report.copiedBytes())
                    .add("reused_object_count", report.reusedObjectCount()));
        }
    }

    @Command(
            name = "create",
            description =
                    "Backs up a running cluster. It copies only what the destination lacks, so run it again to resume or update.")
    static final class CreateCommand extends TransferCommand {
        @Option(
                names = "--to",
                required = true,
                paramLabel = "URI",
                description = "An empty store, or one with an earlier backup, which this one replaces.")
        private @Nullable URI backupUri;

        @Mixin
        private StoreOptions store = new StoreOptions();

        @Override
        protected void runCommand() throws IOException {
            try (ObjectStore source = StoreOptions.openStore(store.findStoreUri());
                    ObjectStore backup = StoreOptions.openStore(requireNonNull(backupUri))) {
                runTransfer(
                        "Backup",
                        (environment, progress) -> Backup.createBackup(source, backup, environment, progress));
            }
        }
    }

    @Command(name = "restore", description = "Restores a backup. Run it again to resume.")
    static final class RestoreCommand extends TransferCommand {
        @Option(names = "--from", required = true, paramLabel = "URI", description = "The store that holds the backup.")
        private @Nullable URI backupUri;

        @Option(
                names = "--store",
                required = true,
                paramLabel = "URI",
                description = "The empty store of the new cluster. Start its nodes afterwards.")
        private @Nullable URI storeUri;

        @Override
        protected void runCommand() throws IOException {
            try (ObjectStore backup = StoreOptions.openStore(requireNonNull(backupUri));
                    ObjectStore destination = StoreOptions.openStore(requireNonNull(storeUri))) {
                runTransfer(
                        "Restore",
                        (environment, progress) ->
                                ClusterRestore.restoreCluster(backup, destination, environment, progress));
            }
        }
    }
}
