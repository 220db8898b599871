package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.RequestIdentity;
import io.varve.protocol.RequestId;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class SavedIdReplayTest {
    @Test
    @ExpectedToFail(
            value = "A job that finds its commit by a lookup sends nothing that would link its saved id to the key",
            withExceptions = AssertionError.class)
    void savedIdOfAReplayedJobResolvesToItsCommit(@TempDir Path directory) {
        try (EmbeddedVarve varve = EmbeddedVarve.open(directory)) {
            varve.getClient().createDatabase("acme");
            Database database = varve.getClient().getDatabase("acme");
            RequestId savedId = varve.getClient().generateRequestId();
            runJob(database.newJob("job", null));
            runJob(database.newJob("job", savedId));

            assertThat(database.resolve(RequestIdentity.ofRequestId(savedId)).commit())
                    .isPresent();
        }
    }

    private static void runJob(Job job) {
        job.runOnce(
                List.of("append"),
                () -> job.getDatabase()
                        .newCommit()
                        .addBlock("events", new byte[1])
                        .commit());
    }
}
