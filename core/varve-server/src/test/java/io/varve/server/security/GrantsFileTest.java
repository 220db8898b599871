package io.varve.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.protocol.security.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrantsFileTest {
    private static final Grant GRANT = new Grant("worker", Permission.WRITE, List.of("a \"b\" *"), List.of());

    @TempDir
    private Path directory;

    @Test
    void updateKeepsTheModeAndFollowsALink() throws IOException {
        Path file = Files.writeString(directory.resolve("grants.json"), "{}");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
        Token token = Token.generate();

        GrantsFile.addGrant(Files.createSymbolicLink(directory.resolve("link"), file), token, GRANT);

        assertThat(GrantsFile.readGrants(file)).isEqualTo(Map.of(token.computeHash(), GRANT));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-r-----");
    }

    @Test
    void blocksAreTrustedOnlyByExplicitGrant() throws IOException {
        Path file = directory.resolve("grants.json");
        Grant trusted = Grant.forAllDatabases("trusted", Permission.WRITE).withTrustedBlocks(true);
        GrantsFile.addGrant(file, Token.generate(), GRANT);
        GrantsFile.addGrant(file, Token.generate(), trusted);

        assertThat(GrantsFile.readGrants(file).values())
                .extracting(Grant::trustsBlocks)
                .containsExactly(false, true);
        Files.writeString(file, Files.readString(file).replace("true", "\"false\""));
        assertThatThrownBy(() -> GrantsFile.readGrants(file)).hasMessageContaining("true or false");
    }

    @ParameterizedTest
    @CsvSource({
        "databases, database, exactly the fields",
        "write, root, expected read",
        "write, node, cannot be limited",
        "[], null, an array"
    })
    void editingMistakeIsRefused(String original, String replacement, String expectedMessage) throws IOException {
        Path file = directory.resolve("grants.json");
        GrantsFile.addGrant(file, Token.generate(), GRANT);
        Files.writeString(file, Files.readString(file).replace(original, replacement));

        assertThatThrownBy(() -> GrantsFile.readGrants(file)).hasMessageContaining(expectedMessage);
    }
}
