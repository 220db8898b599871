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
    /** The main window. The next three stages are the optional {@link FaultWindows}. */
    WINDOW("loading"),
    PREEMPT_WINDOW("loading"),
    PAUSE_KILL_WINDOW("loading"),
    FAULT_WINDOW("loading"),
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

    boolean hasFixedDuration() {
        return state.equals(WINDOW.state);
    }

    boolean isOptional() {
        return hasFixedDuration() && this != WARM_UP && this != WINDOW;
    }

    /** Returns the name of the setting that holds the duration of an optional window. */
    String getDurationField() {
        return getField() + "_seconds";
    }

    /** Returns the name of this window's file whose name for the main window is {@code mainFileName}. */
    String getFileName(String mainFileName) {
        return this == WINDOW ? mainFileName : getField() + "-" + mainFileName;
    }
}
