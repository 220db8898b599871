package io.varve.tools.model;

import com.google.common.collect.Iterables;
import io.varve.client.BlockInfo;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.RestoreBuilder;
import io.varve.client.Snapshot;
import io.varve.client.Transaction;
import io.varve.table.WriteOptions;
import io.varve.tools.model.DatabaseState.TableState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Changes a table of raw blocks, and restores versions. */
record RawActions(ModelClient client) {
    private enum OffsetChoice {
        RESTORE,
        KEEP,
        UNNAMED
    }

    static final String TABLE = "raw";

    /** Starts a block. The next eight bytes are its marker. All others are random too, so the store holds it uncompressed. */
    private static final long MARKER_PREFIX = 0x9e3779b97f4a7c15L;

    private static final int MAX_BLOCK_BYTES = 4 << 20;

    /** Returns the markers of the raw blocks that occur in {@code bytes}. */
    static Set<Long> findMarkers(ByteBuffer bytes) {
        Set<Long> markers = new HashSet<>();
        for (int offset = bytes.position(); offset <= bytes.limit() - 2 * Long.BYTES; offset++) {
            if (bytes.getLong(offset) == MARKER_PREFIX) {
                markers.add(bytes.getLong(offset + Long.BYTES));
            }
        }
        return markers;
    }

    /** Adds up to three blocks, directly or through a transaction. Some commits also truncate the table. */
    void addBlocks() {
        List<byte[]> blocks =
                Stream.generate(this::drawBlock).limit(client.drawLogUniform(3)).toList();
        List<Row> added = blocks.stream().map(Row::ofRawBlock).toList();
        boolean isStaged = client.random().nextInt(4) == 0;
        boolean truncates = client.random().nextInt(12) == 0;
        UnaryOperator<CommitBuilder> truncation = commit -> truncates ? commit.truncateTable(TABLE) : commit;
        boolean isCommitted = commitJob(
                isStaged ? "staged_blocks" : "blocks",
                database -> {
                    if (!isStaged) {
                        CommitBuilder commit = truncation.apply(database.newCommit());
                        blocks.forEach(block -> commit.addBlock(TABLE, block));
                        return commit.commit();
                    }
                    try (Transaction transaction = database.beginTransaction()) {
                        blocks.forEach(block -> transaction.stageBlock(TABLE, block));
                        return truncation.apply(transaction.newCommit()).commit();
                    }
                },
                earlier -> {
                    DatabaseState state = DatabaseState.getLatest(earlier);
                    List<Row> rows = new ArrayList<>(truncates ? List.of() : state.getRows(TABLE));
                    rows.addAll(added);
                    return state.withTable(TABLE, new TableState(List.of(), rows));
                });
        if (isCommitted) {
            blocks.forEach(block -> client.tenant().committedMarkers.addAll(findMarkers(ByteBuffer.wrap(block))));
        }
    }

    void removeBlock() {
        Snapshot snapshot = client.getLatestSnapshot();
        List<BlockInfo> blocks = snapshot.listBlocks(TABLE).toList();
        if (blocks.isEmpty()) {
            return;
        }
        long blockId = client.drawElement(blocks).getId();
        long hash = Row.ofRawBlock(snapshot.readBlock(TABLE, blockId)).getHash();
        commitJob(
                "removal",
                database -> database.newCommit().removeBlock(TABLE, blockId).commit(),
                earlier -> DatabaseState.getLatest(earlier).changeTable(TABLE, table -> {
                    List<Row> rows = new ArrayList<>(table.rows());
                    int index = Iterables.indexOf(rows, row -> row.getHash() == hash);
                    if (index < 0) {
                        throw new ModelViolation("it removed block %s, which is absent", blockId);
                    }
                    rows.remove(index);
                    return new TableState(List.of(), rows);
                }));
    }

    void restoreVersion() {
        long version = Math.max(
                client.tenant().firstVersion, client.getLatestSnapshot().getVersion() - client.drawLogUniform(40));
        commitJob("restore", database -> database.newRestore(version).commit(), earlier -> earlier.get((int) version));
    }

    void restoreTable() {
        long version = Math.max(
                client.tenant().firstVersion, client.getLatestSnapshot().getVersion() - client.drawLogUniform(40));
        String table = client.random().nextInt(3) == 0 ? TABLE : client.drawElement(TableActions.TABLES);
        OffsetChoice choice = client.drawElement(List.of(OffsetChoice.values()));
        commitJob(
                "restore_table",
                database -> {
                    RestoreBuilder restore = database.newRestore(version).onlyTables(List.of(table));
                    return (switch (choice) {
                                case RESTORE -> restore.restoreOffset(DatabaseState.OFFSET_NAME);
                                case KEEP -> restore.keepOffset(DatabaseState.OFFSET_NAME);
                                case UNNAMED -> restore;
                            })
                            .commit();
                },
                earlier -> {
                    DatabaseState source = earlier.get((int) version);
                    DatabaseState latest = DatabaseState.getLatest(earlier);
                    if (choice == OffsetChoice.UNNAMED && source.offset() != latest.offset()) {
                        throw new ModelViolation(
                                "it did not name the offset, which went from %s to %s",
                                source.offset(), latest.offset());
                    }
                    return new DatabaseState(
                            latest.withTable(table, source.tables().get(table)).tables(),
                            (choice == OffsetChoice.RESTORE ? source : latest).offset());
                });
    }

    private boolean commitJob(
            String event, Function<Database, CommitResult> call, DatabaseHistory.Transition transition) {
        WriteOptions options = client.drawOptions();
        return client.runJob(
                        options,
                        () -> ModelClient.toResult(call.apply(client.getDatabase()
                                .newJob(options.idempotencyKey(), options.requestId())
                                .getDatabase())))
                .map(result -> {
                    client.tenant().history.recordCommit(event, result.version(), transition);
                    client.report().countEvent("commit." + event);
                    return result;
                })
                .isPresent();
    }

    private byte[] drawBlock() {
        byte[] content = new byte[Math.min(MAX_BLOCK_BYTES, client.drawByteCount())];
        client.random().nextBytes(content);
        if (content.length >= 2 * Long.BYTES) {
            ByteBuffer.wrap(content).putLong(MARKER_PREFIX);
        }
        return content;
    }
}
