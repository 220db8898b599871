package io.varve.tools.localcluster;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a local cluster. */
final class DirectoryOptions {
    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            description = "The cluster's data, logs and pid files. Default: ${DEFAULT-VALUE}.")
    private Path directory = Path.of(".varve");

    Path getDirectory() {
        return directory.toAbsolutePath();
    }
}
