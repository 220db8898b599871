package io.varve.bench.load;

import static java.util.Objects.requireNonNull;

import io.varve.protocol.BlockCodec;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Makes unique blocks of a given stored size. A block is a unique header and a random slice of a corpus, so making one
 * costs a copy. Instances are thread-safe.
 */
public final class BlockGenerator {
    private static final int MIN_SLICE_BYTES = 12;
    private static final int CALIBRATION_BYTES = 256 << 10;

    private final ContentFormat format;
    private final long generatorId;
    private final byte[] corpus;

    /** Measured uncompressed lengths, by mean stored size. */
    private final NavigableMap<Double, Integer> lengths = new TreeMap<>();

    public BlockGenerator(int maxStoredBytes, RandomGenerator random) {
        this(ContentFormat.SPANS, maxStoredBytes, random);
    }

    public BlockGenerator(ContentFormat format, int maxStoredBytes, RandomGenerator random) {
        this.format = format;
        generatorId = random.nextLong();
        corpus = format.createCorpus(Math.max(4 << 20, format.corpusFactor * maxStoredBytes), random);
        double storedBytes = 0;
        for (int length = format.headerBytes + MIN_SLICE_BYTES; storedBytes <= maxStoredBytes; length += length / 2) {
            storedBytes = measureStoredBytes(length);
            lengths.put(storedBytes, length);
        }
    }

    /** Blocks with different {@code sequence} values differ. */
    public byte[] createBlock(int sequence, int storedBytes) {
        Map.Entry<Double, Integer> lower = requireNonNull(lengths.floorEntry((double) storedBytes));
        Map.Entry<Double, Integer> upper = requireNonNull(lengths.higherEntry((double) storedBytes));
        double fraction = (storedBytes - lower.getKey()) / (upper.getKey() - lower.getKey());
        return sliceCorpus(
                sequence, lower.getValue() + (int) Math.round(fraction * (upper.getValue() - lower.getValue())));
    }

    /** Makes {@code block} differ from every block with another {@code sequence}. */
    void writeHeader(byte[] block, int sequence) {
        format.writeHeader(block, generatorId, sequence);
    }

    int getHeaderBytes() {
        return format.headerBytes;
    }

    private byte[] sliceCorpus(int sequence, int length) {
        byte[] block = format.sliceCorpus(corpus, length, new SplittableRandom(generatorId + sequence));
        writeHeader(block, sequence);
        return block;
    }

    private double measureStoredBytes(int length) {
        return IntStream.range(0, Math.max(1, Math.min(100, CALIBRATION_BYTES / length)))
                .map(sequence -> BlockCodec.compressBlock(sliceCorpus(sequence, length))
                        .getData()
                        .size())
                .average()
                .orElseThrow();
    }
}
