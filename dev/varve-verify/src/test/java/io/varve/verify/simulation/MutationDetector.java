package io.varve.verify.simulation;

import com.google.common.base.Splitter;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the scenario tests and the simulation inside the class loader of one {@link RuleMutation}. */
public final class MutationDetector {
    private static final List<Class<? extends Scenario>> SCENARIO_CLASSES = List.of(
            PublicFailureTest.class,
            RuleScenarioTest.class,
            MultiKeySlotTest.class,
            StreamScenarioTest.class,
            SlowKeyScenarioTest.class,
            ZonalLogTest.class,
            LostSegmentTest.class,
            EarlyClaimTest.class,
            OldCopyTest.class,
            ConcurrentOldRootTest.class,
            RevisionRecordFaultTest.class,
            StoreMigrationTest.class,
            ZoneFailureTest.class,
            IdentityScenarioTest.class,
            StoreUriTest.class,
            LegacyCopyTest.class,
            ZoneOwnershipTest.class,
            LeftoverSweepTest.class,
            ReplacedClusterTest.class,
            RolledBackStoreTest.class,
            JobOutcomeTest.class,
            FinalOutcomeTest.class,
            DelayedRemovalTest.class,
            ReadLeaseTest.class,
            CopyScenarioTest.class,
            MarkScenarioTest.class,
            BranchScenarioTest.class,
            BranchOutcomeTest.class,
            BranchErasureTest.class,
            ConcurrentErasureTest.class,
            DeposedLeaderErasureTest.class,
            KeyedRequestIdTest.class,
            TransactionIdentityTest.class,
            RetentionScenarioTest.class,
            PackScenarioTest.class,
            RedactionTest.class);

    private MutationDetector() {}

    static Stream<Method> listScenarios() {
        return SCENARIO_CLASSES.stream()
                .flatMap(scenarioClass -> Arrays.stream(scenarioClass.getDeclaredMethods()))
                .filter(method ->
                        method.isAnnotationPresent(Test.class) && !method.isAnnotationPresent(ExpectedToFail.class));
    }

    /** Returns the name of the first scenario test that fails. Starting with {@code firstName} saves running the others. */
    public static Optional<String> findFailedScenario(String firstName) throws ReflectiveOperationException {
        List<Method> methods = listScenarios()
                .sorted(Comparator.comparing(method -> !method.getName().equals(firstName)))
                .toList();
        for (Method method : methods) {
            try {
                Scenario scenario = (Scenario)
                        method.getDeclaringClass().getDeclaredConstructor().newInstance();
                method.invoke(scenario);
                scenario.checkInvariants();
            } catch (InvocationTargetException | AssertionError e) {
                return Optional.of(method.getName());
            }
        }
        return Optional.empty();
    }

    /** Describes the first of {@code seedCount} seeds that fails. */
    public static Optional<String> findFailedSeed(int seedCount) {
        for (int seed = 1; seed <= seedCount; seed++) {
            List<String> violations = Simulation.runSeed(seed, null).violations();
            if (!violations.isEmpty()) {
                return Optional.of("seed " + seed + ", "
                        + Splitter.on(':').splitToList(violations.get(0)).get(0));
            }
        }
        return Optional.empty();
    }
}
