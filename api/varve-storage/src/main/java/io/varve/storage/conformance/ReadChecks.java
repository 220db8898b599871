package io.varve.storage.conformance;

import static io.varve.storage.conformance.CheckContext.assertBytes;
import static io.varve.storage.conformance.CheckContext.assertEquals;
import static io.varve.storage.conformance.CheckContext.assertTrue;
import static io.varve.storage.conformance.CheckContext.generateBytes;

import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** Checks of {@code get}, and of the key validation that all operations share. */
final class ReadChecks {
    static final List<ConformanceCheck> CHECKS = List.of(
            new ConformanceCheck("get reports an absent key", ReadChecks::checkAbsentKey),
            new ConformanceCheck("get returns the written bytes", ReadChecks::checkRoundTrip),
            new ConformanceCheck("get clips ranges", ReadChecks::checkRanges),
            new ConformanceCheck("invalid keys are refused", ReadChecks::checkInvalidKeys));

    private ReadChecks() {}

    private static void checkAbsentKey(CheckContext context) {
        context.assertAbsent("object");
        assertEquals(
                "Range read of an absent key",
                Optional.empty(),
                context.findObject("object", new ByteRange.Slice(5, 5)));
        ByteBuffer bytes = generateBytes(16);
        context.assertObject("object", bytes, context.createObject("object", bytes));
        context.assertAbsent("object2");
        context.assertAbsent("obj");
    }

    private static void checkRoundTrip(CheckContext context) {
        for (int size : new int[] {0, 1, 4097, (5 << 20) + 1}) {
            String name = "Az-09_/nested/" + size;
            ByteBuffer bytes = generateBytes(size);
            context.assertObject(name, bytes, context.createObject(name, bytes.duplicate()));
        }
    }

    private static void checkRanges(CheckContext context) {
        List<ByteRange> ranges = List.of(
                new ByteRange.Slice(0, 1),
                new ByteRange.Slice(10, 20),
                new ByteRange.Slice(0, 100),
                new ByteRange.Slice(0, 101),
                new ByteRange.Slice(99, Integer.MAX_VALUE),
                new ByteRange.Slice(100, 1),
                new ByteRange.Slice(1L << 40, 10),
                new ByteRange.Suffix(1),
                new ByteRange.Suffix(100),
                new ByteRange.Suffix(101));
        for (int size : new int[] {0, 100, 200_000}) {
            String name = "size-" + size;
            ByteBuffer bytes = generateBytes(size);
            String token = context.createObject(name, bytes.duplicate());
            for (ByteRange range : ranges) {
                StoredObject object = context.readObject(name, range);
                int start = (int) range.getStart(size);
                String subject = range + " of " + size + " bytes";
                assertBytes(subject, bytes.slice(start, (int) range.getEnd(size) - start), object.bytes());
                assertEquals("Object size for " + subject, (long) size, object.objectSize());
                assertEquals("Token for " + subject, token, object.token());
                assertTrue(object.bytes().hasArray(), subject + " is not in a heap buffer");
            }
        }
    }

    private static void checkInvalidKeys(CheckContext context) {
        ObjectStore store = context.store;
        for (String name : List.of("a/../b", "a//b", "a b", "a?b", "a<b")) {
            String key = context.prefix + name;
            assertRefused("get of " + key, () -> store.get(key, ByteRange.all()));
            assertRefused("list of " + key, () -> store.list(key + "/", null));
            assertRefused("delete of " + key, () -> store.delete(List.of(key)));
            assertRefused("compareAndSwap of " + key, () -> store.compareAndSwap(key, "0", generateBytes(1)));
            assertRefused("putIfAbsent of " + key, () -> store.putIfAbsent(key, generateBytes(1)));
        }
    }

    private static void assertRefused(String subject, Runnable call) {
        try {
            call.run();
        } catch (IllegalArgumentException expected) {
            return;
        }
        throw new AssertionError(subject + " did not throw IllegalArgumentException");
    }
}
