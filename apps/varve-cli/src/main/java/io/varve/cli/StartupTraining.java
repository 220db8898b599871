package io.varve.cli;

import com.google.common.net.HostAndPort;
import io.varve.cli.command.ExitCodes;
import io.varve.cli.command.Invocation;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.storage.ObjectStores;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs typical commands once, so that the class data sharing archive of {@code bin/varve} holds their classes. */
public final class StartupTraining {
    private StartupTraining() {}

    /** The argument is a temporary directory. */
    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        URI storeUri = Files.createDirectories(directory.resolve("store")).toUri();
        Path file = Files.writeString(directory.resolve("block"), "content");
        NodeServer node = NodeServer.start(
                ObjectStores.open(storeUri),
                HostAndPort.fromParts("127.0.0.1", 0),
                null,
                NodeOptions.builder().shardCount(1).build());
        String endpoints = "--endpoints=" + node.getAddress();
        runCommand(endpoints, "db", "create", "training");
        runCommand(
                endpoints,
                "commit",
                "training",
                "--table=events",
                "--add=" + file,
                "--idempotency-key=job",
                "--output=json");
        Path csvFile =
                Files.writeString(directory.resolve("rows.csv"), "id,name,day,price,ratio\n1,a,2027-01-08,1.25,0.5\n");
        Path jsonFile = Files.writeString(directory.resolve("rows.json"), "[{\"time\": \"2027-01-08 12:00:00\"}]");
        runCommand(endpoints, "import", "training", "rows", csvFile.toString(), jsonFile.toString());
        runCommand(endpoints, "sql", "training", "FROM rows WHERE id > 0", "--output=json");
        String parquetFile = directory.resolve("rows.parquet").toString();
        runCommand(endpoints, "export", "training", "rows", "--file=" + parquetFile);
        runCommand(endpoints, "import", "training", "rows", parquetFile);
        runCommand(endpoints, "sql", "training", "SELECT count(*) FROM rows");
        runCommand(endpoints, "blocks", "training", "events");
        runCommand(endpoints, "history", "training");
        runCommand(endpoints, "resolve", "training", "--idempotency-key=job");
        runCommand("--store=" + storeUri, "cat", "training", "events");
        System.exit(ExitCodes.SUCCESS);
    }

    private static void runCommand(String... arguments) {
        VarveCommand.executeCommand(new Invocation(OutputStream.nullOutputStream(), System.err), List.of(arguments));
    }
}
