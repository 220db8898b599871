package io.varve.engine.state;

/**
 * A pack that an inline block can join.
 *
 * @param position the log position of the decision with its first block
 * @param byteCount the size of its blocks so far
 */
public record OpenPack(long position, String name, int byteCount) {}
