package io.varve.storage.filesystem;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RootIdentityTest {
    private String rootDevice = "first disk";

    @Test
    void zoneAcceptsNewDiskButNotItsMountPoint(@TempDir Path directory) throws IOException {
        Path root = Files.createDirectory(directory.resolve("zone"));
        Path idFile = Files.createFile(root.resolve(RootIdentity.ID_FILE_NAME));
        RootIdentity identity = new RootIdentity(root, path -> path.endsWith("zone") ? rootDevice : "system disk");
        identity.allowReplacement();
        identity.verifyRoot();

        Files.delete(idFile);
        rootDevice = "system disk";
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(identity::verifyRoot).hasMessageContaining("disappeared");
        }

        rootDevice = "second disk";
        assertThatThrownBy(identity::verifyRoot).hasMessageContaining("disappeared");
        assertThatNoException().isThrownBy(identity::verifyRoot);
    }
}
