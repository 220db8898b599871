package io.varve.verify.simulation;

/** A class of scripted tests that {@link MutationDetector} can run. */
interface Scenario {
    default void checkInvariants() {}
}
