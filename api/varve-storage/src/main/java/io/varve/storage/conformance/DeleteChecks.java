package io.varve.storage.conformance;

import static io.varve.storage.conformance.CheckContext.assertEquals;
import static io.varve.storage.conformance.CheckContext.awaitResult;

import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks of {@code delete}. */
final class DeleteChecks {
    static final List<ConformanceCheck> CHECKS = List.of(
            new ConformanceCheck("delete removes exactly the named keys", DeleteChecks::checkNamedKeys),
            new ConformanceCheck("delete accepts 0 to 1000 keys, absent ones included", DeleteChecks::checkBatchSizes));

    private DeleteChecks() {}

    private static void checkNamedKeys(CheckContext context) {
        context.createObjects(List.of("a/1", "a/10", "b/1"));
        context.readObject("a/1", ByteRange.all());
        context.deleteObjects(List.of("a/1", "b/1"));
        context.assertAbsent("a/1");
        context.assertAbsent("b/1");
        assertEquals(
                "Keys after the delete", Set.of("a/10"), context.listObjects("").keySet());
    }

    private static void checkBatchSizes(CheckContext context) {
        assertEquals(
                "Failures of an empty delete",
                Map.of(),
                awaitResult(context.store.delete(List.of())).failures());
        List<String> names = IntStream.range(0, ObjectStore.MAX_DELETE_KEYS)
                .mapToObj(Integer::toString)
                .toList();
        context.createObjects(List.of(names.get(1), names.get(names.size() - 1)));
        context.deleteObjects(names);
        assertEquals("Keys after the delete", Map.of(), context.listObjects(""));
    }
}
