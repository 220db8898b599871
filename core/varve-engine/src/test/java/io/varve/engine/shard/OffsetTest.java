package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.CreateTag;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.ListOffsets;
import io.varve.protocol.v1.OffsetPage;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.Restore;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetTest {
    private static final List<String> NAMES = List.of("a", "a/1", "a/10", "a/é", "b");

    private ShardFixture fixture;
    private ShardFixture.TestNode leader;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void retainedVersionsKeepTheirOffsets(long seed) {
        startShard(seed);
        SplittableRandom random = new SplittableRandom(seed);
        NavigableMap<Long, Map<String, Long>> model = new TreeMap<>(Map.of(0L, Map.of()));
        Set<Long> taggedVersions = new HashSet<>();
        for (int step = 0; step < 150; step++) {
            long version = Iterables.get(model.keySet(), random.nextInt(model.size()));
            Request.Builder request = fixture.newRequest();
            switch (step % 50 == 49 ? 0 : random.nextInt(1, 17)) {
                case 0 -> {
                    commitRequest(
                            request.setDropDatabase(DropDatabase.newBuilder().setForce(true)));
                    model.clear();
                    model.put(
                            commitRequest(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance())),
                            Map.of());
                }
                case 1, 2 ->
                    model.put(
                            commitRequest(
                                    request.setRestore(Restore.newBuilder().setVersion(version))),
                            model.get(version));
                case 3 ->
                    taggedVersions.add(commitRequest(request.setCreateTag(
                            CreateTag.newBuilder().setName("tag" + step).setVersion(version))));
                case 4, 5 -> {
                    commitRequest(request.setExpireVersions(
                            ExpireVersions.newBuilder().setBeforeVersion(version)));
                    model.headMap(version).keySet().retainAll(taggedVersions);
                    fixture.environment.runFor(Duration.ofMinutes(2));
                }
                case 6 -> leader = fixture.startLeader();
                default -> {
                    Map<String, Long> values = new TreeMap<>(model.lastEntry().getValue());
                    String name = NAMES.get(random.nextInt(NAMES.size()));
                    long expectedValue = values.getOrDefault(name, 0L);
                    assertThat(leader.execute(newChange(name, expectedValue + 1, 1))
                                    .getFailure()
                                    .getCode())
                            .isEqualTo(FailureCode.OFFSET_CONFLICT);
                    values.put(name, random.nextInt(8) == 0 ? 0L : step);
                    model.put(commitRequest(newChange(name, expectedValue, values.get(name))), values);
                }
            }
            String prefix = random.nextBoolean() ? "" : NAMES.get(random.nextInt(NAMES.size()));
            model.forEach((retained, values) -> assertThat(listOffsets(retained, prefix))
                    .isEqualTo(Maps.filterEntries(
                            values, entry -> entry.getKey().startsWith(prefix) && entry.getValue() != 0)));
        }
    }

    @Test
    void identityCoversOffsets() {
        startShard(1);
        Request.Builder first = newChange("a", 0, 5);
        commitRequest(first);
        commitRequest(newChange("a", 5, 6).setIdempotencyKey("job"));

        assertThat(commitRequest(first)).isOne();
        assertThat(leader.execute(newChange("a", 6, 7).setRequestId(first.getRequestId()))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.REQUEST_ID_REUSED);
        assertThat(leader.execute(newChange("a", 6, 7).setIdempotencyKey("job"))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.ALREADY_COMMITTED);
    }

    private void startShard(long seed) {
        fixture = new ShardFixture(seed, EngineOptions.DEFAULT);
        leader = fixture.startLeaderWithDatabase();
    }

    private Request.Builder newChange(String name, long expectedValue, long value) {
        Request.Builder request = fixture.newCommit("block");
        request.getCommitBuilder()
                .addOffsetsBuilder()
                .setName(name)
                .setExpectedValue(expectedValue)
                .setValue(value)
                .setReset(true);
        return request;
    }

    private long commitRequest(Request.Builder request) {
        Response response = leader.execute(request);
        assertThat(response.hasReceipt()).as("%s", response).isTrue();
        return response.getReceipt().getVersion();
    }

    private Map<String, Long> listOffsets(long version, String prefix) {
        Map<String, Long> values = new TreeMap<>();
        ListOffsets.Builder query =
                ListOffsets.newBuilder().setVersion(version).setPrefix(prefix).setLimit(2);
        OffsetPage page;
        do {
            page = leader.execute(fixture.newRequest().setListOffsets(query)).getOffsetPage();
            page.getOffsetsList().forEach(offset -> {
                assertThat(values.put(offset.getName(), offset.getValue())).isNull();
                query.setAfterName(offset.getName());
            });
        } while (page.getHasMore());
        return values;
    }
}
