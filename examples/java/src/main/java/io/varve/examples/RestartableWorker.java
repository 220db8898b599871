package io.varve.examples;

import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.SupersededException;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.protocol.security.Credentials;
import java.nio.charset.StandardCharsets;

/**
 * Commits numbered jobs. It keeps no state: kill it at any point and run it again, and each job is committed once.
 *
 * <p>Arguments: ENDPOINTS DATABASE JOB_COUNT, where ENDPOINTS is the connection string that {@code varve status} prints.
 */
public final class RestartableWorker {
    private RestartableWorker() {}

    public static void main(String[] arguments) {
        try (VarveClient client = VarveClient.builder()
                .endpoints(arguments[0])
                .credentials(Credentials.fromEnvironment())
                .build()) {
            Database database = client.getDatabase(arguments[1]);
            for (int job = 0; job < Integer.parseInt(arguments[2]); job++) {
                CommitResult result = commitJob(database, job);
                System.out.println(
                        "job " + job + ": version " + result.version() + (result.replayed() ? ", replayed" : ""));
            }
        }
    }

    private static CommitResult commitJob(Database database, int job) {
        while (true) {
            try {
                // A job must produce the same bytes each time. Other bytes raise AlreadyCommittedException.
                return database.newCommit()
                        .addBlock("results", ("result of job " + job).getBytes(StandardCharsets.UTF_8))
                        .idempotencyKey("job-" + job)
                        .commit();
            } catch (SupersededException e) {
                System.err.println("Running job " + job + " again: " + e.getMessage());
            } catch (UncertainOutcomeException e) {
                return database.resolve(e.request())
                        .commit()
                        .orElseThrow(() -> new IllegalStateException("Job " + job + " was not committed", e));
            }
        }
    }
}
