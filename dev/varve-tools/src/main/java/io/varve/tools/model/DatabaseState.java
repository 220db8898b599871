package io.varve.tools.model;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.varve.table.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The model of one version: lists of rows, and one consumer offset. */
record DatabaseState(Map<String, TableState> tables, long offset) {
    static final DatabaseState EMPTY = new DatabaseState(Map.of(), 0);
    static final String OFFSET_NAME = "source";

    /** A raw table has no columns. */
    record TableState(List<Column> columns, List<Row> rows) {}

    /** What is compared of a table. It does not depend on the order of the rows. */
    record TableDigest(List<Column> columns, long rowCount, long hashSum) {
        static TableDigest ofRows(List<Column> columns, List<Row> rows) {
            return new TableDigest(
                    columns, rows.size(), rows.stream().mapToLong(Row::getHash).sum());
        }

        TableDigest plus(TableDigest other) {
            return new TableDigest(columns, rowCount + other.rowCount, hashSum + other.hashSum);
        }
    }

    record Digest(Map<String, TableDigest> tables, long offset) {}

    static DatabaseState getLatest(List<DatabaseState> versions) {
        return versions.get(versions.size() - 1);
    }

    /** Returns whether one of {@code versions} added {@code table} with {@code column} after an earlier table had that column. */
    static boolean wasRecreatedWith(List<DatabaseState> versions, String table, String column) {
        boolean hadColumn = false;
        for (int index = 1; index < versions.size(); index++) {
            TableState state = versions.get(index).tables.get(table);
            if (state != null && state.columns.stream().map(Column::name).anyMatch(column::equals)) {
                if (hadColumn && !versions.get(index - 1).tables.containsKey(table)) {
                    return true;
                }
                hadColumn = true;
            }
        }
        return false;
    }

    Digest computeDigest() {
        return new Digest(
                new TreeMap<>(Maps.transformValues(tables, table -> TableDigest.ofRows(table.columns, table.rows))),
                offset);
    }

    /** Returns no rows for an absent table. */
    List<Row> getRows(String table) {
        TableState state = tables.get(table);
        return state == null ? List.of() : state.rows;
    }

    /** A null {@code state} drops the table. */
    DatabaseState withTable(String table, @Nullable TableState state) {
        Map<String, TableState> changed = new TreeMap<>(tables);
        changed.compute(table, (name, previous) -> state);
        return new DatabaseState(changed, offset);
    }

    DatabaseState changeTable(String table, UnaryOperator<TableState> change) {
        TableState state = tables.get(table);
        if (state == null) {
            throw new ModelViolation("it changed table '%s', which is absent", table);
        }
        return withTable(table, change.apply(state));
    }

    /** Returns this state with the changes that a branch has made from {@code fork} to {@code head}. */
    DatabaseState applyDifference(DatabaseState fork, DatabaseState head) {
        if (head.offset != fork.offset && offset != fork.offset) {
            throw new ModelViolation(
                    "it published the offset %s over %s, which was %s at the fork", head.offset, offset, fork.offset);
        }
        DatabaseState result = new DatabaseState(tables, head.offset == fork.offset ? offset : head.offset);
        for (String table : Sets.union(fork.tables.keySet(), head.tables.keySet())) {
            TableState before = fork.tables.get(table);
            TableState after = head.tables.get(table);
            List<Row> removed = subtractRows(fork.getRows(table), head.getRows(table));
            List<Row> rows = subtractRows(getRows(table), removed);
            if (rows.size() != getRows(table).size() - removed.size() || (after == null && !rows.isEmpty())) {
                throw new ModelViolation(
                        "it published the removal of rows of table '%s' that the parent has changed", table);
            }
            List<Row> added = subtractRows(head.getRows(table), fork.getRows(table));
            rows.addAll(added);
            if (after == null) {
                result = result.withTable(table, null);
            } else if (before == null
                    || !removed.isEmpty()
                    || !added.isEmpty()
                    || !before.columns.equals(after.columns)) {
                result = result.withTable(table, new TableState(after.columns, rows));
            }
        }
        return result;
    }

    private static List<Row> subtractRows(List<Row> rows, List<Row> subtracted) {
        Multiset<Long> hashes = HashMultiset.create(Lists.transform(subtracted, Row::getHash));
        List<Row> remaining = new ArrayList<>();
        for (Row row : rows) {
            if (!hashes.remove(row.getHash())) {
                remaining.add(row);
            }
        }
        return remaining;
    }

    DatabaseState advanceOffset(long expectedValue) {
        if (offset != expectedValue) {
            throw new ModelViolation("it expected the offset %s, which is %s", expectedValue, offset);
        }
        return new DatabaseState(tables, offset + 1);
    }
}
