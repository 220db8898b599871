package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.ByteStrings;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.InternalContext;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.NodeIdentity;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.security.Authorizer;
import io.varve.server.security.Grant;
import io.varve.server.security.Permission;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which blocks a node verifies, and what detects an invalid block that it has accepted. */
class TrustedBlockTest {
    private static final int INITIAL_SAMPLE_COUNT = 8;
    private static final int SAMPLE_INTERVAL = 128;
    private static final Grant UNTRUSTED = Grant.forAllDatabases("tenant", Permission.WRITE);
    private static final Grant TRUSTED =
            Grant.forAllDatabases("worker", Permission.WRITE).withTrustedBlocks(true);

    private final VirtualCluster cluster = VirtualCluster.startBalanced(1, 2, 2);
    private final String database = cluster.createDatabaseOn(0);
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {100, 100_000, 2 << 20})
    void frameThatChangedAfterItsChecksumIsRefused(int size) {
        passInitialSample(TRUSTED);
        NewBlock.Builder block = newValidBlock(size);
        byte[] frame = block.getData().toByteArray();
        frame[frame.length / 2] ^= 1;

        Response response = commitBlock(TRUSTED, block.setData(ByteString.copyFrom(frame)));

        assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
        assertThat(response.getFailure().getMessage()).contains("data_checksum");
        assertThat(commitBlock(TRUSTED, newValidBlock(size)).getReceipt().getVersion())
                .isEqualTo(INITIAL_SAMPLE_COUNT + 1);
    }

    @Test
    void leaderRefusesForwardedFrameThatChanged() {
        NewBlock.Builder block = newValidBlock(100).setData(newValidBlock(100).getData());
        Request forwarded = cluster.newCommit(database, block).toBuilder()
                .setInternal(InternalContext.newBuilder().setForwardCount(1))
                .setReceiver(NodeIdentity.newBuilder()
                        .setNodeId(cluster.getProcess(0).node.getId()))
                .build();

        assertThat(cluster.callNode(0, forwarded).getFailure().getMessage()).contains("data_checksum");
    }

    @Test
    void untrustedCallerCannotClaimTrust() {
        passInitialSample(TRUSTED);
        passInitialSample(UNTRUSTED);
        Request request = cluster.newCommit(database, newInvalidBlock(100)).toBuilder()
                .setTrustedCaller(TRUSTED.name())
                .build();

        assertRefusedByVerification(executeRequest(UNTRUSTED, request));
        assertThat(commitBlock(TRUSTED, newInvalidBlock(100)).hasReceipt()).isTrue();
    }

    @Test
    void firstRequestOfTrustedCallerIsVerified() {
        assertRefusedByVerification(commitBlock(TRUSTED, newInvalidBlock(100)));
    }

    @Test
    void callerWithoutATokenIsNotTrusted() {
        passInitialSample(Grant.UNRESTRICTED);
        assertRefusedByVerification(commitBlock(Grant.UNRESTRICTED, newInvalidBlock(100)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"truncated", "extended", "not zstd", "wrong size"})
    void trustedFrameWithInvalidHeadersIsRefused(String defect) {
        passInitialSample(TRUSTED);
        NewBlock.Builder block = newValidBlock(100_000);
        ByteString frame = block.getData();
        switch (defect) {
            case "truncated" -> block.setData(frame.substring(0, frame.size() - 1));
            case "extended" -> block.setData(frame.concat(ByteString.copyFromUtf8("x")));
            case "not zstd" -> block.setData(frame.substring(1));
            default -> block.setUncompressedSize(99_999);
        }
        block.setDataChecksum(ByteStrings.computeChecksum(block.getData()));

        assertThat(commitBlock(TRUSTED, block).getFailure().getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
    }

    @Test
    void blockWithoutChecksumIsVerifiedAndLeavesTheTrust() {
        passInitialSample(TRUSTED);

        assertRefusedByVerification(commitBlock(TRUSTED, newInvalidBlock(100).clearDataChecksum()));
        assertThat(commitBlock(TRUSTED, newInvalidBlock(100)).hasReceipt()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 40_000})
    void failedSampleSuspendsTheTrustOfItsCaller(int size) {
        Grant other = Grant.forAllDatabases("other", Permission.WRITE).withTrustedBlocks(true);
        passInitialSample(TRUSTED);
        passInitialSample(other);
        for (int count = INITIAL_SAMPLE_COUNT + 1; count < SAMPLE_INTERVAL; count++) {
            assertThat(commitBlock(TRUSTED, newInvalidBlock(size)).hasReceipt()).isTrue();
        }

        assertRefusedByVerification(commitBlock(TRUSTED, newInvalidBlock(size)));
        assertThat(commitBlock(TRUSTED, newValidBlock(size)).hasReceipt()).isTrue();
        assertThat(commitBlock(other, newInvalidBlock(size)).hasReceipt()).isTrue();
        assertRefusedByVerification(commitBlock(TRUSTED, newInvalidBlock(size)));
    }

    @ParameterizedTest
    @ValueSource(ints = {100_000, 2 << 20})
    void readerAndFsckDetectAcceptedInvalidBlock(int size) {
        passInitialSample(TRUSTED);
        CommitReceipt valid = commitBlock(TRUSTED, newValidBlock(size)).getReceipt();
        CommitReceipt invalid = commitBlock(TRUSTED, newInvalidBlock(size)).getReceipt();

        assertThat(BlockCodec.decompressBlock(readBlock(valid))).hasSize(size);
        BlockContent stored = readBlock(invalid);
        assertThatThrownBy(() -> BlockCodec.decompressBlock(stored)).hasMessageContaining("content hash");
        FsckReport report = cluster.environment.await(Fsck.checkStore(cluster.store, cluster.environment));
        assertThat(report.invalidDataCount()).isEqualTo(1);
        assertThat(report.corruptBlockCount()).isZero();
    }

    @Test
    void libraryAddsChecksumOnlyToSuppliedFrameThatMatches() {
        byte[] content = {1, 2, 3};

        assertThat(BlockCodec.compressBlock(content, bytes -> BlockCodec.compressContent(bytes))
                        .build())
                .isEqualTo(BlockCodec.compressBlock(content).build())
                .matches(NewBlock::hasDataChecksum);
        assertThat(BlockCodec.compressBlock(content, bytes -> BlockCodec.compressContent(new byte[3]))
                        .hasDataChecksum())
                .isFalse();
        assertThat(BlockCodec.compressBlock(content, bytes -> bytes).hasDataChecksum())
                .isFalse();
    }

    private static void assertRefusedByVerification(Response response) {
        assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
        assertThat(response.getFailure().getMessage()).contains("content hash");
    }

    private void passInitialSample(Grant grant) {
        for (int count = 0; count < INITIAL_SAMPLE_COUNT; count++) {
            assertThat(commitBlock(grant, newValidBlock(10)).hasReceipt()).isTrue();
        }
    }

    private NewBlock.Builder newValidBlock(int size) {
        byte[] content = new byte[size];
        random.nextBytes(content);
        return BlockCodec.compressBlock(content);
    }

    /** Returns a block whose checksum matches its frame, and whose frame has other content than its hash. */
    private NewBlock.Builder newInvalidBlock(int size) {
        return newValidBlock(size).setContentHash(newValidBlock(size).getContentHash());
    }

    private Response commitBlock(Grant grant, NewBlock.Builder block) {
        return executeRequest(grant, cluster.newCommit(database, block));
    }

    /** Node 1 forwards the request to the leader. */
    private Response executeRequest(Grant grant, Request request) {
        return cluster.environment.await(new Authorizer(cluster.getProcess(1).node).executeRequest(grant, request));
    }

    private BlockContent readBlock(CommitReceipt receipt) {
        ReadBlock.Builder read = ReadBlock.newBuilder()
                .setTable("events")
                .setVersion(receipt.getVersion())
                .setBlockId(receipt.getFirstBlockId());
        return cluster.callNode(
                        0,
                        Request.newBuilder()
                                .setDatabase(database)
                                .setReadBlock(read)
                                .build())
                .getBlockContent();
    }
}
