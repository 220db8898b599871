package io.varve.examples;

import io.varve.client.Block;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.server.EmbeddedVarve;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Appends a note to a database in a local directory and prints all notes. It needs no cluster.
 *
 * <p>Arguments: DIRECTORY NOTE
 */
public final class EmbeddedNotes {
    private EmbeddedNotes() {}

    public static void main(String[] arguments) {
        appendNote(Path.of(arguments[0]), arguments[1]).forEach(System.out::println);
    }

    static List<String> appendNote(Path directory, String note) {
        try (EmbeddedVarve varve = EmbeddedVarve.open(directory)) {
            VarveClient client = varve.getClient();
            if (client.listDatabases().isEmpty()) {
                client.createDatabase("notebook");
            }
            Database database = client.getDatabase("notebook");
            CommitResult result = database.newCommit()
                    .addBlock("notes", note.getBytes(StandardCharsets.UTF_8))
                    .commit();
            List<String> notes = new ArrayList<>();
            for (Block block : database.getSnapshot(result.version()).scanBlocks("notes")) {
                notes.add(new String(block.getContent(), StandardCharsets.UTF_8));
            }
            return notes;
        }
    }
}
