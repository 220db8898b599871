package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.protocol.v1.BeginTransaction;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.CreateTag;
import io.varve.protocol.v1.DeleteTag;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.Restore;
import io.varve.protocol.v1.TableChange;
import java.util.Collections;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Gives the fixture's database many entries of a kind that its latest version does not show. */
final class LongHistory {
    private static final int BATCH_SIZE = 1000;

    private final ShardFixture fixture;
    private final ShardFixture.TestNode leader;

    LongHistory(ShardFixture fixture, ShardFixture.TestNode leader) {
        this.fixture = fixture;
        this.leader = leader;
    }

    /** Their names sort before that of the fixture's table. */
    void addDroppedTables(int count) {
        for (int first = 0; first < count; first += BATCH_SIZE) {
            changeTables(first, BATCH_SIZE, TableChange.newBuilder().setMetadata(ByteString.copyFrom(new byte[100])));
            changeTables(first, BATCH_SIZE, TableChange.newBuilder().setDrop(true));
        }
    }

    Request.Builder newTableCommit(int firstIndex, int count, TableChange.Builder change) {
        Request.Builder request = fixture.newRequest();
        IntStream.range(firstIndex, firstIndex + count)
                .forEach(index -> request.getCommitBuilder().addChanges(change.setTable("a" + index)));
        return request;
    }

    void changeTables(int firstIndex, int count, TableChange.Builder change) {
        sendRequests(1, index -> newTableCommit(firstIndex, count, change));
    }

    void addRemovedBlocks(int count) {
        for (int first = 0; first < count; first += BATCH_SIZE) {
            long firstId = leader.execute(fixture.newCommit(
                            Collections.nCopies(BATCH_SIZE, "x").toArray(String[]::new)))
                    .getReceipt()
                    .getFirstBlockId();
            Request.Builder removal = fixture.newCommit();
            LongStream.range(firstId, firstId + BATCH_SIZE)
                    .forEach(removal.getCommitBuilder().getChangesBuilder(0)::addRemovedBlockIds);
            sendRequests(1, index -> removal);
        }
    }

    void addRestoresOfFirstVersion(int count) {
        sendRequests(count, index -> newRestore(1));
    }

    /** Each restore undoes the commit before it, so the latest version descends from all of them. */
    void addRollbacks(int count) {
        long version = getVersion();
        sendRequests(
                2 * count, index -> index % 2 == 0 ? fixture.newCommit("undone") : newRestore(version + index - 1));
    }

    void addDeletedTags(int count) {
        sendRequests(
                2 * count,
                index -> index % 2 == 0
                        ? fixture.newRequest()
                                .setCreateTag(CreateTag.newBuilder()
                                        .setName("a" + index)
                                        .setVersion(1))
                        : fixture.newRequest()
                                .setDeleteTag(DeleteTag.newBuilder().setName("a" + (index - 1))));
    }

    /** Their names sort before that of the fixture's database. */
    void addDroppedDatabases(int count) {
        sendRequests(
                count,
                index -> fixture.newRequest()
                        .setDatabase("a" + index)
                        .setCreateDatabase(CreateDatabase.getDefaultInstance()));
        sendRequests(
                count,
                index -> fixture.newRequest()
                        .setDatabase("a" + index)
                        .setDropDatabase(DropDatabase.getDefaultInstance()));
    }

    void addTransactions(int count, int leaseMillis) {
        sendRequests(
                count,
                index -> fixture.newRequest()
                        .setBeginTransaction(BeginTransaction.newBuilder().setLeaseMs(leaseMillis)));
    }

    Request.Builder newRestore(long version) {
        return fixture.newRequest().setRestore(Restore.newBuilder().setVersion(version));
    }

    long getVersion() {
        return leader.execute(fixture.newRequest().setGetSnapshot(GetSnapshot.getDefaultInstance()))
                .getSnapshot()
                .getVersion();
    }

    /** Sends one at a time, because a cache miss would reorder concurrent requests. */
    private void sendRequests(int count, IntFunction<Request.Builder> factory) {
        for (int index = 0; index < count; index++) {
            Response response = leader.execute(factory.apply(index));
            assertThat(response.getFailure().getMessage()).isEmpty();
        }
    }
}
