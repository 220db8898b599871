package io.varve.sql.internal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;

/** The attributes that show whether an input file was replaced or written while a command read it. */
public record FileState(Path path, @Nullable Object fileKey, long size, FileTime modifiedTime) {
    public static FileState readState(Path path) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
        return new FileState(path, attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
    }

    /** Throws an {@link IOException} that names {@code operation} if the file has another state now. */
    public void checkUnchanged(String operation) throws IOException {
        if (!equals(readState(path))) {
            throw new IOException("the file changed during the " + operation);
        }
    }
}
