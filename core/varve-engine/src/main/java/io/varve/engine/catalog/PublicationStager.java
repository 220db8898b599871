package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.varve.engine.format.KeyEntry;
import io.varve.engine.format.PreparedCommit;
import io.varve.engine.format.PreparedPublication;
import io.varve.engine.format.PreparedTable;
import io.varve.engine.format.ReceiptRecord;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.state.ResultRecords;
import io.varve.protocol.BranchNames;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.Request;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Writes one step of a publication: first the branch's idempotency keys, and then the entries of its blocks, under the parent's name. None of
 * them has an effect before the last step, and any other commit of the parent makes the steps start again (R97).
 */
final class PublicationStager {
    private static final int KEYS_PER_STEP = 1024;
    private static final int KEY_BYTES_PER_STEP = 1 << 20;
    private static final int BLOCKS_PER_PREFETCH = 256;

    private final Decision decision;
    private final IndexView view;
    private final PublicationPlan plan;
    private final String parentName;
    private final Function<String, FailureException> conflict;
    private long importId;

    PublicationStager(Decision decision, PublicationPlan plan, Function<String, FailureException> conflict) {
        this.decision = decision;
        this.view = decision.getView();
        this.plan = plan;
        this.parentName = BranchNames.getDatabase(plan.branchName);
        this.conflict = conflict;
    }

    /** Returns whether the commit can continue in this decision. */
    boolean runStep(PreparedCommit.Builder prepared) {
        PreparedPublication.Builder publication = prepared.getPublicationBuilder();
        if (publication.getImportId() == 0) {
            publication.setImportId(decision.getLogPosition());
        }
        importId = publication.getImportId();
        if (prepared.getIsJournalVerified()) {
            return true;
        }
        if (!(publication.getHasAllKeys() || writeKeys(publication)) || !writeBlocks(prepared)) {
            return false;
        }
        prepared.setIsJournalVerified(true);
        plan.tables.stream()
                .filter(TablePublication::removesAllInheritedBlocks)
                .forEach(table -> publication.putClearedVersions(
                        table.table, plan.branch.getFork().getVersion()));
        // The last step reads the row counts of marked blocks, and a decision does not see its own records.
        return plan.tables.stream().allMatch(table -> table.countMarkedBlocks() == 0);
    }

    /** Makes the keys of all steps committed, in the decision that publishes the version of {@code receipt}. */
    void commitKeys(ReceiptRecord receipt) {
        KeyEntries.completePublication(decision, parentName, importId, receipt);
    }

    private boolean writeKeys(PreparedPublication.Builder publication) {
        byte[] branchKey = Keys.encode(plan.branchName);
        Cursor cursor = view.scan(
                Family.IDEMPOTENCY_KEYS,
                Bytes.concat(branchKey, publication.getNextKey().toByteArray()),
                Keys.getPrefixEnd(branchKey));
        Lineage lineage = Lineage.load(view, plan.branchName, plan.branch.getVersion());
        Map<String, KeyEntry> entries = new LinkedHashMap<>();
        publication.setHasAllKeys(true);
        for (int count = 0, byteCount = 0; cursor.next(); count++) {
            String key = Keys.decodeName(cursor.getKey(), branchKey.length);
            if (count == KEYS_PER_STEP || byteCount >= KEY_BYTES_PER_STEP) {
                publication.setHasAllKeys(false).setNextKey(ByteString.copyFromUtf8(key));
                break;
            }
            KeyEntry entry = KeyEntries.resolveValue(view, plan.branchName, cursor.getValue());
            byteCount += entry.getSerializedSize();
            // A job that a restore has undone, or that a dropped predecessor ran, never reaches the parent.
            if (entry.hasReceipt() && hasEffect(entry, lineage) && isCarried(key, entry)) {
                entries.put(key, entry);
            }
        }
        view.prefetch(entries.keySet().stream()
                .<Runnable>map(key -> () -> KeyEntries.getEntry(view, parentName, key))
                .toList());
        entries.forEach(this::writeKey);
        return publication.getHasAllKeys();
    }

