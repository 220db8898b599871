package io.varve.tools.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.VarveClient;
import io.varve.server.EmbeddedVarve;
import io.varve.server.NodeOptions;
import io.varve.tools.demo.CommitRecord.State;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerificationTest {
    @Test
    void countsEachKindOfViolation(@TempDir Path directory) {
        try (EmbeddedVarve varve = EmbeddedVarve.open(
                directory, NodeOptions.builder().shardCount(2).build())) {
            VarveClient client = varve.getClient();
            client.createDatabase("acme");
            for (String label :
                    List.of("correct", "duplicate", "duplicate", "other-version", "rejected", "unsent", "uncertain")) {
                client.getDatabase("acme")
                        .newCommit()
                        .addBlock(CommitWorker.TABLE, CommitWorker.createContent(label))
                        .commit();
            }
            List<CommitRecord> records = List.of(
                    new CommitRecord("acme", "correct", State.COMMITTED, 1),
                    new CommitRecord("acme", "duplicate", State.REPLAYED, 2),
                    new CommitRecord("acme", "other-version", State.COMMITTED, 5),
                    new CommitRecord("acme", "absent", State.REPLAYED, 8),
                    new CommitRecord("acme", "rejected", State.REJECTED, 0),
                    new CommitRecord("acme", "uncertain", State.UNCERTAIN, 0),
                    new CommitRecord("acme", "uncertain-absent", State.UNCERTAIN, 0));

            assertThat(Verification.verifyCommits(client, records)).isEqualTo(new Verification(1, 2, 2));
        }
    }
}
