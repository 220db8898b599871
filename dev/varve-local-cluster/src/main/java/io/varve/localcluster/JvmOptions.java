package io.varve.localcluster;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Reads the packaged copies of the files in {@code conf/}. */
final class JvmOptions {
    private JvmOptions() {}

    static List<String> readOptions(String role) {
        String fileName = role + ".jvm.options";
        try {
            return Resources.readLines(Resources.getResource(JvmOptions.class, fileName), StandardCharsets.UTF_8)
                    .stream()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the resource " + fileName, e);
        }
    }
}
