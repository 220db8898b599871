package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;

/** Keeps the dependencies between modules pointing one way. The compiler enforces what the POMs declare. */
class ModuleDependencyTest {
    private static final Map<String, List<String>> ALLOWED_DEPENDENCIES = Map.ofEntries(
            Map.entry("storage", List.of()),
            Map.entry("store-simulator", List.of()),
            Map.entry("protocol", List.of()),
            Map.entry("storage-s3", List.of("storage")),
            Map.entry("engine", List.of("storage", "protocol")),
            Map.entry("client", List.of("protocol")),
            Map.entry("table", List.of("client")),
            Map.entry("server", List.of("engine", "client")),
            Map.entry("cluster", List.of("server", "storage-s3", "store-simulator")),
            Map.entry("bench", List.of("cluster", "server")),
            Map.entry("verify", List.of("cluster", "server")),
            Map.entry("cli", List.of("bench", "cluster", "server", "table", "verify")));

    @Test
    void everyModuleUsesOnlyItsAllowedModules() throws XPathExpressionException {
        List<String> modules = readModuleNames(Path.of(".."), "/project/modules/module[starts-with(., 'varve-')]");
        assertThat(modules).contains("engine").isSubsetOf(ALLOWED_DEPENDENCIES.keySet());
        assertThat(readDependencies("engine")).contains("storage");
        for (String module : modules) {
            assertThat(readDependencies(module))
                    .as("dependencies of varve-%s", module)
                    .isSubsetOf(ALLOWED_DEPENDENCIES.get(module));
        }
    }

    private static List<String> readDependencies(String module) throws XPathExpressionException {
        return readModuleNames(
                Path.of("..", "varve-" + module),
                "/project/dependencies/dependency[./groupId='io.varve' and not(./scope='test')]/artifactId");
    }

    private static List<String> readModuleNames(Path directory, String path) throws XPathExpressionException {
        String expression = path.replaceAll("/(\\w+)", "/*[local-name()='$1']");
        InputSource pom = new InputSource(directory.resolve("pom.xml").toUri().toString());
        NodeList nodes =
                (NodeList) XPathFactory.newInstance().newXPath().evaluate(expression, pom, XPathConstants.NODESET);
        return IntStream.range(0, nodes.getLength())
                .mapToObj(index -> nodes.item(index).getTextContent().replaceFirst("^varve-", ""))
                .toList();
    }
}
