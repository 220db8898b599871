package io.varve.sql.internal.importer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.varve.sql.file.ImportOptions;
import io.varve.sql.internal.query.SqlSession;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Chooses the schema of a new table from its files. */
final class SchemaInference {
    private static final int SAMPLE_ROW_COUNT = 4096;

    private final SqlSession session;
    private final List<InputFile> files;
    private final ImportOptions options;
    private final List<String> names = new ArrayList<>();
    private final Map<String, ColumnType> declaredTypes = new TreeMap<>(Column.NAME_ORDER);

    SchemaInference(SqlSession session, List<InputFile> files, ImportOptions options) {
        this.session = session;
        this.files = files;
        this.options = options;
        Set<String> distinctNames = new TreeSet<>(Column.NAME_ORDER);
        for (InputFile file : files) {
            file.source().getColumns().stream()
                    .map(SourceColumn::name)
                    .filter(distinctNames::add)
                    .forEach(names::add);
        }
        options.getTypes().forEach((name, type) -> {
            checkArgument(
                    distinctNames.contains(name), "--type names the column '%s'; expected one of %s", name, names);
            declaredTypes.put(name, session.parseType(type));
        });
        for (String name : names) {
            declaredTypes.computeIfAbsent(
                    name,
                    absent -> DeclaredTypes.selectType(session, files, name).orElse(null));
        }
        if (names.isEmpty()) {
            throw new TableException("The files have no columns from which to create the table");
        }
    }

    /** Returns whether the type of the column {@code name} comes from an option or a file's schema, and not from its values. */
    boolean isDeclared(String name) {
        return declaredTypes.containsKey(name);
    }

    /** Without {@code readsAllRows} the result is a guess from the first rows, which the import verifies. */
    TableSchema inferSchema(boolean readsAllRows) {
        Map<String, ColumnProfile> profiles = new TreeMap<>(Column.NAME_ORDER);
        List<String> undeclared =
                names.stream().filter(name -> !declaredTypes.containsKey(name)).toList();
        for (InputFile file : files) {
            Map<String, ColumnProfile> fileProfiles = new TreeMap<>(Column.NAME_ORDER);
            addProfiles(file, undeclared, readsAllRows ? "" : "LIMIT " + SAMPLE_ROW_COUNT, fileProfiles);
            if (!readsAllRows) {
                // Each file has its own rules for its values, so those of another file cannot stand in for them.
                List<String> unsampled = List.copyOf(Maps.filterValues(fileProfiles, profile -> !profile.hasValues())
                        .keySet());
                addProfiles(file, unsampled, "", fileProfiles);
            }
            fileProfiles.forEach((name, profile) -> profiles.merge(name, profile, ColumnProfile::merge));
        }
        return new TableSchema(names.stream()
                .map(name -> new Column(
                        name,
                        declaredTypes.containsKey(name)
                                ? declaredTypes.get(name)
                                : requireNonNull(profiles.get(name)).selectType()))
                .toList());
    }

    private void addProfiles(
            InputFile file, List<String> columnNames, String limit, Map<String, ColumnProfile> profiles) {
        List<SourceColumn> columns = columnNames.stream()
                .flatMap(name -> file.findColumn(name).stream())
                .toList();
        if (columns.isEmpty()) {
            return;
        }
        // All values go through one classifier, because planning one for each column costs more than a small file does.
        SourceColumn cell =
                new SourceColumn("cell", "cell", null, "NULL", columns.get(0).hasDecimalComma(), false, 0, 0);
        String query =
                "SELECT column_index, %s FROM (SELECT column_index, %s FROM (SELECT unnest(range(%s)) AS column_index, unnest(%s) AS cell FROM (FROM %s %s))) GROUP BY 1"
                        .formatted(
                                ColumnProfile.AGGREGATES,
                                ColumnProfile.formatValueProfile(cell, options.getDateFormat()),
                                columns.size(),
                                columns.stream().map(SourceColumn::formatText).toList(),
                                file.source().openRelation(),
                                limit);
        columns.forEach(column -> profiles.putIfAbsent(column.name(), ColumnProfile.EMPTY));
        try {
            session.query(query, result -> {
                while (result.next()) {
                    SourceColumn column = columns.get(result.getInt("column_index"));
                    profiles.merge(column.name(), ColumnProfile.fromAggregates(column, result), ColumnProfile::merge);
                }
                return true;
            });
        } catch (TableException e) {
            throw file.describeReadFailure(e);
        }
    }
}
