package io.varve.cli.store;

import io.varve.cli.admin.StoreOptions;
import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.engine.identity.RevisionRepair;
import io.varve.engine.log.RevisionRecord;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.server.Startup;
import io.varve.storage.ObjectStore;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "repair",
        description = {
            "Creates the lost objects revisions/N from the stored roots. Nodes may be running.",
            "If such a root is an old copy, the commits after it are lost. Run fsck afterwards."
        })
final class StoreRepairCommand extends Subcommand {
    @Mixin
    private StoreOptions storeOptions = new StoreOptions();

    @Override
    protected void runCommand() throws IOException {
        try (SystemEnvironment environment = new SystemEnvironment("varve-repair", 1, 1);
                ObjectStore store = StoreOptions.openStore(storeOptions.findStoreUri())) {
            List<Integer> shards = Startup.awaitResult(RevisionRepair.createMissingRecords(store, environment));
            printResult(new Fields()
                    .add("created_count", shards.size())
                    .addRows("created", shards, shard -> new Fields().add("key", RevisionRecord.getKey(shard))));
        }
    }
}
