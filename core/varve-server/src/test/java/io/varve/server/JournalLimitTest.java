package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.RejectedException;
import io.varve.client.Transaction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
@Tag("cpu-bound")
class JournalLimitTest extends TransactionFixture {
    /** The size of the column bounds of a wide table's block. */
    private static final int METADATA_BYTES = 4096;

    /** A fifth of the documented limit. */
    private static final int BLOCK_COUNT = 20_000;

    JournalLimitTest() {
        super(1);
    }

    @Test
    @ExpectedToFail(
            value = "The column bounds count toward MAX_JOURNAL_BYTES, which about 16,000 such blocks fill",
            withExceptions = RejectedException.class)
    void writeOfWideTableCommitsBelowTheBlockLimit() {
        Transaction transaction = await(database.beginTransactionAsync());
        byte[] metadata = new byte[METADATA_BYTES];
        for (int index = 0; index < BLOCK_COUNT; index++) {
            await(transaction.stageBlockAsync(TABLE, encodeText("block" + index), metadata));
        }

        assertThat(await(transaction.newCommit().commitAsync()).addedBlockCount())
                .isEqualTo(BLOCK_COUNT);
    }
}
