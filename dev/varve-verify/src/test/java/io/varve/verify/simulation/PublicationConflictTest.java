package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.varve.client.BranchOptions;
import io.varve.client.Database;
import io.varve.client.ExpiryRule;
import io.varve.client.OffsetConflictException;
import io.varve.client.VersionConflictException;
import io.varve.protocol.v1.ColumnBounds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A publication conflicts exactly where docs/branches.md says so. */
final class PublicationConflictTest extends ScenarioTestBase {
    private static final String BRANCH = "staging";
    private static final String OFFSET = "topic";

    private final Database parent = newClient("operator").build().getDatabase(DATABASE);
    private final Database branch = parent.getBranch(BRANCH);

    @BeforeEach
    void createBranch() {
        await(newCommit(parent, "inherited").commitAsync());
        await(parent.createBranchAsync(BRANCH, BranchOptions.DEFAULT));
    }

    @Test
    void offsetAdvancesWithEachPublication() {
        for (int index = 0; index < 3; index++) {
            consumeRecord("table" + index, index);
            publishBranch();
            await(newCommit(parent, "concurrent").commitAsync());
            await(parent.expireVersionsAsync(ExpiryRule.keepVersions(1)));
            await(branch.expireVersionsAsync(ExpiryRule.keepVersions(1)));
            runSeconds(20);

            assertThat(readOffset()).isEqualTo(index + 1);
        }
    }

    @Test
    void secondPublicationConflictsWithOffsetChangeOfTheParent() {
        consumeRecord(TABLE, 0);
        publishBranch();
        await(parent.newCommit().advanceOffset(OFFSET, 1, 5).commitAsync());
        consumeRecord("refunds", 1);

        assertThatThrownBy(this::publishBranch).isInstanceOf(OffsetConflictException.class);
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false", "true, false"})
    void offsetNeverPassesRecordsThatARestoreRemoved(boolean isTableRestore, boolean isOffsetPublished) {
        if (isOffsetPublished) {
            consumeRecord(TABLE, 0);
        } else {
            await(newCommit(branch, "record").commitAsync());
        }
        long version = publishBranch();
        await((isTableRestore
                        ? parent.newRestore(version - 1)
                                .onlyTables(List.of(TABLE))
                                .keepOffset("*")
                        : parent.newRestore(version - 1))
                .commitAsync());
        consumeRecord("refunds", isOffsetPublished ? 1 : 0);

        assertThatThrownBy(this::publishBranch)
                .isInstanceOf(VersionConflictException.class)
                .hasMessageContaining("a restore has undone its publication");

        await(parent.newRestore(version).commitAsync());
        publishBranch();
        assertThat(readOffset()).isEqualTo(isOffsetPublished ? 2 : 1);
    }

    /** Both sides replace random ranges, with hashes that collide across ranges. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void replacementsConflictOnlyIfTheyShareARange(int seed) {
        Random random = new Random(seed);
        List<Integer> days = new ArrayList<>(IntStream.range(0, 40).boxed().toList());
        Collections.shuffle(days, random);
        for (int index = 0; index < days.size(); index++) {
            replaceDay(index % 2 == 0 ? branch : parent, days.get(index), random.nextBoolean());
        }

        if (seed % 2 == 0) {
            publishBranch();
            assertThat(readTable()).hasSize(days.size() + 1);
        } else {
            replaceDay(parent, days.get(2 * random.nextInt(days.size() / 2)), random.nextBoolean());
            assertThatThrownBy(this::publishBranch).isInstanceOf(VersionConflictException.class);
        }
    }

    private void replaceDay(Database target, int day, boolean hasHashes) {
        List<ColumnBounds> bounds = List.of(ColumnBounds.newBuilder()
                .setColumn("hour")
                .setLower(ByteString.copyFrom(Ints.toByteArray(24 * day)))
                .setUpper(ByteString.copyFrom(Ints.toByteArray(24 * day + 23)))
                .addAllHashes(IntStream.range(0, hasHashes ? 2000 : 0).boxed().toList())
                .build());
        await(newCommit(target, "day " + day)
                .declareInsertion(TABLE, 1, bounds)
                .expectNoInsertion(TABLE, await(target.getSnapshotAsync()).getVersion(), bounds)
                .commitAsync());
    }

    private void consumeRecord(String table, long offset) {
        await(branch.newCommit()
                .addBlock(table, encodeText("record " + offset))
                .advanceOffset(OFFSET, offset, offset + 1)
                .commitAsync());
    }

    private long readOffset() {
        return await(await(parent.getSnapshotAsync()).getOffsetAsync(OFFSET));
    }

    private long publishBranch() {
        return await(parent.newPublication(BRANCH).commitAsync()).version();
    }
}
