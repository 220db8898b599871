package io.varve.spark;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.varve.localcluster.JavaProcess;
import io.varve.spark.driver.DriverMain.Command;
import io.varve.spark.driver.DriverMain.Reply;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** Sends commands to a driver process, one at a time. */
record SparkDriver(JavaProcess process) {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** The command threw an exception in the driver. */
    static final class CommandException extends RuntimeException {
        CommandException(String message) {
            super(message);
        }
    }

    /** Counts since the last call. */
    record Counters(long fetchedBytes, long speculativeTaskCount) {}

    List<List<String>> runQuery(String sql) {
        return runCommand("sql", "", sql);
    }

    void loadTable(String view, Map<String, String> options) {
        loadTable(view, "", options);
    }

    /** An empty {@code schema} is inferred. */
    void loadTable(String view, String schema, Map<String, String> options) {
        runCommand(new Command("load", view, schema, "varve", "", options));
    }

    void loadStream(String view, String format, Map<String, String> options) {
        runCommand(new Command("load-stream", view, "", format, "", options));
    }

    void writeRows(String sql, String mode, Map<String, String> options) {
        runCommand(new Command("write", "", sql, "varve", mode, options));
    }

    void startStream(String name, String sql, String mode, Map<String, String> options) {
        runCommand(new Command("start-stream", name, sql, "varve", mode, options));
    }

    /** Runs a stream until it has processed what was available at its start. */
    void runStream(String sql, String mode, Map<String, String> options) {
        runCommand(new Command("start-finite-stream", "finite", sql, "varve", mode, options));
        runCommand("await-stream", "finite", "");
    }

    Counters takeCounters() {
        List<String> values = runCommand("take-counters", "", "").get(0);
        return new Counters(Long.parseLong(values.get(0)), Long.parseLong(values.get(1)));
    }

    List<List<String>> runCommand(String verb, String name, String text) {
        return runCommand(new Command(verb, name, text, "", "", Map.of()));
    }

    List<List<String>> runCommand(Command command) {
        try {
            process.writeLine(JSON.writeValueAsString(command));
            String line = process.readLine();
            if (line == null) {
                throw new IllegalStateException("The driver has ended: " + process.readLogTail());
            }
            Reply reply = JSON.readValue(line, Reply.class);
            if (reply.error() != null) {
                throw new CommandException(reply.error());
            }
            return reply.rows();
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
