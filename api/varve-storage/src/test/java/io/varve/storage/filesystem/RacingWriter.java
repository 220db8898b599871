package io.varve.storage.filesystem;

import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A process that increments a shared counter and creates slots until it is killed, printing each applied write. */
final class RacingWriter {
    private RacingWriter() {}

    public static void main(String[] arguments) {
        // Two instances, so that threads of one JVM race too.
        for (int index = 0; index < 2; index++) {
            ObjectStore store = new FilesystemObjectStore(Path.of(arguments[0]));
            new Thread(() -> {
                        while (!System.out.checkError()) {
                            runRound(store).forEach(System.out::println);
                        }
                    })
                    .start();
        }
    }

    /** Tries to create the slot that the counter names and to increment the counter. Returns the applied writes. */
    static List<String> runRound(ObjectStore store) {
        StoredObject counter = store.get("counter", ByteRange.all()).join().orElseThrow();
        long value = counter.bytes().getLong(0);
        List<String> appliedWrites = new ArrayList<>();
        if (store.putIfAbsent("slots/" + value, ByteBuffer.allocate(1)).join() instanceof WriteResult.Applied) {
            appliedWrites.add("put " + value);
        }
        if (store.compareAndSwap(
                                "counter",
                                counter.token(),
                                ByteBuffer.allocate(8).putLong(0, value + 1))
                        .join()
                instanceof WriteResult.Applied) {
            appliedWrites.add("swap " + value);
        }
        return appliedWrites;
    }
}
