package io.varve.spark;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.localcluster.JavaCommand;
import io.varve.localcluster.JavaProcess;
import io.varve.localcluster.Ports;
import io.varve.spark.driver.DriverMain;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/** Starts the processes of the Spark distribution at SPARK_HOME, on loopback ports. Closing it kills them. */
final class SparkProcesses implements AutoCloseable {
    /** Each process of an application takes the next free port of a range. */
    private static final int PORT_RANGE_SIZE = 6;

    private final Path directory;
    private final List<JavaProcess> processes = new ArrayList<>();

    /** {@code directory} receives the logs. */
    SparkProcesses(Path directory) {
        this.directory = directory;
    }

    /** Returns the URL of a master with two workers. Spark runs a speculative task only under another host name than its original. */
    String startStandaloneCluster() {
        int port = Ports.allocatePorts(6);
        String url = "spark://127.0.0.1:" + port;
        processes.add(newCommand("deploy.master.Master", "256m")
                .addJvmOptions(List.of("-Dspark.master.rest.enabled=false"))
                .addArguments(List.of("--host", "127.0.0.1", "--port", "" + port, "--webui-port", "" + (port + 1)))
                .start());
        for (String host : List.of("127.0.0.1", "localhost")) {
            port += 2;
            String options =
                    "--host %s --port %d --webui-port %d --cores 2 --memory 2g".formatted(host, port, port + 1);
            processes.add(newCommand("deploy.worker.Worker", "256m")
                    .addArguments(List.of(options.split(" ")))
                    .addArguments(List.of("--work-dir", directory.resolve(host).toString(), url))
                    .start());
        }
        return url;
    }

    /** {@code settings} have the form KEY=VALUE. */
    SparkDriver startDriver(String master, String heapSize, String... settings) {
        Path application = directory.resolve("driver-" + processes.size() + ".jar");
        assertThat(ToolProvider.findFirst("jar")
                        .orElseThrow()
                        .run(
                                System.out,
                                System.err,
                                "cf",
                                application.toString(),
                                "-C",
                                "target/test-classes",
                                "io/varve/spark/driver"))
                .isZero();
        int port = Ports.allocatePorts(1 + PORT_RANGE_SIZE);
        Stream<String> defaults = Stream.of(
                "spark.driver.host=127.0.0.1",
                "spark.driver.port=" + port,
                "spark.blockManager.port=" + (port + 1),
                "spark.port.maxRetries=" + (PORT_RANGE_SIZE - 1),
                "spark.ui.enabled=false",
                "spark.log.level=WARN",
                "spark.local.dir=" + directory,
                "spark.sql.warehouse.dir=" + directory.resolve("warehouse"),
                "spark.sql.catalogImplementation=in-memory",
                "spark.sql.datetime.java8API.enabled=true");
        JavaProcess process = newCommand("deploy.SparkSubmit", heapSize)
                // A conversion that depends on the time zone is wrong in this one.
                .addJvmOptions(List.of("-Duser.timezone=America/Los_Angeles"))
                .addArguments(Stream.concat(defaults, Stream.of(settings))
                        .flatMap(setting -> Stream.of("--conf", setting))
                        .toList())
                .addArguments(List.of("--master", master, "--jars", "target/varve-spark.jar"))
                .addArguments(List.of("--class", DriverMain.class.getName(), application.toString()))
                .piped()
                .start();
        processes.add(process);
        return new SparkDriver(process);
    }

    @Override
    public void close() {
        processes.forEach(JavaProcess::close);
    }

    private JavaCommand newCommand(String className, String heapSize) {
        String home = requireNonNull(
                System.getenv("SPARK_HOME"), "SPARK_HOME is not set; run '.ci/run spark', which installs Spark");
        return new JavaCommand("org.apache.spark." + className, directory.resolve("spark-" + processes.size() + ".log"))
                .addJvmOptions(List.of("-cp", home + "/jars/*", "-Xmx" + heapSize, "-Dfile.encoding=UTF-8"))
                .addJvmOptions(Stream.of(
                                "java.lang.invoke",
                                "java.net",
                                "java.nio",
                                "java.util",
                                "sun.nio.ch",
                                "sun.util.calendar")
                        .map(name -> "--add-opens=java.base/" + name + "=ALL-UNNAMED")
                        .toList());
    }
}
