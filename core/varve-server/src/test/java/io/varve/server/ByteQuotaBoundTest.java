package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.Database;
import io.varve.client.Policy;
import io.varve.client.RejectedException;
import io.varve.client.Transaction;
import io.varve.protocol.v1.FailureCode;
import java.nio.file.Path;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The byte quota bounds what a tenant stores by other means than plain commits. */
class ByteQuotaBoundTest {
    private static final int BLOCK_BYTES = 1_000_000;
    private static final int QUOTA_BYTES = 3_500_000;

    private final Random random = new Random(1);

    @AutoClose
    private EmbeddedVarve varve;

    private Database database;

    @BeforeEach
    void createDatabase(@TempDir Path directory) {
        varve = EmbeddedVarve.open(directory);
        varve.getClient().createDatabase("acme");
        varve.getClient().getPolicies().setPolicy("acme", Policy.EMPTY.withMaxBytes(QUOTA_BYTES));
        database = varve.getClient().getDatabase("acme");
    }

    @Test
    void rewritesThroughNewBranchesAreRefusedAboveTheQuota() {
        database.newCommit().addBlock("files", generateBlock()).commit();
        assertRefused(() -> {
            for (int count = 0; count < 12; count++) {
                long blockId = database.getSnapshot()
                        .listBlocks("files")
                        .toList()
                        .get(0)
                        .getId();
                database.createBranch("fix");
                database.getBranch("fix")
                        .newCommit()
                        .removeBlock("files", blockId)
                        .addBlock("files", generateBlock())
                        .commit();
                database.newPublication("fix").commit();
                database.dropBranch("fix");
            }
        });
        assertThat(varve.getClient().getUsage("acme").storedBytes()).isLessThan(2L * QUOTA_BYTES);
    }

    @Test
    void publicationDoesNotCountItsBlocksTwice() {
        database.createBranch("load");
        for (int count = 0; count < 3; count++) {
            database.getBranch("load")
                    .newCommit()
                    .addBlock("files", generateBlock())
                    .commit();
        }
        database.newPublication("load").commit();
        assertThat(database.getSnapshot().listBlocks("files").toList()).hasSize(3);
    }

    @Test
    @ExpectedToFail("Each branch has its own allowance for rewrites above the quota")
    void rewritesOnUnpublishedBranchesAreRefusedAboveTheQuota() {
        long blockId =
                database.newCommit().addBlock("files", generateBlock()).commit().firstBlockId();
        assertRefused(() -> {
            for (int index = 0; index < 30; index++) {
                database.createBranch("fix-" + index);
                database.getBranch("fix-" + index)
                        .newCommit()
                        .removeBlock("files", blockId)
                        .addBlock("files", generateBlock())
                        .commit();
            }
        });
    }

    @Test
    @ExpectedToFail("Only the commit of a transaction is checked against the quota")
    void stagedBlocksAreRefusedAboveTheQuota() {
        try (Transaction transaction = database.beginTransaction()) {
            assertRefused(() -> {
                for (int count = 0; count < 30; count++) {
                    transaction.stageBlock("files", generateBlock());
                    transaction.createSavepoint();
                }
            });
        }
    }

    private byte[] generateBlock() {
        byte[] content = new byte[BLOCK_BYTES];
        random.nextBytes(content);
        return content;
    }

    private static void assertRefused(ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        RejectedException.class,
                        e -> assertThat(e.getCode()).isEqualTo(FailureCode.BYTE_QUOTA_EXCEEDED));
    }
}
