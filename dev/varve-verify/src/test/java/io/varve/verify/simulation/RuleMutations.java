package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shows that the checks can fail: it breaks each rule in turn, and prints the first check that notices. Its name keeps it
 * out of the default test run. dev/simulation.md describes its properties.
 */
final class RuleMutations {
    private static final int SEED_COUNT = Integer.getInteger("varve.seedCount", 0);

    /** Otherwise every mutation would seem to be detected. */
    @BeforeAll
    static void checkUnmutatedCode() throws ReflectiveOperationException {
        assertThat(MutationDetector.findFailedScenario("")).isEmpty();
        assertThat(MutationDetector.findFailedSeed(SEED_COUNT)).isEmpty();
    }

    @Test
    void everyRuleHasMutation() throws IOException {
        assertThat(RuleMutation.readMutations())
                .extracting(RuleMutation::rule)
                .hasSameElementsAs(Stream.concat(
                                IntStream.concat(
                                                IntStream.rangeClosed(1, 19),
                                                IntStream.of(
                                                        30, 33, 34, 37, 40, 42, 43, 44, 53, 60, 61, 62, 63, 86, 88, 89,
                                                        93, 94, 95, 96, 97))
                                        .mapToObj(number -> "R" + number),
                                IntStream.concat(IntStream.rangeClosed(1, 16), IntStream.of(19, 20))
                                        .mapToObj(number -> "S" + number))
                        .toList());
    }

    @Test
    void everyMutationNamesScenario() throws IOException {
        assertThat(RuleMutation.readMutations())
                .extracting(RuleMutation::scenarioName)
                .isSubsetOf(
                        MutationDetector.listScenarios().map(Method::getName).toList());
    }

    @ParameterizedTest
    @Execution(ExecutionMode.CONCURRENT)
    @MethodSource("listMutations")
    void checksDetectMutation(RuleMutation mutation, @TempDir Path directory) throws Exception {
        try (URLClassLoader loader = mutation.compileOverlay(directory)) {
            Class<?> detector = loader.loadClass(MutationDetector.class.getName());
            Optional<?> scenario = (Optional<?>)
                    detector.getMethod("findFailedScenario", String.class).invoke(null, mutation.scenarioName());
            Optional<?> seed = (Optional<?>)
                    detector.getMethod("findFailedSeed", int.class).invoke(null, SEED_COUNT);
            System.out.printf(
                    "| %s | %s | %s | %s |%n",
                    mutation.rule(),
                    mutation.description(),
                    scenario.map(Object::toString).orElse(""),
                    seed.map(Object::toString).orElse(""));
            assertThat(seed.isPresent() || scenario.isPresent())
                    .as("detection of " + mutation)
                    .isTrue();
        }
    }

    static Stream<RuleMutation> listMutations() throws IOException {
        Pattern filter = Pattern.compile(System.getProperty("varve.mutations", ""));
        return RuleMutation.readMutations().stream()
                .filter(mutation -> filter.matcher(mutation.toString()).find());
    }
}
