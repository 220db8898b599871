package io.varve.client;

/** A block that only one of two versions contains: the second if {@code added}, otherwise the first. */
public record BlockChange(boolean added, BlockInfo block) {}
