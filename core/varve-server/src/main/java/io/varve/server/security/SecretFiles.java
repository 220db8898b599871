package io.varve.server.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes tokens and keys. */
public final class SecretFiles {
    private SecretFiles() {}

    /** Creates {@code file}, which must not exist, so that only its owner can ever read it. */
    public static void writeSecret(Path file, String secret) throws IOException {
        try {
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "Cannot create " + file + ": " + e.getClass().getSimpleName(), e);
        }
        Files.writeString(file, secret + "\n");
    }
}
