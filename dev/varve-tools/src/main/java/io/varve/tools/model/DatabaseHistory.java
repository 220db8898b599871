package io.varve.tools.model;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What the clients of one database committed and read. Afterwards the commits are executed on the model in the order of
 * their versions, and each read is compared with it. A version that no commit claims is a compaction, and must change
 * nothing. Thread-safe.
 */
final class DatabaseHistory {
    /** Computes the next version from all {@code earlier} ones. It throws {@link ModelViolation} if there is none. */
    interface Transition {
        DatabaseState computeState(List<DatabaseState> earlier);
    }

    private record Commit(String description, Transition transition) {}

    /** {@code check} receives the versions up to the one that was read. */
    private record Read(String description, Consumer<List<DatabaseState>> check) {}

    private final Map<Long, Commit> commits = new TreeMap<>();
    private final ListMultimap<Long, Read> reads = ArrayListMultimap.create();
    private final long firstVersion;
    private long latestVersion;

    DatabaseHistory(long firstVersion) {
        this.firstVersion = firstVersion;
        latestVersion = firstVersion;
    }

    /** Returns the highest version that a client has seen, which every later read of the latest version includes (P1). */
    synchronized long getLatestVersion() {
        return latestVersion;
    }

    synchronized void recordCommit(String description, long version, Transition transition) {
        Commit other = commits.put(version, new Commit(description, transition));
        if (other != null) {
            throw new ModelViolation("Version %s was made by both %s and %s", version, other.description, description);
        }
        latestVersion = Math.max(latestVersion, version);
    }

    synchronized void recordCheck(String description, long version, Consumer<List<DatabaseState>> check) {
        reads.put(version, new Read(description, check));
        latestVersion = Math.max(latestVersion, version);
    }

    void recordRead(String description, long version, Object actual, Function<DatabaseState, Object> expectation) {
        recordCheck(description, version, states -> {
            Object expected = expectation.apply(states.get((int) version));
            if (!actual.equals(expected)) {
                throw new ModelViolation("it returned %s; expected %s", actual, expected);
            }
        });
    }

    /** Throws the {@link ModelViolation} of the earliest version that has one. Returns the latest state. */
    synchronized DatabaseState compareWithModel(DatabaseState firstState) {
        // The index of a state is its version.
        List<DatabaseState> states = new ArrayList<>(Collections.nCopies((int) firstVersion, firstState));
        for (long version = firstVersion; version <= latestVersion; version++) {
            Commit commit = commits.get(version);
            String step = commit == null ? "" : commit.description;
            try {
                DatabaseState previous = states.isEmpty() ? firstState : states.get(states.size() - 1);
                states.add(commit == null ? previous : commit.transition.computeState(states));
                for (Read read : reads.get(version)) {
                    step = read.description;
                    read.check.accept(states);
                }
            } catch (ModelViolation e) {
                throw new ModelViolation(
                        "Version %s, %s: %s. The last commits:%s",
                        version, step, String.valueOf(e.getMessage()), describeCommits(version));
            }
        }
        return DatabaseState.getLatest(states);
    }

    private String describeCommits(long lastVersion) {
        return commits.entrySet().stream()
                .filter(entry -> entry.getKey() <= lastVersion && entry.getKey() > lastVersion - 12)
                .map(entry -> "\n    " + entry.getKey() + ": " + entry.getValue().description)
                .collect(Collectors.joining());
    }
}
