package io.varve.engine.state;

/**
 * The pack that the next inline block joins.
 *
 * @param position the log position of the decision with its first block. All packs before it have been registered
 * @param byteCount the size of its blocks so far
 */
public record OpenPack(long position, String name, int byteCount) {}
