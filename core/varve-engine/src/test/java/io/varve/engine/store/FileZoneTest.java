package io.varve.engine.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import io.varve.storage.WriteResult;
import io.varve.storage.memory.MemoryObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileZoneTest {
    @Test
    void absentZoneFailsUntilItsVolumeHasANewDirectory(@TempDir Path directory) throws IOException {
        Path root = directory.resolve("zone");
        try (ObjectStore zone = ZoneOpener.forStore(new MemoryObjectStore())
                .openZone(root.toUri().toString())) {
            zone.putIfAbsent("log/0", ByteBuffer.allocate(1)).join();
            Files.move(root, directory.resolve("removed"));
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatThrownBy(zone.list("", null)::join).hasCauseInstanceOf(StorageException.class);
            }

            Files.createDirectory(root);
            assertThatThrownBy(zone.list("", null)::join).hasCauseInstanceOf(StorageException.class);

            assertThat(zone.putIfAbsent("log/1", ByteBuffer.allocate(1)).join())
                    .isInstanceOf(WriteResult.Applied.class);
            assertThat(zone.list("", null).join().entries()).containsExactly(new ListPage.Entry("log/1", 1));
        }
    }
}
