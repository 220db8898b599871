package io.varve.storage.conformance;

import static io.varve.storage.conformance.CheckContext.assertEquals;
import static io.varve.storage.conformance.CheckContext.assertTrue;
import static io.varve.storage.conformance.CheckContext.awaitResult;
import static io.varve.storage.conformance.CheckContext.generateBytes;

import io.varve.storage.ListPage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks of {@code list}. */
final class ListChecks {
    static final List<ConformanceCheck> CHECKS = List.of(
            new ConformanceCheck("list returns the keys and sizes under a prefix", ListChecks::checkPrefix),
            new ConformanceCheck("list continues across pages and deletes", ListChecks::checkPages));

    private static final int PAGED_KEY_COUNT = 1100;

    private ListChecks() {}

    private static void checkPrefix(CheckContext context) {
        assertEquals("Listing of an unused prefix", Map.of(), context.listObjects("a/"));
        context.createObject("a/1", generateBytes(0));
        context.createObject("a/b/c/2", generateBytes(20));
        context.createObject("a-sibling/3", generateBytes(30));
        context.createObject("ab", generateBytes(40));
        assertEquals("Listing of a/", Map.of("a/1", 0L, "a/b/c/2", 20L), context.listObjects("a/"));
        assertEquals("Listing of a/b/", Map.of("a/b/c/2", 20L), context.listObjects("a/b/"));
        assertEquals("Listed key count", 4, context.listObjects("").size());
    }

    // A sweep deletes each page before it reads the next, so a continuation must not be an offset.
    private static void checkPages(CheckContext context) {
        List<String> names = IntStream.range(0, PAGED_KEY_COUNT)
                .mapToObj(index -> index % 3 + "/" + index)
                .toList();
        context.createObjects(names);
        Set<String> listed = context.listObjects("").keySet();
        assertTrue(
                listed.equals(Set.copyOf(names)),
                "The " + listed.size() + " listed keys are not the " + names.size() + " written keys");
        String continuation = null;
        do {
            ListPage page = awaitResult(context.store.list(context.prefix, continuation));
            context.deleteObjects(page.entries().stream().map(context::getName).toList());
            continuation = page.continuation();
        } while (continuation != null);
        assertEquals(
                "Keys skipped by a listing whose pages were deleted",
                0,
                context.listObjects("").size());
    }
}
