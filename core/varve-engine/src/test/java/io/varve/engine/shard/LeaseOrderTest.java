package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.protobuf.ByteString;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TransactionDescriptor.State;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule R13: renewal, expiry, abort and commit have one order, and the first that closes the transaction decides. */
class LeaseOrderTest {
    private static final Duration LEASE = Duration.ofMillis(TestTransaction.LEASE_MILLIS);

    private enum Event {
        RENEWAL,
        EXPIRY,
        COMMIT,
        ABORT,
        TAKEOVER
    }

    private ShardFixture fixture;
    private ShardFixture.TestNode leader;
    private TestTransaction transaction;

    @Test
    void firstClosingEventDecidesInEveryOrder() {
        for (List<Event> order : Collections2.permutations(List.of(Event.values()))) {
            beginTransaction();
            State expected = State.OPEN;
            for (Event event : order) {
                expected = applyEvent(event, expected);
                assertThat(transaction.readState(fixture.startNode()))
                        .as("after %s of %s", event, order)
                        .isEqualTo(expected);
            }
            assertFinalContent(expected == State.COMMITTED);
        }
    }

    /** The step is shorter than a log write, so some requests arrive while the expiry is decided and not yet durable. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestAroundTheDeadlineEitherWinsOrFindsTheTransactionExpired(boolean isRenewal) {
        Set<Boolean> results = new HashSet<>();
        for (int offsetMillis = -100; offsetMillis < 1400; offsetMillis += 9) {
            beginTransaction();
            leader.shard.executeAsLeader(transaction.newRenewal().build());
            fixture.environment.runFor(LEASE.plusMillis(offsetMillis));
            boolean hasWon = !leader.execute(isRenewal ? transaction.newRenewal() : transaction.newCommit(1, "a"))
                    .hasFailure();
            assertThat(hasWon || offsetMillis >= 0)
                    .as("offset %s ms", offsetMillis)
                    .isTrue();
            fixture.environment.runFor(LEASE.minusMillis(200));
            assertThat(leader.execute(transaction.newCommit(1, "a")).hasReceipt())
                    .isEqualTo(hasWon);
            assertFinalContent(hasWon);
            results.add(hasWon);
        }
        assertThat(results).containsOnly(true, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void renewalsThatFailAtAnIndexReadKeepTheLease(boolean changesLeader) {
        beginTransaction();
        stallRenewals(changesLeader, List.of(transaction));

        fixture.environment.runFor(Duration.ofSeconds(4));
        assertThat(transaction.readState(fixture.startNode())).isEqualTo(State.OPEN);
        fixture.environment.runFor(LEASE);
        assertThat(transaction.readState(fixture.startNode())).isEqualTo(State.EXPIRED);
    }

    @Test
    void undecidedRenewalExtendsNoOtherLeaseAfterTakeover() {
        beginTransaction();
        TestTransaction abandoned = new TestTransaction(fixture, leader);
        stallRenewals(/* changesLeader= */ true, List.of(transaction, abandoned));

        fixture.environment.runFor(Duration.ofSeconds(4));
        assertThat(transaction.readState(fixture.startNode())).isEqualTo(State.OPEN);
        assertThat(abandoned.readState(fixture.startNode())).isEqualTo(State.EXPIRED);
    }

    /** Keeps {@code openTransactions} open, and then blocks index reads for 30 s, in which only {@link #transaction} is renewed. */
    private void stallRenewals(boolean changesLeader, List<TestTransaction> openTransactions) {
        Request.Builder renewal = transaction.newRenewal();
        for (int second = 0; second < 40; second++) {
            openTransactions.forEach(open -> leader.execute(open.newRenewal()));
            fixture.environment.runFor(Duration.ofSeconds(1));
        }
        // Only the index files hold the transaction, and only the log holds the shard clock.
        long position = leader.shard.getStatus().durablePosition();
        while (fixture.readRoot().getCheckpoint() < position) {
            Request.Builder commit = fixture.newCommit();
            commit.getCommitBuilder()
                    .getChangesBuilder(0)
                    .setTable("other")
                    .setTruncate(true)
                    .setMetadata(ByteString.copyFrom(new byte[256 << 10]));
            leader.execute(commit);
        }
        leader.execute(fixture.newCommit());
        leader = fixture.startNode();
        leader.connection.holdRequests("get .*/index/.*");
        fixture.environment.await(leader.startTakeover());
        for (int attempt = 0; attempt < 10; attempt++) {
            leader.shard.executeAsLeader(renewal.setTimeoutMs(1000).build());
            fixture.environment.runFor(Duration.ofSeconds(3));
        }
        if (changesLeader) {
            fixture.environment.await(leader.shard.stepDown());
            fixture.startLeader();
        }
        leader.connection.releaseRequests();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newLeaderOfQuietShardKeepsTheElapsedTimeOfALease(boolean isHandover) {
        beginTransaction();
        Request.Builder begin = fixture.newRequest();
        begin.getBeginTransactionBuilder().setLeaseMs(900_000);
        transaction.handle.setId(leader.execute(begin).getTransaction().getId());
        fixture.environment.runFor(Duration.ofSeconds(880));
        if (isHandover) {
            fixture.environment.await(leader.shard.stepDown());
        }
        leader = fixture.startLeader();

        fixture.environment.runFor(Duration.ofSeconds(15));
        assertThat(transaction.readState(leader)).isEqualTo(State.OPEN);
        fixture.environment.runFor(Duration.ofSeconds(isHandover ? 8 : 18));
        assertThat(transaction.readState(leader)).isEqualTo(State.EXPIRED);
    }

    @Test
    void expiryByADeposedLeaderHasNoEffect() {
        beginTransaction();
        leader = fixture.startLeader();
        for (int renewal = 0; renewal < 30; renewal++) {
            assertThat(leader.execute(transaction.newRenewal()).hasFailure()).isFalse();
            fixture.environment.runFor(LEASE.dividedBy(2));
        }
        leader.execute(transaction.newCommit(1, "a"));
        assertFinalContent(true);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 9})
    void repeatedFailoversDoNotKeepADeadTransactionOrItsBlocks(int epochDurationSeconds) {
        beginTransaction();
        for (int seconds = 0; seconds < 300; seconds += epochDurationSeconds) {
            fixture.environment.await(leader.shard.stepDown());
            leader = fixture.startLeader();
            fixture.environment.runFor(Duration.ofSeconds(epochDurationSeconds));
        }
        assertThat(transaction.readState(leader)).isEqualTo(State.EXPIRED);
        assertThat(fixture.listKeys("data/")).isEmpty();
    }

    private void beginTransaction() {
        fixture = new ShardFixture(4, EngineOptions.DEFAULT);
        leader = fixture.startLeaderWithDatabase();
        transaction = new TestTransaction(fixture, leader);
        transaction.stageBatch(leader, 0, "a");
    }

    private State applyEvent(Event event, State state) {
        State target = switch (event) {
            case RENEWAL, TAKEOVER -> State.OPEN;
            case EXPIRY -> State.EXPIRED;
            case COMMIT -> State.COMMITTED;
            case ABORT -> State.ABORTED;
        };
        State next = state == State.OPEN ? target : state;
        switch (event) {
            case RENEWAL ->
                assertThat(leader.execute(transaction.newRenewal()).hasTransaction())
                        .isEqualTo(next == State.OPEN);
            case EXPIRY -> fixture.environment.runFor(LEASE.plusSeconds(2));
            case COMMIT ->
                assertThat(leader.execute(transaction.newCommit(1, "a")).hasReceipt())
                        .isEqualTo(next == State.COMMITTED);
            case ABORT ->
                assertThat(leader.execute(transaction.newAbort()).hasFailure()).isEqualTo(next == State.COMMITTED);
            case TAKEOVER -> leader = fixture.startLeader();
        }
        return next;
    }

    private void assertFinalContent(boolean isCommitted) {
        fixture.environment.runFor(Duration.ofSeconds(100));
        assertThat(leader.readLatestVersion()).isEqualTo(isCommitted ? 1 : 0);
        assertThat(fixture.listKeys("data/")).hasSize(isCommitted ? 1 : 0);
    }
}
