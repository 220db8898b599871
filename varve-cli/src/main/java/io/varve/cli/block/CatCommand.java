package io.varve.cli.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.io.ByteSource;
import io.varve.cli.ReadCommand;
import io.varve.cli.SnapshotOptions;
import io.varve.cli.output.TerminalText;
import io.varve.client.Block;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Reader;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "cat", description = "Writes the uncompressed bytes of blocks to stdout.")
public final class CatCommand extends ReadCommand {
    /** Set by bin/varve, because Java 17 cannot test stdout alone. */
    private static final String TERMINAL_PROPERTY = "varve.stdout.terminal";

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
        Snapshot snapshot = snapshotOptions.getSnapshot(client.getDatabase(database));
        Iterable<byte[]> contents = blockIds.isEmpty()
                ? Iterables.transform(snapshot.scanBlocks(table), Block::getContent)
                : Iterables.transform(blockIds, blockId -> snapshot.readBlock(table, blockId));
        if (isStdoutTerminal()) {
            writeEscaped(
                    ByteSource.concat(Iterables.transform(contents, ByteSource::wrap)),
                    getInvocation().getStdout());
            return;
        }
        for (byte[] content : contents) {
            getInvocation().getStdout().write(content);
        }
    }

    public static boolean isStdoutTerminal() {
        return Boolean.getBoolean(TERMINAL_PROPERTY);
    }

    public static void writeEscaped(ByteSource bytes, OutputStream output) throws IOException {
        Writer writer = new OutputStreamWriter(output, UTF_8);
        try (Reader reader = bytes.asCharSource(UTF_8).openStream()) {
            char[] buffer = new char[8192];
            int length;
            while ((length = reader.read(buffer)) >= 0) {
                writer.write(TerminalText.escapeLines(new String(buffer, 0, length)));
            }
        }
        writer.flush();
    }
}
