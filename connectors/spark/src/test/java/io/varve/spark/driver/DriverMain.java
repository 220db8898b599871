package io.varve.spark.driver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.spark.sql.functions.array;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.functions.udf;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.DataFrameReader;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;

/** A Spark application that runs one JSON command for each line of its input. Its class path has only Spark and the shaded jar. */
public final class DriverMain {
    private final SparkSession spark = SparkSession.builder().getOrCreate();
    private final Map<String, StreamingQuery> streams = new HashMap<>();
    private final AtomicLong fetchedBytes = new AtomicLong();
    private final AtomicLong speculativeTaskCount = new AtomicLong();

    /** Each verb uses only some of the fields. */
    public record Command(
            String verb, String name, String text, String format, String mode, Map<String, String> options) {}

    /** {@code error} has the messages of an exception and its causes, or is null. */
    public record Reply(List<List<String>> rows, String error) {}

    private DriverMain() {
        UDF0<Integer> getAttemptNumber = () -> TaskContext.get().attemptNumber();
        UDF1<String, Boolean> awaitFile = DriverMain::awaitFile;
        spark.udf()
                .register(
                        "attempt_number",
                        udf(getAttemptNumber, DataTypes.IntegerType).asNondeterministic());
        spark.udf().register("await_file", udf(awaitFile, DataTypes.BooleanType).asNondeterministic());
        spark.sparkContext().addSparkListener(new SparkListener() {
            @Override
            public void onTaskEnd(SparkListenerTaskEnd end) {
                if (end.taskInfo().speculative() && end.taskInfo().successful()) {
                    speculativeTaskCount.incrementAndGet();
                }
                end.taskInfo()
                        .accumulables()
                        .foreach(metric -> metric.name().contains("bytes fetched from Varve")
                                ? fetchedBytes.addAndGet((Long) metric.update().get())
                                : 0);
            }
        });
    }

    public static void main(String[] arguments) throws Exception {
        PrintStream output = new PrintStream(System.out, true, UTF_8);
        System.setOut(System.err);
        DriverMain driver = new DriverMain();
        ObjectMapper json = new ObjectMapper();
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            output.println(json.writeValueAsString(driver.answerCommand(json.readValue(line, Command.class))));
        }
    }

    /** Creates {@code file}.reached, and waits until the test creates {@code file}. */
    private static boolean awaitFile(String file) throws Exception {
        Files.writeString(Path.of(file + ".reached"), "");
        while (!Files.exists(Path.of(file))) {
            Thread.sleep(10);
        }
        return true;
    }

    private Reply answerCommand(Command command) {
        try {
            return new Reply(runCommand(command), null);
        } catch (Exception e) {
            StringBuilder messages = new StringBuilder();
            for (Throwable cause = e; cause != null; cause = cause.getCause()) {
                messages.append(cause).append('\n');
            }
            return new Reply(List.of(), messages.toString());
        }
    }

    private List<List<String>> runCommand(Command command) throws Exception {
        switch (command.verb()) {
            case "sql" -> {
                return spark.sql(command.text()).collectAsList().stream()
                        .map(row -> IntStream.range(0, row.size())
                                .mapToObj(index -> Objects.toString(row.get(index), null))
                                .toList())
                        .toList();
            }
            case "load" -> {
                DataFrameReader reader = spark.read().format(command.format()).options(command.options());
                (command.text().isEmpty() ? reader : reader.schema(command.text()))
                        .load()
                        .createOrReplaceTempView(command.name());
            }
            case "load-stream" ->
                spark.readStream()
                        .format(command.format())
                        .options(command.options())
                        .load()
                        .createOrReplaceTempView(command.name());
            case "write" ->
                spark.sql(command.text())
                        .write()
                        .format(command.format())
                        .mode(command.mode())
                        .options(command.options())
                        .save();
            case "start-stream", "start-finite-stream" ->
                streams.put(
                        command.name(),
                        spark.sql(command.text())
                                .writeStream()
                                .queryName(command.name())
                                .format(command.format())
                                .outputMode(command.mode())
                                .options(command.options())
                                .trigger(
                                        command.verb().equals("start-stream")
                                                ? Trigger.ProcessingTime(0)
                                                : Trigger.AvailableNow())
                                .start());
            case "drain-stream" -> streams.get(command.name()).processAllAvailable();
            case "await-stream" -> streams.get(command.name()).awaitTermination();
            case "stop-stream" -> streams.get(command.name()).stop();
            case "take-counters" -> {
                spark.sparkContext().listenerBus().waitUntilEmpty();
                return List.of(List.of("" + fetchedBytes.getAndSet(0), "" + speculativeTaskCount.getAndSet(0)));
            }
            case "compare-predicates" -> {
                return comparePredicates(spark.table(command.name()), command.text());
            }
            default -> throw new IllegalArgumentException("The verb " + command.verb() + " is unknown");
        }
        return List.of();
    }

    /** Compares {@code column} with each of its values. Returns each predicate, the ids that it selects in a projection, and those as a filter. */
    private static List<List<String>> comparePredicates(Dataset<Row> table, String column) {
        List<Column> predicates = new ArrayList<>();
        for (Row row : table.select(column).collectAsList()) {
            if (!row.isNullAt(0)) {
                Column value = lit(row.get(0)).cast(table.schema().apply(column).dataType());
                predicates.addAll(List.of(col(column).leq(value), col(column).geq(value)));
            }
        }
        List<Row> projected = table.select(col("id"), array(predicates.toArray(Column[]::new)))
                .collectAsList();
        return IntStream.range(0, predicates.size())
                .mapToObj(index -> List.of(
                        predicates.get(index).toString(),
                        formatIds(projected.stream()
                                .filter(row -> Objects.equals(row.getList(1).get(index), true))
                                .toList()),
                        formatIds(
                                table.where(predicates.get(index)).select("id").collectAsList())))
                .toList();
    }

    private static String formatIds(List<Row> rows) {
        return rows.stream().map(row -> row.getInt(0)).toList().toString();
    }
}
