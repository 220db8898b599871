package io.varve.bench.machines;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The machines of a run, in the order of the file of addresses that all of them have. */
public record MachineList(List<Machine> all) {
    static final String STORE_ROLE = "store";
    static final String HOST_ROLE = "host";

    /** A store runs a simulator at {@code address}. A host runs a node there, and workers. */
    public record Machine(int index, String role, String address) {
        boolean isStore() {
            return role.equals(STORE_ROLE);
        }

        URI getSimulatorUri() {
            return URI.create("http://" + address);
        }
    }

    public static MachineList readFile(Path file) throws IOException {
        checkArgument(Files.isRegularFile(file), "--machines is %s, which is not a file", file);
        List<Machine> all = new ArrayList<>();
        for (String line : Files.readAllLines(file)) {
            List<String> words =
                    Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList(line);
            checkArgument(
                    words.size() == 2
                            && List.of(STORE_ROLE, HOST_ROLE).contains(words.get(0))
                            && HostAndPort.fromString(words.get(1)).hasPort(),
                    "%s has the line '%s'; expected 'store HOST:PORT' or 'host HOST:PORT'",
                    file,
                    line);
            checkArgument(
                    all.stream().noneMatch(machine -> machine.address().equals(words.get(1))),
                    "%s has the address %s twice",
                    file,
                    words.get(1));
            all.add(new Machine(all.size(), words.get(0), words.get(1)));
        }
        MachineList machines = new MachineList(List.copyOf(all));
        checkArgument(
                !machines.getStores().isEmpty() && !machines.getHosts().isEmpty(),
                "%s needs at least one store and one host",
                file);
        return machines;
    }

    public List<Machine> getHosts() {
        return all.stream().filter(machine -> !machine.isStore()).toList();
    }

    List<Machine> getStores() {
        return all.stream().filter(Machine::isStore).toList();
    }

    /** Returns the URI of {@code bucket}, partitioned over {@code stores}.  They stand in for Amazon S3. */
    static URI createBucketUri(String bucket, List<Machine> stores) {
        return URI.create("s3://" + bucket + "?region=us-east-1&endpoint="
                + stores.stream()
                        .map(store -> store.getSimulatorUri().toString())
                        .collect(Collectors.joining(","))
                + "&managed=true");
    }
}
