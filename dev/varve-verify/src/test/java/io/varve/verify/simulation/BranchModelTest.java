package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.varve.client.AlreadyCommittedException;
import io.varve.client.BlockInfo;
import io.varve.client.BranchOptions;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.NotFoundException;
import io.varve.client.OffsetConflictException;
import io.varve.client.OffsetInfo;
import io.varve.client.Snapshot;
import io.varve.client.TableInfo;
import io.varve.client.VarveClient;
import io.varve.client.VersionConflictException;
import io.varve.client.VersionInfo;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.protocol.BlockHeader;
import io.varve.verify.simulation.BranchModel.State;
import io.varve.verify.simulation.BranchModel.Table;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes a database and its branches at random, with failovers, and compares every retained version and the stored blocks with a model.
 * {@code -Dvarve.seedCount} runs more seeds.
 */
final class BranchModelTest extends ScenarioTestBase {
    private static final int STEP_COUNT = 150;
    private static final int ROW_COUNT = 64;
    private static final List<String> TABLES = List.of("t", "tt");
    private static final byte[] METADATA = ByteBuffer.allocate(BlockHeader.BYTES)
            .putInt(BlockHeader.MARKER)
            .putInt(ROW_COUNT)
            .array();

    private final VarveClient client = newClient("operator").build();
    private final BranchModel parent = new BranchModel(database, 0, 0, new State(Map.of(), Map.of(), Set.of()));
    private final Map<String, BranchModel> branches = new TreeMap<>();
    private final Set<String> writtenBlocks = new HashSet<>();
    private SplittableRandom random;
    private int counter;

    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("varve.seedCount", 3));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void keepsExactlyTheBlocksOfRetainedVersions(long seed) {
        random = new SplittableRandom(seed);
        IntStream.range(0, STEP_COUNT).forEach(step -> runStep());
        restartCluster();
        runSeconds(30);
        listModels().forEach(this::verifyVersions);
        verifyStore();

        List.copyOf(branches.keySet()).forEach(this::dropBranch);
        expireVersions(parent, parent.versions.lastKey());
        runSeconds(30);
        verifyVersions(parent);
        verifyStore();
    }

    private void runStep() {
        BranchModel model = drawElement(listModels());
        String name = drawElement(List.of("a", "ab", "b"));
        switch (random.nextInt(24)) {
            case 0, 1, 2, 3 -> {
                if (branches.containsKey(name)) {
                    publishBranch(name);
                } else {
                    createBranch(name);
                }
            }
            case 4 -> dropBranch(name);
            case 5 -> restoreVersion(model);
            case 6, 7 -> expireVersions(model, drawElement(listRetainedVersions(model)));
            case 8 -> sendRefusedRemoval(model);
            case 9 -> verifyVersions(model);
            case 10 -> {
                findLeader().kill();
                cluster.restartNodes();
                runSeconds(3);
            }
            case 11 -> runSeconds(2);
            case 12 -> repeatJob(model);
            case 13 -> restoreTable(model);
            default -> commitChanges(model);
        }
    }

    private void createBranch(String name) {
        long forkVersion = random.nextBoolean() ? parent.versions.lastKey() : drawElement(listRetainedVersions(parent));
        long version = await(database.createBranchAsync(name, BranchOptions.DEFAULT.withForkVersion(forkVersion)))
                .version();
        BranchModel branch =
                new BranchModel(database.getBranch(name), version, forkVersion, parent.versions.get(forkVersion));
        branch.keyVersions.putAll(Maps.filterValues(parent.keyVersions, keyVersion -> keyVersion <= forkVersion));
        branches.put(name, branch);
    }

    private void dropBranch(String name) {
        if (branches.remove(name) != null) {
            await(client.dropDatabaseAsync(database.getBranch(name).getName()));
        }
    }

    private void publishBranch(String name) {
        BranchModel branch = branches.get(name);
        if (branch.isPublished) {
            dropBranch(name);
            return;
        }
        Optional<State> merged = parent.mergeBranch(branch);
        CommitResult result;
        try {
            result = await(database.newPublication(name).commitAsync());
        } catch (VersionConflictException | OffsetConflictException e) {
            assertThat(merged.isEmpty()
                            || Math.max(parent.restoreVersion, parent.tableRestoreVersion) > branch.forkVersion)
                    .as("%s", e)
                    .isTrue();
            verifyVersion(parent, await(database.getSnapshotAsync()));
            return;
        }
        assertThat(merged).isPresent();
        Sets.difference(merged.get().keys(), parent.getLatest().keys())
                .forEach(key -> parent.keyVersions.put(key, result.version()));
        branch.listChangedTables().forEach(table -> parent.changedVersions.put(table, result.version()));
        addVersion(parent, result, merged.get());
        branch.isPublished = true;
        assertThat(await(database.newPublication(name).commitAsync()).version()).isEqualTo(result.version());
        verifyVersion(parent, await(database.getSnapshotAsync()));
    }

    private void commitChanges(BranchModel model) {
        Snapshot snapshot = await(model.database.getSnapshotAsync());
        State state = model.getLatest().copy();
        CommitBuilder commit = model.database.newCommit();
        String table = drawElement(TABLES);
        changeTable(table, model, snapshot, state, commit);
        if (random.nextInt(8) == 0) {
            String offset = drawElement(List.of("o", "oo", "p"));
            commit.advanceOffset(offset, state.offsets().getOrDefault(offset, 0L), ++counter);
            state.offsets().put(offset, (long) counter);
        }
        String key = table + "-" + ++counter;
        state.keys().add(key);
        CommitResult result = await(commit.idempotencyKey(key).commitAsync());
        model.keyVersions.put(key, result.version());
        addVersion(model, result, state);
    }

    private void changeTable(String name, BranchModel model, Snapshot snapshot, State state, CommitBuilder commit) {
        model.changedVersions.put(name, snapshot.getVersion() + 1);
        Table table = state.tables().get(name);
        int choice = random.nextInt(40);
        if (table != null && choice == 0) {
            commit.dropTable(name);
            state.tables().remove(name);
            return;
        } else if (table == null || choice == 1) {
            if (table != null) {
                commit.truncateTable(name);
            }
            table = new Table(++counter, table == null ? "" : table.metadata(), new TreeMap<>());
        } else if (choice < 4) {
            // Larger metadata has an index entry of its own.
            table = new Table(
                    table.generation(), ("schema-" + ++counter).repeat(choice == 2 ? 1 : 600), table.blocks());
            commit.setTableMetadata(name, encodeText(table.metadata()));
        } else {
            for (BlockInfo block : await(snapshot.listBlocks(name).toListAsync())) {
                changeBlock(name, block, readContent(snapshot, name, block), table, commit);
            }
        }
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            String content = "<%016x>".formatted(random.nextLong());
            writtenBlocks.add(content);
            commit.addBlock(name, encodeText(content), METADATA);
            table.blocks().put(content, Set.of());
        }
        state.tables().put(name, table);
    }

    private void changeBlock(String name, BlockInfo block, String content, Table table, CommitBuilder commit) {
        int row = random.nextInt(ROW_COUNT);
        int choice = random.nextInt(12);
        if (choice == 0) {
            commit.removeBlock(name, block);
            table.blocks().remove(content);
        } else if (choice < 4 && !block.getMarkedRows().get(row)) {
            commit.markRows(name, block.getId(), BitSet.valueOf(new long[] {1L << row}));
            table.blocks().put(content, Set.copyOf(Sets.union(table.blocks().get(content), Set.of(row))));
        }
    }

    /** With tiny index files, this leaves steps that the next version must undo. */
    private void sendRefusedRemoval(BranchModel model) {
        String table = drawElement(TABLES);
        if (model.getLatest().tables().containsKey(table)) {
            CommitBuilder commit = model.database.newCommit();
            await(await(model.database.getSnapshotAsync()).listBlocks(table).toListAsync())
                    .forEach(block -> commit.removeBlock(table, block));
            assertThatThrownBy(() ->
                            await(commit.removeBlock(table, Integer.MAX_VALUE).commitAsync()))
                    .isInstanceOf(NotFoundException.class);
        }
    }

    private void repeatJob(BranchModel model) {
        if (!model.keyVersions.isEmpty()) {
            String key = drawElement(List.copyOf(model.keyVersions.keySet()));
            assertThatThrownBy(() -> await(newCommit(model.database, "other")
                            .idempotencyKey(key)
                            .commitAsync()))
                    .isInstanceOfSatisfying(
                            AlreadyCommittedException.class,
                            error -> assertThat(error.getExistingCommit().version())
                                    .isEqualTo(model.keyVersions.get(key)));
        }
    }

    private void restoreVersion(BranchModel model) {
        long version = drawElement(listRetainedVersions(model));
        addVersion(model, await(model.database.newRestore(version).commitAsync()), model.versions.get(version));
        model.restoreVersion = model.versions.lastKey();
    }

    private void restoreTable(BranchModel model) {
        long version = drawElement(listRetainedVersions(model));
        String name = drawElement(TABLES);
        State source = model.versions.get(version);
        State state = model.getLatest().copy();
        if (state.tables().remove(name) == null && !source.tables().containsKey(name)) {
            return;
        }
        state.tables().putAll(Maps.filterKeys(source.tables(), name::equals));
        state.keys().removeIf(key -> key.startsWith(name + "-"));
        source.keys().stream().filter(key -> key.startsWith(name + "-")).forEach(state.keys()::add);
        addVersion(
                model,
                await(model.database
                        .newRestore(version)
                        .onlyTables(List.of(name))
                        .keepOffset("*")
                        .commitAsync()),
                state);
        model.changedVersions.put(name, model.versions.lastKey());
        model.tableRestoreVersion = model.versions.lastKey();
    }

    private void expireVersions(BranchModel model, long beforeVersion) {
        model.horizon = Math.max(model.horizon, beforeVersion);
        assertThat(await(model.database.expireVersionsAsync(beforeVersion))).isEqualTo(model.horizon);
    }

    private void addVersion(BranchModel model, CommitResult result, State state) {
        assertThat(result.version()).isEqualTo(model.versions.lastKey() + 1);
        model.versions.put(result.version(), state);
    }

    private void verifyVersions(BranchModel model) {
        assertThat(await(model.database.listHistory().toListAsync()))
                .extracting(VersionInfo::version)
                .containsExactlyInAnyOrderElementsOf(listRetainedVersions(model));
        listRetainedVersions(model)
                .forEach(version -> verifyVersion(model, await(model.database.getSnapshotAsync(version))));
    }

    private void verifyVersion(BranchModel model, Snapshot snapshot) {
        State expected = model.versions.get(snapshot.getVersion());
        Map<String, Table> tables = new TreeMap<>();
        for (TableInfo table : await(snapshot.listTables().toListAsync())) {
            Map<String, Set<Integer>> blocks = new TreeMap<>();
            for (BlockInfo block : await(snapshot.listBlocks(table.getName()).toListAsync())) {
                assertThat(blocks.put(
                                readContent(snapshot, table.getName(), block),
                                block.getMarkedRows().stream().boxed().collect(Collectors.toSet())))
                        .isNull();
            }
            tables.put(table.getName(), new Table(0, new String(table.getMetadata(), StandardCharsets.UTF_8), blocks));
        }
        assertThat(tables)
                .as("version %s of %s", snapshot.getVersion(), model.database.getName())
                .isEqualTo(Maps.transformValues(
                        expected.tables(), table -> new Table(0, table.metadata(), table.blocks())));
        assertThat(await(snapshot.listOffsets("").toListAsync()).stream()
                        .collect(Collectors.toMap(OffsetInfo::name, OffsetInfo::value)))
                .isEqualTo(expected.offsets());
    }

    private void verifyStore() {
        Set<String> retained = listModels().stream()
                .flatMap(model -> listRetainedVersions(model).stream().map(model.versions::get))
                .flatMap(state -> state.tables().values().stream())
                .flatMap(table -> table.blocks().keySet().stream())
                .collect(Collectors.toSet());
        List<String> keys = Stream.of("pack/", "data/")
                .flatMap(directory -> listKeys(directory).stream())
                .toList();
        assertThat(writtenBlocks.stream().filter(block -> keys.stream().anyMatch(key -> containsText(key, block))))
                .containsExactlyInAnyOrderElementsOf(retained);
        assertThat(await(Fsck.checkStore(cluster.getStoredObjects(), environment))
                        .findings())
                .allMatch(finding -> finding.kind() == FsckReport.Kind.ORPHAN
                        && !finding.detail().contains("registered"));
    }

    private String readContent(Snapshot snapshot, String table, BlockInfo block) {
        return new String(
                await(snapshot.withMarkedBlocks().readBlockAsync(table, block.getId())), StandardCharsets.UTF_8);
    }

    private List<Long> listRetainedVersions(BranchModel model) {
        return model.versions.keySet().stream()
                .filter(version -> version >= model.horizon
                        || (model.equals(parent)
                                && branches.values().stream().anyMatch(branch -> branch.forkVersion == version)))
                .toList();
    }

    private List<BranchModel> listModels() {
        return Stream.concat(Stream.of(parent), branches.values().stream()).toList();
    }

    private <T> T drawElement(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
