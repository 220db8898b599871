package io.varve.engine.shard;

import com.google.protobuf.ByteString;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.v1.AbortTransaction;
import io.varve.protocol.v1.Batch;
import io.varve.protocol.v1.BeginTransaction;
import io.varve.protocol.v1.GetTransaction;
import io.varve.protocol.v1.RenewTransaction;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.StageBatch;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.TransactionDescriptor;
import io.varve.protocol.v1.TransactionHandle;

/** Builds the requests of one transaction whose batches each hold blocks of one table. */
final class TestTransaction {
    static final int LEASE_MILLIS = 10_000;

    final TransactionHandle.Builder handle;
    private final ShardFixture fixture;

    TestTransaction(ShardFixture fixture, ShardFixture.TestNode leader) {
        this.fixture = fixture;
        TransactionDescriptor begun = leader.execute(fixture.newRequest()
                        .setBeginTransaction(BeginTransaction.newBuilder().setLeaseMs(LEASE_MILLIS)))
                .getTransaction();
        handle = TransactionHandle.newBuilder().setId(begun.getId()).setOwner(begun.getOwner());
    }

    Request.Builder newStage(int index, String... blocks) {
        Batch.Builder batch = Batch.newBuilder()
                .setIndex(index)
                .addAllChanges(fixture.newCommit(blocks).getCommit().getChangesList());
        return fixture.newRequest()
                .setStageBatch(StageBatch.newBuilder().setTransaction(handle).setBatch(batch));
    }

    Response stageBatch(ShardFixture.TestNode leader, int index, String... blocks) {
        return leader.execute(leader.uploadBlocks(newStage(index, blocks)));
    }

    Request.Builder newCommit(int batchCount, String... stagedBlocks) {
        Request.Builder request = fixture.newCommit(stagedBlocks);
        TableChange.Builder change = request.getCommitBuilder()
                .setTransaction(handle)
                .setBatchCount(batchCount)
                .getChangesBuilder(0);
        change.setStagedDigest(BlockCodec.extendDigest(ByteString.EMPTY, change.getAddedBlocksList()))
                .setStagedBlockCount(stagedBlocks.length)
                .clearAddedBlocks();
        return request;
    }

    Request.Builder newRenewal() {
        return fixture.newRequest()
                .setRenewTransaction(RenewTransaction.newBuilder().setTransaction(handle));
    }

    Request.Builder newAbort() {
        return fixture.newRequest()
                .setAbortTransaction(AbortTransaction.newBuilder().setTransaction(handle));
    }

    TransactionDescriptor.State readState(ShardFixture.TestNode node) {
        return node.readFromStore(fixture.newRequest()
                        .setGetTransaction(GetTransaction.newBuilder().setId(handle.getId())))
                .getTransaction()
                .getState();
    }
}
