package io.varve.cli.store;

import io.varve.cli.command.Plugins;
import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.engine.identity.StoreAdoption;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.server.Startup;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that declare which cluster a store holds. */
abstract class StoreIdentityCommand extends Subcommand {
    /** An adoption lists both stores, which takes hours for the largest. */
    private static final Duration TIMEOUT = Duration.ofDays(1);

    @Option(
            names = "--store",
            required = true,
            paramLabel = "URI",
            description = "The store, as its nodes will name it.")
    private URI storeUri = URI.create("");

    abstract CompletableFuture<StoreAdoption.Report> changeIdentity(
            ObjectStore store, String uri, Environment environment);

    @Override
    protected final void runCommand() throws IOException {
        Plugins.prepareStore(storeUri.toString());
        StoreAdoption.Report report;
        try (ObjectStore store = ObjectStores.open(storeUri);
                SystemEnvironment environment = new SystemEnvironment("varve-store", 1, 1)) {
            report = Startup.awaitResult(changeIdentity(store, storeUri.toString(), environment), TIMEOUT);
        }
        report.unreachableUris()
                .forEach(
                        uri -> getInvocation()
                                .printMessage(
                                        "The cluster has used '" + uri
                                                + "', which did not answer or no longer holds it. If it is a log store that still exists, run this command again when it answers."));
        printResult(new Fields()
                .add("cluster_id", HexFormat.of().toHexDigits(report.clusterId()))
                .add("retired_stores", report.retiredUris())
                .add("unreachable_stores", report.unreachableUris()));
    }

    @Command(
            name = "adopt",
            description =
                    "Continues a cluster in a store that has moved or was rewritten. The cluster keeps its id and its zonal log, and nodes refuse the old store from then on.")
    static final class AdoptCommand extends StoreIdentityCommand {
        @Option(
                names = "--roll-back",
                description = "Continues although the old store has later commits than this copy. They are discarded.")
        private boolean allowsRollback;

        @Option(
                names = "--ignore-unreachable",
                description =
                        "Continues although the old store does not answer, or is empty. You must then keep nodes from running on it.")
        private boolean ignoresUnreachable;

        @Override
        CompletableFuture<StoreAdoption.Report> changeIdentity(ObjectStore store, String uri, Environment environment) {
            return StoreAdoption.adoptStore(
                    store,
                    uri,
                    new StoreAdoption.Options(allowsRollback, ignoresUnreachable),
                    environment,
                    getInvocation()::recordEffect);
        }
    }

    @Command(
            name = "fork",
            description =
                    "Makes a copy of a store a new cluster, with an id of its own. The original and its zonal log stay unchanged.")
    static final class ForkCommand extends StoreIdentityCommand {
        @Override
        CompletableFuture<StoreAdoption.Report> changeIdentity(ObjectStore store, String uri, Environment environment) {
            return StoreAdoption.forkStore(store, uri, environment, getInvocation()::recordEffect);
        }
    }
}
