package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.varve.client.BlockInfo;
import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.Diff;
import io.varve.client.Snapshot;
import io.varve.client.TableDiff;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiffTest {
    private static final List<String> TABLES = List.of("events", "users");
    private static final int VERSION_COUNT = 60;

    private final Map<List<?>, Set<Long>> idsByVersionAndTable = new HashMap<>();

    @Test
    void equalsTheDifferenceOfTheBlockLists(@TempDir Path directory) {
        RandomGenerator random = new SplittableRandom(1);
        try (EmbeddedVarve varve = EmbeddedVarve.open(
                directory, NodeOptions.builder().shardCount(1).build())) {
            varve.getClient().createDatabase("acme");
            Database database = varve.getClient().getDatabase("acme");
            for (int version = 0; version < VERSION_COUNT; version++) {
                commitRandomChange(database, version, random);
            }
            for (int count = 0; count < 300; count++) {
                int from = random.nextInt(VERSION_COUNT + 1);
                int to = Math.floorMod(from + random.nextInt(-8, 9), VERSION_COUNT + 1);
                verifyDiff(database, from, to);
            }
        }
    }

    private void commitRandomChange(Database database, int headVersion, RandomGenerator random) {
        if (headVersion % 20 == 15) {
            database.newRestore(random.nextInt(headVersion)).commit();
            return;
        }
        String table = TABLES.get(random.nextInt(TABLES.size()));
        Set<Long> ids = listIds(database.getSnapshot(), table);
        CommitBuilder commit = database.newCommit();
        if (headVersion % 17 == 9 && !ids.isEmpty()) {
            (headVersion % 2 == 0 ? commit.dropTable(table) : commit.truncateTable(table)).commit();
            return;
        }
        ids.stream().filter(id -> random.nextInt(ids.size()) < 3).forEach(id -> commit.removeBlock(table, id));
        // Some tables span several pages.
        int addedCount = random.nextInt(4) == 0 ? 1200 : random.nextInt(3);
        IntStream.range(0, addedCount).forEach(index -> commit.addBlock(table, new byte[1]));
        commit.createTableIfAbsent(table).commit();
    }

    private void verifyDiff(Database database, int from, int to) {
        Diff diff = database.diff(from, to);
        List<String> changedTables =
                diff.listTables().stream().map(TableDiff::table).toList();
        for (String table : TABLES) {
            Set<Long> before = listIds(database.getSnapshot(from), table);
            Set<Long> after = listIds(database.getSnapshot(to), table);
            List<Long> expected = Sets.symmetricDifference(before, after).stream()
                    .sorted()
                    .map(id -> after.contains(id) ? id : -id)
                    .toList();
            List<Long> actual = new ArrayList<>();
            if (changedTables.contains(table)) {
                diff.listBlocks(table)
                        .forEach(change -> actual.add(
                                (change.added() ? 1 : -1) * change.block().getId()));
            }
            assertThat(actual)
                    .as("table %s from version %s to %s", table, from, to)
                    .isEqualTo(expected);
        }
    }

    private Set<Long> listIds(Snapshot snapshot, String table) {
        return idsByVersionAndTable.computeIfAbsent(
                List.of(snapshot.getVersion(), table),
                key -> snapshot.listTables().stream()
                        .filter(info -> info.getName().equals(table))
                        .flatMap(info -> snapshot.listBlocks(table).stream())
                        .map(BlockInfo::getId)
                        .collect(Collectors.toSet()));
    }
}
