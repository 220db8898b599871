package io.varve.bench.machines;

import java.util.Locale;

/** The parts of a machine's run that its report times. A wait for other machines between two of them belongs to neither. */
enum Stage {
    /** From the start of the process until its simulator listens, or until a host reaches the first one. */
    START("starting"),
    /** Until the host's node knows all others, and a leader of each shard. */
    JOIN("joining"),
    /** Creating the host's share of the databases, and starting its workers. */
    CREATE_DATABASES("preparing"),
    WARM_UP("loading"),
    WINDOW("loading"),
    DRAIN("draining"),
    /** Writing the host's records for the verifiers. */
    EXCHANGE("verifying"),
    VERIFICATION("verifying");

    /** The report's {@code state} during this stage. */
    final String state;

    Stage(String state) {
        this.state = state;
    }

    String getField() {
        return name().toLowerCase(Locale.ROOT);
    }
}
