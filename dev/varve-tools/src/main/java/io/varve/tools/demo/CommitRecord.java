package io.varve.tools.demo;

/**
 * What a worker was told about one commit.
 *
 * @param label the unique text from which the commit's block is derived
 * @param version the acknowledged version, or zero
 */
public record CommitRecord(String database, String label, State state, long version) {
    /** The answer that the client gave. */
    public enum State {
        COMMITTED,
        REPLAYED,
        REJECTED,
        UNCERTAIN
    }

    public boolean isAcknowledged() {
        return state == State.COMMITTED || state == State.REPLAYED;
    }

    String formatLine() {
        return database + " " + label + " " + state + " " + version;
    }

    static CommitRecord parseLine(String line) {
        String[] fields = line.split(" ", -1);
        return new CommitRecord(fields[0], fields[1], State.valueOf(fields[2]), Long.parseLong(fields[3]));
    }
}
