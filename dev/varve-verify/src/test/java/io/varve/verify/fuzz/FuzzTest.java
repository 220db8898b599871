package io.varve.verify.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each Jazzer target for a fixed number of seeded inputs. {@code -Dvarve.fuzz.runs=N} sets a longer campaign. */
class FuzzTest {
    private static final int RUN_COUNT = Integer.getInteger("varve.fuzz.runs", 200);

    static Stream<Arguments> getTargets() {
        return Stream.of(
                Arguments.of(DamagedObjectFuzzer.class, DamagedObjectFuzzer.getSeeds()),
                Arguments.of(FooterFuzzer.class, FooterFuzzer.getSeeds()),
                Arguments.of(RequestFuzzer.class, RequestFuzzer.getSeeds()));
    }

    @Test
    void sampleHasEveryKindOfKey() {
        for (String part : List.of("cluster", "nodes/", "/root", "log/", "streams/", "/pack/", "/index/", "/data/")) {
            assertThat(SampleStore.INSTANCE.objects.keySet()).anyMatch(key -> key.contains(part));
        }
    }

    @Tag("slow")
    @ParameterizedTest(name = "{0}")
    @MethodSource("getTargets")
    void fuzzerFindsNothing(Class<?> target, List<byte[]> seeds, @TempDir Path directory)
            throws IOException, InterruptedException {
        Path corpus = Files.createDirectory(directory.resolve("corpus"));
        for (int index = 0; index < seeds.size(); index++) {
            Files.write(corpus.resolve("seed-" + index), seeds.get(index));
        }
        Path outputDirectory = Files.createDirectories(Path.of("target", "fuzz", target.getSimpleName()));
        Path log = outputDirectory.resolve("jazzer.log");
        // The small heap turns an unbounded allocation into a finding, even where a future would swallow the error.
        Process jazzer = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-XX:+UseSerialGC",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        "com.code_intelligence.jazzer.Jazzer",
                        "--target_class=" + target.getName(),
                        "--instrumentation_includes=io.varve.**",
                        "--custom_hook_includes=io.varve.**",
                        // Linux reports the parent's peak resident size as the child's, so only -Xmx limits memory.
                        "-rss_limit_mb=0",
                        "-seed=1",
                        "-reload=0",
                        "-timeout=120",
                        "-runs=" + RUN_COUNT,
                        corpus.toString())
                .directory(outputDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();

        int exitCode = jazzer.waitFor();

        String output = Files.readString(log, StandardCharsets.ISO_8859_1);
        assertThat(exitCode).as("exit code; see %s", log.toAbsolutePath()).isZero();
        assertThat(output).contains("Done " + RUN_COUNT + " runs");
    }
}
