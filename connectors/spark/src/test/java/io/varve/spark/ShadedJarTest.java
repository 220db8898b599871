package io.varve.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.invoke.MethodType;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

class ShadedJarTest {
    private static final String JAR = "target/varve-spark.jar";

    @Test
    void everyClassIsInTheConnectorsPackage() throws IOException {
        assertThat(listClassFiles()).isNotEmpty().allMatch(name -> name.startsWith("io/varve/spark/"));
    }

    /** The project compiles against a later zstd library than the one that Spark provides. */
    @Test
    void sparkHasEveryZstdMethodThatTheBlockCodecCalls() throws Exception {
        StringWriter listing = new StringWriter();
        ToolProvider.findFirst("javap")
                .orElseThrow()
                .run(new PrintWriter(listing), new PrintWriter(listing), listJavapArguments());
        List<MatchResult> calls = Pattern.compile("Method (com/github/luben/\\S+)\\.\"?([\\w<>]+)\"?:(\\S+)")
                .matcher(listing.toString())
                .results()
                .toList();
        assertThat(calls).isNotEmpty();
        try (DirectoryStream<Path> jars =
                        Files.newDirectoryStream(Path.of(System.getenv("SPARK_HOME"), "jars"), "zstd-jni-*");
                URLClassLoader loader = new URLClassLoader(
                        new URL[] {jars.iterator().next().toUri().toURL()}, null)) {
            for (MatchResult call : calls) {
                Class<?> owner = loader.loadClass(call.group(1).replace('/', '.'));
                MethodType type = MethodType.fromMethodDescriptorString(call.group(3), loader);
                if (call.group(2).equals("<init>")) {
                    assertThat(owner.getConstructor(type.parameterArray())).isNotNull();
                } else {
                    assertThat(owner.getMethod(call.group(2), type.parameterArray())
                                    .getReturnType())
                            .isEqualTo(type.returnType());
                }
            }
        }
    }

    private static String[] listJavapArguments() throws IOException {
        return Stream.concat(
                        Stream.of("-c", "-p", "-cp", JAR),
                        listClassFiles().stream()
                                .filter(name -> name.contains("/io/varve/protocol/BlockCodec"))
                                .map(name -> name.replace(".class", "")))
                .toArray(String[]::new);
    }

    private static List<String> listClassFiles() throws IOException {
        try (ZipFile jar = new ZipFile(JAR)) {
            return jar.stream()
                    .map(ZipEntry::getName)
                    .filter(name -> name.endsWith(".class"))
                    .toList();
        }
    }
}
