package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;

/**
 * The struct fields that some input of an upsert lacked, and that its conversion to the table's types made null. Like an omitted
 * column, such a field must not replace a stored value. Thread-safe.
 */
public final class OmittedFields {
    private static final String SEPARATOR = "\0";

    /** Each has the name of a column, and those of the {@linkplain ColumnType#getChildren children} down to the field. */
    private final Set<String> paths = ConcurrentHashMap.newKeySet();

    /** A column, or the part of it to which {@code childIndexes} lead. */
    record Part(Column column, List<Integer> childIndexes) {
        /** {@code vector} holds the column. */
        boolean hasValue(FieldVector vector, int row) {
            return hasValue(vector, row, 0);
        }

        private boolean hasValue(FieldVector vector, int index, int depth) {
            if (vector.isNull(index) || depth == childIndexes.size()) {
                return !vector.isNull(index);
            }
            FieldVector child = vector.getChildrenFromFields().get(childIndexes.get(depth));
            int end = VectorAppender.getElementOffset(vector, index + 1);
            for (int element = VectorAppender.getElementOffset(vector, index); element < end; element++) {
                if (hasValue(child, element, depth + 1)) {
                    return true;
                }
            }
            return false;
        }

        String describePart() {
            Column part = column;
            for (int index : childIndexes) {
                part = part.type().getChildren().get(index);
            }
            return (childIndexes.isEmpty() ? "" : "field '" + part.name() + "' of ") + "column '" + column.name() + "'";
        }
    }

    /** Adds the fields of the column {@code target} that its input, which has the type {@code source}, lacks. */
    public void addMissingFields(Column target, ColumnType source) {
        addMissingFields(target.name(), source, target.type());
    }

    /** Adds the fields of the column {@code target} that {@code source} marks with {@link ArrowTypes#ABSENT_KEY}. Throws {@link IllegalArgumentException} if a map would get a null that may be an absent key. */
    void addAbsentFields(Column target, Field source) {
        addAbsentFields(target.name(), source, target.type());
    }

    /** Adds the fields of {@code column} whose vectors within {@code vector} satisfy {@code isOmitted}. */
    void addVectors(Column column, FieldVector vector, Predicate<FieldVector> isOmitted) {
        addVectors(column.name(), column.type(), vector, isOmitted);
    }

    void addPaths(Collection<String> otherPaths) {
        paths.addAll(otherPaths);
    }

    List<String> listPaths() {
        return paths.stream().sorted().toList();
    }

    /** Returns the columns and fields of {@code tableSchema} that rows which were converted to {@code rowSchema} lacked. */
    List<Part> listParts(TableSchema rowSchema, TableSchema tableSchema) {
        List<Part> parts = new ArrayList<>();
        for (Column column : tableSchema.columns()) {
            Column written = rowSchema.findColumn(column.name()).orElse(null);
            if (written == null) {
                parts.add(new Part(column, List.of()));
            } else {
                addMissingFields(written.name(), written.type(), column.type());
                collectParts(written.name(), column.type(), new Part(column, List.of()), parts);
            }
        }
        return parts;
    }

    private void addMissingFields(String path, ColumnType source, ColumnType target) {
        if (source.hasElements() && target.hasElements()) {
            addMissingFields(extendPath(path, target, 0), source.getChildType(0), target.getChildType(0));
        } else if (source.getKind() == ColumnType.Kind.STRUCT && target.getKind() == ColumnType.Kind.MAP) {
            ColumnType entry = target.getChildType(0);
            String valuePath = extendPath(extendPath(path, target, 0), entry, 1);
            source.getChildren().forEach(field -> addMissingFields(valuePath, field.type(), entry.getChildType(1)));
        } else if (source.getArrowType() instanceof ArrowType.Struct
                && target.getArrowType() instanceof ArrowType.Struct) {
            for (int index = 0; index < target.getChildren().size(); index++) {
                int sourceIndex =
                        source.findChildIndex(target.getChildren().get(index).name());
                if (sourceIndex >= 0) {
                    addMissingFields(
                            extendPath(path, target, index),
                            source.getChildType(sourceIndex),
                            target.getChildType(index));
                } else if (target.getKind() == ColumnType.Kind.STRUCT) {
                    paths.add(extendPath(path, target, index));
                }
            }
        }
    }

    private void addAbsentFields(String path, Field source, ColumnType target) {
        for (Field child : source.getChildren()) {
            // The keys of a dictionary that becomes a map are no fields.
            boolean isMapKey = source.getType() instanceof ArrowType.Struct && target.getKind() == ColumnType.Kind.MAP;
            int index = target.hasElements() ? 0 : target.findChildIndex(child.getName());
            if (isMapKey) {
                checkArgument(
                        !"some_nulls".equals(child.getMetadata().get(ArrowTypes.ABSENT_KEY)),
                        "the key '%s' is absent from some dictionaries and null in others; pass maps as lists of pairs",
                        child.getName());
                addAbsentFields(
                        extendPath(extendPath(path, target, 0), target.getChildType(0), 1),
                        child,
                        target.getChildType(0).getChildType(1));
            } else if (index >= 0) {
                if (target.getKind() == ColumnType.Kind.STRUCT
                        && child.getMetadata().containsKey(ArrowTypes.ABSENT_KEY)) {
                    paths.add(extendPath(path, target, index));
                }
                addAbsentFields(extendPath(path, target, index), child, target.getChildType(index));
            }
        }
    }

    private void addVectors(String path, ColumnType type, FieldVector vector, Predicate<FieldVector> isOmitted) {
        if (isOmitted.test(vector)) {
            paths.add(path);
        }
        for (int index = 0; index < type.getChildren().size(); index++) {
            addVectors(
                    extendPath(path, type, index),
                    type.getChildType(index),
                    vector.getChildrenFromFields().get(index),
                    isOmitted);
        }
    }

    private void collectParts(String path, ColumnType type, Part part, List<Part> parts) {
        if (paths.contains(path)) {
            parts.add(part);
            return;
        }
        for (int index = 0; index < type.getChildren().size(); index++) {
            List<Integer> childIndexes = ImmutableList.<Integer>builder()
                    .addAll(part.childIndexes())
                    .add(index)
                    .build();
            collectParts(
                    extendPath(path, type, index),
                    type.getChildType(index),
                    new Part(part.column(), childIndexes),
                    parts);
        }
    }

    private static String extendPath(String path, ColumnType type, int childIndex) {
        return path + SEPARATOR + type.getChildren().get(childIndex).name();
    }
}
