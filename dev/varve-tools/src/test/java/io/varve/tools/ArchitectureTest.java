package io.varve.tools;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.Architectures.LayeredArchitecture;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.OutcomeClass;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Keeps the dependencies between packages as dev/architecture.md describes them. */
@Tag("slow")
class ArchitectureTest {
    /** For each product package under {@code io.varve}, the others that it may use. None may use a development tool. */
    private static final Map<String, List<String>> ALLOWED_DEPENDENCIES = Map.of(
            "storage", List.of(),
            "protocol", List.of(),
            "client", List.of("protocol"),
            "table", List.of("client", "protocol"),
            "sql", List.of("table", "client", "protocol"),
            "engine", List.of("storage", "protocol"),
            "server", List.of("engine", "table", "client", "storage", "protocol"),
            "node", List.of("server", "engine", "storage", "protocol"),
            "cli", List.of("node", "server", "engine", "sql", "table", "client", "storage", "protocol"));

    private static final String[] TOOL_PACKAGES = {
        "io.varve.testkit..",
        "io.varve.simulator..",
        "io.varve.localcluster..",
        "io.varve.verify..",
        "io.varve.bench..",
        "io.varve.tools.."
    };

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("io.varve");

    @Test
    void packagesHaveNoCycle() {
        slices().matching("io.varve.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void layersUseOnlyTheirAllowedDependencies() {
        LayeredArchitecture architecture = layeredArchitecture()
                .consideringOnlyDependenciesInLayers()
                .layer("tools")
                .definedBy(TOOL_PACKAGES);
        for (String layer : ALLOWED_DEPENDENCIES.keySet()) {
            architecture = architecture.layer(layer).definedBy("io.varve." + layer + "..");
        }
        for (Map.Entry<String, List<String>> entry : ALLOWED_DEPENDENCIES.entrySet()) {
            var layer = architecture.whereLayer(entry.getKey());
            architecture = entry.getValue().isEmpty()
                    ? layer.mayNotAccessAnyLayer()
                    : layer.mayOnlyAccessLayers(entry.getValue().toArray(String[]::new));
        }
        architecture.check(CLASSES);
    }

    @Test
    void onlyOnePackageOfTheClientDecidesOutcomes() {
        noClasses()
                .that()
                .resideInAnyPackage("io.varve.client..", "io.varve.table..", "io.varve.sql..")
                .and()
                .resideOutsideOfPackage("io.varve.client.internal.outcome")
                .should()
                .callMethod(Failure.Builder.class, "setOutcomeClass", OutcomeClass.class)
                .check(CLASSES);
    }

    /** The top package assembles a node with its in-process clients: the embedded one, the compactor and the warm-up. */
    @Test
    void requestPathOfNodeUsesNoClient() {
        noClasses()
                .that()
                .resideInAPackage("io.varve.server.*..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.varve.client..")
                .check(CLASSES);
    }

    @Test
    void onlyTheSqlLibraryUsesDuckDb() {
        noClasses()
                .that()
                .resideOutsideOfPackages("io.varve.sql..", "io.varve.cli..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.duckdb..")
                .check(CLASSES);
    }
}
