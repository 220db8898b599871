package io.varve.engine.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class RenumberingTest {
    /** A new field fails this test until its name shows that it is a version or a block id, or it is listed here as neither. */
    @Test
    void leavesOnlyKnownNumbersUnchanged() {
        Set<Descriptor> types = new HashSet<>();
        DatabaseFamily.ALL.stream()
                .map(Renumbering::findPrototype)
                .filter(Objects::nonNull)
                .forEach(prototype -> collectTypes(prototype.getDescriptorForType(), types));

        assertThat(types.stream()
                        .flatMap(type -> type.getFields().stream())
                        .filter(field -> field.getType() == FieldDescriptor.Type.UINT64
                                && new Renumbering(1, 1).getOffset(field) == 0)
                        .map(FieldDescriptor::getName))
                .allMatch(Pattern.compile(
                                ".*_(bytes|count|position|ms|us)|(import|tag|update|writer)_id|depth|offset|value")
                        .asMatchPredicate());
    }

    private static void collectTypes(Descriptor type, Set<Descriptor> types) {
        if (types.add(type)) {
            type.getFields().stream()
                    .filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE)
                    .forEach(field -> collectTypes(field.getMessageType(), types));
        }
    }
}
