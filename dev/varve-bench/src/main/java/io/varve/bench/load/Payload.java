package io.varve.bench.load;

/**
 * How the blocks of a load are made and kept.
 *
 * @param usesPrecompression whether workers compress their data before the run
 * @param discardsBodies whether the store keeps only a sample of the blocks that are more than a few seconds old
 */
public record Payload(ContentFormat format, boolean usesPrecompression, boolean discardsBodies) {
    public static final Payload DEFAULT = new Payload(ContentFormat.SPANS, false, false);
}
