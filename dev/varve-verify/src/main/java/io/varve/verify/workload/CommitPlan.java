package io.varve.verify.workload;

import io.varve.client.CommitBuilder;
import io.varve.client.RequestIdentity;
import io.varve.protocol.RequestId;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.ClientCall.OffsetEdit;
import io.varve.verify.history.ClientCall.Precondition;
import io.varve.verify.history.ClientCall.TableEdit;
import io.varve.verify.history.ContentDigest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The arguments of a commit, which can be sent any number of times. */
final class CommitPlan {
    static final List<String> TABLES = List.of("a", "b", "c");

    private final String label;
    private final List<TableEdit> edits = new ArrayList<>();
    private final List<OffsetEdit> offsets = new ArrayList<>();
    private final List<byte[]> contents = new ArrayList<>();
    private @Nullable Precondition precondition;
    private @Nullable RequestId requestId;
    private @Nullable String key;

    CommitPlan(String label) {
        this.label = label;
    }

    /** One block in ten has bytes that other commits, transactions and databases also use. */
    static byte[] generateContent(RandomGenerator random) {
        return random.nextInt(10) == 0
                ? new byte[1 + random.nextInt(4)]
                : generateContent(random, random.nextInt(16, 256));
    }

    static byte[] generateContent(RandomGenerator random, int size) {
        byte[] content = new byte[size];
        random.nextBytes(content);
        return content;
    }

    /** Appends small blocks, usually to one table. */
    CommitPlan addRandomBlocks(RandomGenerator random) {
        int firstTable = random.nextInt(TABLES.size());
        int tableCount = random.nextInt(5) == 0 ? random.nextInt(2, TABLES.size() + 1) : 1;
        for (int index = 0; index < tableCount; index++) {
            List<byte[]> blocks = Stream.generate(() -> generateContent(random))
                    .limit(random.nextInt(8) == 0 ? 3 : 1)
                    .toList();
            editTable(TABLES.get((firstTable + index) % TABLES.size()), blocks, List.of(), false);
        }
        return this;
    }

    CommitPlan editTable(String table, List<byte[]> added, List<Long> removedBlockIds, boolean truncate) {
        edits.add(new TableEdit(
                table, added.stream().map(ContentDigest::hashContent).toList(), removedBlockIds, truncate, false));
        contents.addAll(added);
        return this;
    }

    /** Makes the last edit require {@code expectedMetadata} and, unless {@code metadata} is null, replace it. */
    CommitPlan expectMetadata(String expectedMetadata, @Nullable String metadata) {
        TableEdit edit = edits.remove(edits.size() - 1);
        edits.add(new TableEdit(
                edit.table(),
                edit.addedHashes(),
                edit.removedBlockIds(),
                edit.truncate(),
                edit.drop(),
                expectedMetadata,
                metadata));
        return this;
    }

    /** Copies the removed blocks and the metadata arguments of {@code edit}. */
    static void copyRewrite(TableEdit edit, CommitBuilder builder) {
        edit.removedBlockIds().forEach(blockId -> builder.removeBlock(edit.table(), blockId));
        if (edit.expectedMetadata() != null) {
            builder.expectTableMetadata(edit.table(), edit.expectedMetadata().getBytes(StandardCharsets.UTF_8));
        }
        if (edit.metadata() != null) {
            builder.setTableMetadata(edit.table(), edit.metadata().getBytes(StandardCharsets.UTF_8));
        }
    }

    CommitPlan editOffset(OffsetEdit edit) {
        offsets.add(edit);
        return this;
    }

    static void copyOffsets(List<OffsetEdit> offsets, CommitBuilder builder) {
        for (OffsetEdit edit : offsets) {
            if (edit.value() > edit.expectedValue()) {
                builder.advanceOffset(edit.name(), edit.expectedValue(), edit.value());
            } else {
                builder.resetOffset(edit.name(), edit.expectedValue(), edit.value());
            }
        }
    }

    CommitPlan dropTable(String table) {
        edits.add(new TableEdit(table, List.of(), List.of(), false, true));
        return this;
    }

    /** Expects that {@code tables} are unchanged since {@code version} or, without tables, exactly that version. */
    CommitPlan expectVersion(long version, String... tables) {
        precondition = new Precondition(version, List.of(tables));
        return this;
    }

    CommitPlan setRequestId(RequestId value) {
        requestId = value;
        return this;
    }

    CommitPlan setKey(String value) {
        key = value;
        return this;
    }

    RequestIdentity getIdentity() {
        return new RequestIdentity(requestId, key);
    }

    ClientCall.CommitEdits toCall() {
        return new ClientCall.CommitEdits(
                label,
                Objects.toString(requestId, ""),
                Objects.toString(key, ""),
                List.copyOf(edits),
                precondition,
                "",
                "",
                "",
                List.copyOf(offsets),
                /* isCancelled= */ false);
    }

    CommitBuilder copyTo(CommitBuilder builder) {
        Iterator<byte[]> content = contents.iterator();
        for (TableEdit edit : edits) {
            if (edit.drop()) {
                builder.dropTable(edit.table());
            } else if (edit.truncate()) {
                builder.truncateTable(edit.table());
            }
            edit.addedHashes().forEach(hash -> builder.addBlock(edit.table(), content.next()));
            copyRewrite(edit, builder);
        }
        if (precondition != null && precondition.tables().isEmpty()) {
            builder.expectVersion(precondition.version());
        } else if (precondition != null) {
            builder.expectTablesUnchanged(
                    precondition.version(), precondition.tables().toArray(String[]::new));
        }
        copyOffsets(offsets, builder);
        Optional.ofNullable(requestId).ifPresent(builder::requestId);
        Optional.ofNullable(key).ifPresent(builder::idempotencyKey);
        return builder.message(label);
    }
}
