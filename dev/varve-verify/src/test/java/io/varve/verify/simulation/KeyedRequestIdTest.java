package io.varve.verify.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.varve.client.AlreadyCommittedException;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.RequestIdReusedException;
import io.varve.client.RequestIdentity;
import io.varve.client.UncertainOutcomeException;
import io.varve.protocol.RequestId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The id of a keyed call never denies or repeats a job that another run has committed, even without its key (R8, R9). */
final class KeyedRequestIdTest extends ScenarioTestBase {
    private final Database operator = connectWorker("operator");

    @Test
    void idOfRepeatedRunResolvesToTheCommitOfItsJob() {
        long version = await(newCommit(operator, "row").idempotencyKey("job").commitAsync())
                .version();
        RequestId replayedId = generateId();
        await(newCommit(database, "row")
                .idempotencyKey("job")
                .requestId(replayedId)
                .commitAsync());
        RequestId differentId = generateId();
        assertThatThrownBy(() -> await(newCommit(database, "other row")
                        .idempotencyKey("job")
                        .requestId(differentId)
                        .commitAsync()))
                .isInstanceOf(AlreadyCommittedException.class);
        restartCluster();

        for (RequestId id : List.of(replayedId, differentId)) {
            assertThat(await(operator.resolveAsync(RequestIdentity.ofRequestId(id)))
                            .commit()
                            .map(CommitResult::version))
                    .contains(version);
        }
        assertThatThrownBy(() ->
                        await(newCommit(database, "row").requestId(replayedId).commitAsync()))
                .isInstanceOf(RequestIdReusedException.class);
        assertThat(readTable()).containsExactly("row");
    }

    @Test
    void idOfLostKeyedCallIsUncertainWithoutItsKey() {
        await(newCommit(operator, "row").idempotencyKey("job").commitAsync());
        dropMessages(this::isCommitFromWorker);
        RequestIdentity identity = catchThrowableOfType(
                        UncertainOutcomeException.class,
                        () -> await(
                                newCommit(database, "row").idempotencyKey("job").commitAsync()))
                .request();
        RequestId id = requireNonNull(identity.requestId());

        assertThatThrownBy(() -> await(operator.resolveAsync(RequestIdentity.ofRequestId(id))))
                .isInstanceOf(UncertainOutcomeException.class);
        assertThatThrownBy(() -> await(newCommit(operator, "row").requestId(id).commitAsync()))
                .isInstanceOf(UncertainOutcomeException.class);
        assertThat(await(operator.resolveAsync(identity)).commit()).isPresent();
        assertThat(readTable()).containsExactly("row");
    }
}
