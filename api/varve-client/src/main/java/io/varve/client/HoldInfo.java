package io.varve.client;

import java.time.Duration;

/** A {@linkplain Database#setHold hold}, which keeps {@code version} and all later ones for at least {@code remainingTime}. */
public record HoldInfo(String name, long version, Duration remainingTime) {}
