package io.varve.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.BlockCodec;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TableChange;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockTrustTest {
    private static final NewBlock BLOCK = BlockCodec.compressBlock(new byte[1]).build();
    private static final Request REQUEST = Request.newBuilder()
            .setTrustedCaller("worker")
            .setCommit(Commit.newBuilder().addChanges(TableChange.newBuilder().addAddedBlocks(BLOCK)))
            .build();

    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final BlockTrust trust = new BlockTrust(environment);

    @Test
    void verifiesTheFirstRequestsAndEvery128th() {
        assertThat(IntStream.rangeClosed(1, 400).filter(number -> !trust.trySkipVerification(REQUEST)))
                .containsExactly(1, 2, 3, 4, 5, 6, 7, 8, 128, 256, 384);
    }

    @Test
    void suspensionEndsAnHourAfterTheLastInvalidBlock() {
        IntStream.range(0, BlockTrust.INITIAL_SAMPLE_COUNT).forEach(index -> trust.trySkipVerification(REQUEST));
        trust.recordInvalidBlock(REQUEST, BLOCK);
        environment.runFor(Duration.ofMinutes(30));
        trust.recordInvalidBlock(REQUEST, BLOCK);

        environment.runFor(Duration.ofMinutes(59));
        assertThat(trust.trySkipVerification(REQUEST)).isFalse();
        environment.runFor(Duration.ofMinutes(1));
        assertThat(trust.trySkipVerification(REQUEST)).isTrue();
    }
}
