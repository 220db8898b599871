package io.varve.storage.conformance;

import static io.varve.storage.conformance.CheckContext.assertApplied;
import static io.varve.storage.conformance.CheckContext.assertBytes;
import static io.varve.storage.conformance.CheckContext.assertConditionFailed;
import static io.varve.storage.conformance.CheckContext.generateBytes;

import io.varve.storage.ObjectBody;
import io.varve.storage.ObjectSummary;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/** Checks of the two conditional writes, one call at a time. */
final class WriteChecks {
    static final List<ConformanceCheck> CHECKS = List.of(
            new ConformanceCheck("putIfAbsent refuses an existing key", WriteChecks::checkExistingKey),
            new ConformanceCheck("compareAndSwap accepts only the current token", WriteChecks::checkStaleToken),
            ConformanceCheck.createAdvisory("compareAndSwap refuses an absent key", WriteChecks::checkSwapOfAbsentKey),
            new ConformanceCheck("a re-created key has a new token", WriteChecks::checkRecreatedKey),
            new ConformanceCheck("writes respect the buffer's position and limit", WriteChecks::checkBuffers),
            new ConformanceCheck("a body of several parts is stored whole", WriteChecks::checkBodyParts));

    private WriteChecks() {}

    private static void checkExistingKey(CheckContext context) {
        ByteBuffer bytes = generateBytes(16);
        String token = context.createObject("object", bytes);
        assertConditionFailed("putIfAbsent of an existing key", context.putIfAbsent("object", generateBytes(16)));
        context.assertObject("object", bytes, token);
    }

    // Equal sizes in quick succession expose tokens that are derived from size and modification time.
    private static void checkStaleToken(CheckContext context) {
        String token = context.createObject("object", generateBytes(16));
        List<String> staleTokens = new ArrayList<>();
        for (int swapCount = 0; swapCount < 4; swapCount++) {
            staleTokens.add(token);
            ByteBuffer bytes = generateBytes(16);
            token = assertApplied(
                    "compareAndSwap with the current token", context.compareAndSwap("object", token, bytes));
            for (String staleToken : staleTokens) {
                assertConditionFailed(
                        "compareAndSwap with a stale token",
                        context.compareAndSwap("object", staleToken, generateBytes(16)));
            }
            context.assertObject("object", bytes, token);
        }
        ByteBuffer shorter = generateBytes(8);
        context.assertObject(
                "object",
                shorter,
                assertApplied("compareAndSwap to a shorter body", context.compareAndSwap("object", token, shorter)));
    }

    private static void checkSwapOfAbsentKey(CheckContext context) {
        String token = createAndDeleteObject(context);
        assertConditionFailed(
                "compareAndSwap of a deleted key", context.compareAndSwap("object", token, generateBytes(16)));
        context.assertAbsent("object");
    }

    private static void checkRecreatedKey(CheckContext context) {
        String token = createAndDeleteObject(context);
        context.createObject("object", generateBytes(16));
        assertConditionFailed(
                "compareAndSwap with a deleted object's token",
                context.compareAndSwap("object", token, generateBytes(16)));
    }

    private static String createAndDeleteObject(CheckContext context) {
        String token = context.createObject("object", generateBytes(16));
        context.deleteObjects(List.of("object"));
        return token;
    }

    private static void checkBodyParts(CheckContext context) {
        ByteBuffer original = generateBytes(600_000);
        ByteBuffer direct = ByteBuffer.allocateDirect(1000)
                .put(original.slice(300_010, 1000))
                .flip();
        ObjectBody body = ObjectBody.of(
                List.of(
                        original.slice(0, 10),
                        original.slice(10, 300_000),
                        direct,
                        original.slice(0, 0),
                        original.slice(301_010, 298_990)),
                () -> {});
        String token = context.createObject("object", body);
        context.assertObject("object", original, token);
        // The contract allows an empty result.
        CheckContext.awaitResult(context.store.head(context.prefix + "object"))
                .ifPresent(summary -> CheckContext.assertEquals(
                        "Result of head",
                        new ObjectSummary(
                                token,
                                original.remaining(),
                                summary.checksum().isPresent()
                                        ? OptionalInt.of(body.getChecksum())
                                        : OptionalInt.empty()),
                        summary));
    }

    private static void checkBuffers(CheckContext context) {
        ByteBuffer original = generateBytes(64);
        List<ByteBuffer> buffers = List.of(
                ByteBuffer.allocate(80).slice(16, 64).put(original.duplicate()),
                ByteBuffer.allocate(64).put(original.duplicate()).asReadOnlyBuffer(),
                ByteBuffer.allocateDirect(64).put(original.duplicate()));
        for (int index = 0; index < buffers.size(); index++) {
            String name = "object-" + index;
            ByteBuffer buffer = buffers.get(index);
            String token = context.createObject(name, buffer.position(8).limit(40));
            assertBytes("Buffer after putIfAbsent", original.slice(8, 32), buffer);
            context.assertObject(name, buffer, token);
            token = assertApplied("compareAndSwap", context.compareAndSwap(name, token, buffer.position(16)));
            assertBytes("Buffer after compareAndSwap", original.slice(16, 24), buffer);
            if (!buffer.isReadOnly()) {
                buffer.put(new byte[24]);
            }
            context.assertObject(name, original.slice(16, 24), token);
        }
    }
}
