package io.varve.sql.internal.importer;

import io.varve.sql.internal.query.SqlText;
import io.varve.sql.internal.query.ValueSql;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.ColumnType.Kind;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Pairs each scalar of a value with the types that may read it when a nested type of another shape parses the value's text.
 *
 * @param condition returns an SQL condition on one pair, or empty if it never holds
 */
record ScalarPairs(BiFunction<ValueSql, ColumnType, Optional<String>> condition) {
    /** Returns an SQL condition that is true if {@link #condition} is for any pair, or empty if it never is. */
    Optional<String> formatAnyPair(ValueSql value, ColumnType target) {
        return joinAlternatives(Stream.concat(
                listMembers(value.type(), target).map(member -> formatAnyPair(value, member)),
                Stream.of(
                        value.type().isNested() && target.isNested()
                                ? formatChildren(value, target)
                                : condition.apply(value, target))));
    }

    /** A union gives text to its string member, or else to the first member that holds it. */
    private static Stream<ColumnType> listMembers(ColumnType source, ColumnType target) {
        List<ColumnType> members =
                target.getChildren().stream().skip(1).map(Column::type).toList();
        return target.getKind() != Kind.UNION || members.contains(ColumnType.VARCHAR)
                ? Stream.empty()
                : members.stream().takeWhile(member -> !member.equals(source));
    }

    private Optional<String> formatChildren(ValueSql value, ColumnType target) {
        ColumnType type = value.type();
        if (type.hasElements()) {
            Function<ValueSql, Optional<String>> formatter = element -> target.hasElements()
                    ? formatAnyPair(element, target.getChildType(0))
                    : type.getKind() == Kind.MAP ? formatEntry(element, target) : Optional.empty();
            return Optional.of(value.formatAnyPart(
                    type.getChildType(0), element -> formatter.apply(element).orElse("false")));
        }
        return joinAlternatives(IntStream.range(
                        type.getKind() == Kind.UNION ? 1 : 0, type.getChildren().size())
                .mapToObj(index -> findFieldType(
                                target, type.getChildren().get(index).name())
                        .flatMap(fieldType -> formatAnyPair(value.getField(index), fieldType))));
    }

    private Optional<String> formatEntry(ValueSql entry, ColumnType target) {
        return joinAlternatives(target.getChildren().stream()
                .map(field -> formatAnyPair(entry.getField(1), field.type())
                        .map(holds -> "lower(%s) = lower(%s) AND %s"
                                .formatted(entry.getField(0).formatText(), SqlText.quoteString(field.name()), holds))));
    }

    private static Optional<ColumnType> findFieldType(ColumnType target, String name) {
        return target.getKind() == Kind.MAP
                ? Optional.of(target.getChildType(0).getChildType(1))
                : target.getChildren().stream()
                        .filter(field -> Column.NAME_ORDER.compare(field.name(), name) == 0)
                        .map(Column::type)
                        .findFirst();
    }

    /** A list keeps the expression of a wide struct within DuckDB's limit on depth. */
    private static Optional<String> joinAlternatives(Stream<Optional<String>> conditions) {
        List<String> present = conditions.flatMap(Optional::stream).toList();
        return present.isEmpty() ? Optional.empty() : Optional.of("list_contains(" + present + ", true)");
    }
}
