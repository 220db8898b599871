package io.varve.cli.block;

import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.client.BlockInfo;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "blocks", description = "Lists the blocks of a table.")
public final class BlocksCommand extends DatabaseReadCommand {
    @Parameters(index = "0", paramLabel = "DB", description = "The database.")
    private String database = "";

    @Parameters(index = "1", paramLabel = "TABLE", description = "The table.")
    private String table = "";

    @Mixin
    private SnapshotOptions snapshotOptions = new SnapshotOptions();

    @Override
    protected void runRead(VarveClient client) throws IOException {
        Snapshot snapshot = snapshotOptions.getSnapshot(getDatabase(client, database));
        printResult(new Fields()
                .add("version", snapshot.getVersion())
                .addRows("blocks", snapshot.listBlocks(table), BlocksCommand::describeBlock));
    }

    private static Fields describeBlock(BlockInfo block) {
        return new Fields()
                .add("id", block.getId())
                .add("added_version", block.getAddedVersion())
                .add("uncompressed_size", block.getUncompressedSize())
                .add("stored_size", block.getStoredSize())
                .add("content_hash", block.getContentHash())
                .add("marked_rows", block.getMarkedRowCount());
    }
}
