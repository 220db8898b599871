package io.varve.table;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The column that each name denotes for one {@link Table} handle. Thread-safe.
 *
 * <p>A column's id is its first stored name, which no rename changes. The handle binds a name to an id when it first uses that name.
 * From then on, the name is in one of three states:
 *
 * <ul>
 *   <li>The table's column with that name has the id. A write uses it.
 *   <li>The table lacks the name, and another of its columns has the id. A write follows that rename.
 *   <li>The table's column with that name has another id. A write fails, because only its caller knows which column it meant.
 *       Only a new table that never had the id binds the name again.
 * </ul>
 *
 * <p>For example, a handle appends to {@code price}, and an operator then swaps the names {@code price} and {@code tax}. Each later
 * append of that handle fails, whether it began before or after the swap. So no clock has to order the two.
 */
final class ColumnBindings {
    /** {@code table} is the last version that the handle read with the name, or null if the id is the name. */
    private record Binding(String columnId, @Nullable TableSnapshot table) {}

    @GuardedBy("this")
    private final Map<String, Binding> bindings = new HashMap<>();

    @GuardedBy("this")
    private final Map<String, String> assignedIds = new TreeMap<>(Column.NAME_ORDER);

    /**
     * Binds the names of {@code columns} that are not bound yet, and returns {@code latest} with each bound column under its bound name.
     *
     * @throws SchemaChangedException if a name denotes another column in {@code latest}
     */
    synchronized TableSnapshot bindNames(List<Column> columns, TableSnapshot latest) {
        StoredSchema schema = latest.getStoredSchema();
        Map<String, Binding> confirmed = new HashMap<>();
        Map<Column, String> formerNames = new HashMap<>();
        for (Column column : columns) {
            String name = column.name();
            Binding binding = bindings.get(name);
            Optional<String> columnId =
                    schema.getStoredColumns(name).stream().map(Column::name).findFirst();
            if (columnId.isPresent()) {
                if (binding != null) {
                    checkBinding(name, binding, columnId.get(), latest);
                }
                confirmed.put(name, new Binding(columnId.get(), latest));
            } else if (binding != null && canFollowRename(name, binding, latest)) {
                schema.listStoredColumns().stream()
                        .filter(stored -> stored.name().equals(binding.columnId))
                        .forEach(stored -> formerNames.put(stored, name));
            }
        }
        bindings.putAll(confirmed);
        return formerNames.isEmpty() ? latest : latest.withNames(formerNames);
    }

    /** Throws {@link SchemaChangedException} if another column took one of {@code names}, unless this handle gave it that name. */
    synchronized void checkNames(List<String> names, TableSnapshot latest) {
        for (String name : names) {
            latest.getSchema().findColumn(name).ifPresent(column -> {
                String columnId = getColumnId(latest.getStoredSchema(), column.name());
                if (!columnId.equals(assignedIds.get(name))) {
                    bindings.forEach((boundName, binding) -> {
                        if (Column.NAME_ORDER.compare(boundName, name) == 0) {
                            checkBinding(boundName, binding, columnId, latest);
                        }
                    });
                }
            });
        }
    }

    /** Records that this handle added or renamed the column {@code name} of {@code schema}. */
    synchronized void recordAssignedName(String name, StoredSchema schema) {
        assignedIds.put(name, getColumnId(schema, name));
    }

    /** Binds each name to the column that was created with it, as in a new table. */
    synchronized void bindOriginalNames(List<Column> columns) {
        for (Column column : columns) {
            bindings.put(column.name(), new Binding(column.name(), null));
        }
    }

    /** Returns whether no name of {@code columns} is bound to a column that was created with another name. */
    synchronized boolean mayHaveOriginalNames(List<Column> columns) {
        for (Column column : columns) {
            Binding binding = bindings.get(column.name());
            if (binding != null && !binding.columnId.equals(column.name())) {
                return false;
            }
        }
        return true;
    }

    synchronized boolean areBound(List<Column> columns) {
        return bindings.keySet().containsAll(columns.stream().map(Column::name).toList());
    }

    private static void checkBinding(String name, Binding binding, String columnId, TableSnapshot latest) {
        if (!binding.columnId.equals(columnId) && !isNewTable(binding, latest)) {
            throw new SchemaChangedException(latest.getName(), name);
        }
    }

    private static String getColumnId(StoredSchema schema, String name) {
        return schema.getStoredColumns(name).get(0).name();
    }

    /** A table never forgets a stored name, except by a restore. One that lacks the id has replaced the table of {@code binding}. */
    private static boolean isNewTable(Binding binding, TableSnapshot latest) {
        return !latest.getStoredSchema().listStoredNames().contains(binding.columnId)
                && latest.getRestoreVersion() <= (binding.table == null ? 0 : binding.table.getVersion());
    }

    /** A replaced or restored table can give the id to an unrelated column, unless it created that column with the same name. */
    private static boolean canFollowRename(String name, Binding binding, TableSnapshot latest) {
        return binding.columnId.equals(name) || (binding.table != null && latest.continuesFrom(binding.table));
    }
}