    private boolean hasEffect(KeyEntry entry, Lineage lineage) {
        long version = entry.getReceipt().getVersion();
        List<String> tables = listTables(entry);
        return tables.isEmpty()
                ? lineage.containsVersion(version)
                : tables.stream()
                        .anyMatch(table -> lineage.forTable(Tables.encodeTableKey(plan.branchName, table))
                                .containsVersion(version));
    }

    private static List<String> listTables(KeyEntry entry) {
        return Stream.concat(
                        entry.getChangedTables().getNamesList().stream(),
                        entry.getChangedTables().getReplacedNamesList().stream())
                .toList();
    }

    private boolean isCarried(String key, KeyEntry entry) {
        List<String> tables = listTables(entry);
        if (Collections.disjoint(tables, plan.omittedTables)) {
            return plan.omittedTables.isEmpty() || !Collections.disjoint(tables, plan.tableNames);
        }
        if (!Collections.disjoint(tables, plan.tableNames)) {
            throw plan.newRefusal("the job with idempotency key '" + key + "' has changed the tables " + tables
                    + ", which must be published together");
        }
        return false;
    }

    private void writeKey(String key, KeyEntry entry) {
        KeyEntry parent = KeyEntries.getEntry(view, parentName, key);
        long version = parent.getReceipt().getVersion();
        // Only a job without a version can share the number of a publication that did not carry it.
        boolean isOtherEmptyJob = !parent.hasChangedTables() && entry.hasChangedTables();
        if (!parent.hasReceipt()) {
            KeyEntries.importEntry(
                    decision,
                    parentName,
                    importId,
                    Keys.append(Keys.encode(parentName), key),
                    markIfUndone(entry).toByteString());
        } else if (plan.record.getPublicationsList().stream()
                .noneMatch(earlier -> earlier.getReceipt().getVersion() == version && !isOtherEmptyJob)) {
            throw conflict.apply("idempotency key '" + key + "' was committed as version " + version
                    + ", so the job would apply twice");
        }
    }

    private KeyEntry markIfUndone(KeyEntry entry) {
        Request lookup = Request.newBuilder().setDatabase(plan.branchName).build();
        return entry.hasChangedTables()
                        && UndoneCommits.isUndone(
                                view,
                                lookup,
                                ResultRecords.toMessage(entry.getReceipt()),
                                entry.getChangedTables(),
                                /* isInherited= */ false)
                ? entry.toBuilder()
                        .setChangedTables(entry.getChangedTables().toBuilder().setWasUndoneOnBranch(true))
                        .build()
                : entry;
    }

    private boolean writeBlocks(PreparedCommit.Builder prepared) {
        long version = Databases.getDatabase(view, parentName).getVersion() + 1;
        for (int index = 0; index < plan.tables.size(); index++) {
            TablePublication source = plan.tables.get(index);
            PreparedTable.Builder table = prepared.getTablesBuilder(index);
            byte[] tableKey = Tables.encodeTableKey(parentName, source.table);
            List<byte[]> keys = Lists.transform(source.addedIds, id -> Keys.append(source.branchKey, id));
            for (int count = 0; table.getBlockCount() < keys.size(); count++) {
                int next = table.getBlockCount();
                if (decision.isStepFull()) {
                    return false;
                }
                if (count % BLOCKS_PER_PREFETCH == 0) {
                    view.prefetchKeys(
                            Family.BLOCKS, keys.subList(next, Math.min(keys.size(), next + BLOCKS_PER_PREFETCH)));
                }
                LocatedBlock.Builder block = requireNonNull(Blocks.findBlock(view, keys.get(next))).toBuilder()
                        .clearRemovedVersions();
                block.getBlockBuilder().setId(table.getFirstBlockId() + next).setAddedVersion(version);
                byte[] key = Keys.append(tableKey, block.getBlock().getId());
                Blocks.LIVE_BLOCKS.put(decision.getBatch(), key, block.build());
                SharedBlocks.putLink(decision.getBatch(), block.getLocation(), keys.get(next), key);
                prepared.setAddedBytes(
                        prepared.getAddedBytes() + block.getLocation().getSize());
                table.setBlockCount(next + 1);
            }
        }
        return true;
    }
}
