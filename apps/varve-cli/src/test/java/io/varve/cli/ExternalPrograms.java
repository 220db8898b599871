package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;

/** Lets the suite pass on a machine that has only a JDK. */
public final class ExternalPrograms {
    private ExternalPrograms() {}

    /** Skips the test unless all programs are on the PATH. With CI=true it fails instead. */
    public static void requirePrograms(String... names) {
        for (String name : names) {
            boolean isInstalled = Splitter.on(File.pathSeparator)
                    .splitToStream(System.getenv("PATH"))
                    .anyMatch(directory -> Files.isExecutable(Path.of(directory, name)));
            assertThat(isInstalled || !Boolean.parseBoolean(System.getenv("CI")))
                    .as("%s is installed", name)
                    .isTrue();
            assumeTrue(isInstalled, name + " is not installed");
        }
    }
}
