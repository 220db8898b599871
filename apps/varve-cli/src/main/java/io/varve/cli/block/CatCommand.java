package io.varve.cli.block;

import com.google.common.collect.Iterables;
import com.google.common.io.ByteSource;
import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.TerminalText;
import io.varve.client.Block;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "cat", description = "Writes the uncompressed bytes of blocks to stdout.")
public final class CatCommand extends DatabaseReadCommand {
    @Parameters(index = "0", paramLabel = "DB", description = "The database.")
    private String database = "";

    @Parameters(index = "1", paramLabel = "TABLE", description = "The table.")
    private String table = "";

    @Parameters(
            index = "2..*",
            paramLabel = "BLOCK_ID",
            description = "The blocks to write. Default: all, in commit order.")
    private List<Long> blockIds = new ArrayList<>();

    @Mixin
    private SnapshotOptions snapshotOptions = new SnapshotOptions();

    @Override
    protected void runRead(VarveClient client) throws IOException {
        Snapshot snapshot = snapshotOptions.getSnapshot(getDatabase(client, database));
        Iterable<byte[]> contents = blockIds.isEmpty()
                ? Iterables.transform(snapshot.scanBlocks(table), Block::getContent)
                : Iterables.transform(blockIds, blockId -> snapshot.readBlock(table, blockId));
        if (TerminalText.isStdoutTerminal()) {
            TerminalText.writeEscaped(
                    ByteSource.concat(Iterables.transform(contents, ByteSource::wrap)),
                    getInvocation().getStdout());
            return;
        }
        for (byte[] content : contents) {
            getInvocation().getStdout().write(content);
        }
    }
}
