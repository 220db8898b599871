package io.varve.bench.load;

import static java.util.Objects.requireNonNull;

import io.varve.protocol.BlockCodec;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Makes unique blocks of trace spans that compress about 2:1, to a given stored size. A block is a unique header
 * and a random slice of a corpus, so making one costs a copy. Instances are thread-safe.
 */
public final class BlockGenerator {
    /** A trace id, a request id, a span id and a parent span id. */
    private static final int ID_BYTES = 48;

    /** A fixed-width field. Rows with more text cost the workers 2 to 4 times the CPU for the same stored size. */
    static final int NAME_BYTES = 56;

    static final String SPAN_NAME = "POST /v2/orders";

    static final int ROW_BYTES = ID_BYTES + NAME_BYTES + Long.BYTES;
    private static final int HEADER_BYTES = 12;
    private static final int CALIBRATION_BYTES = 256 << 10;

    private final long generatorId;
    private final byte[] corpus;

    /** Measured uncompressed lengths, by mean stored size. */
    private final NavigableMap<Double, Integer> lengths = new TreeMap<>();

    public BlockGenerator(int maxStoredBytes, RandomGenerator random) {
        generatorId = random.nextLong();
        corpus = createCorpus(Math.max(4 << 20, 6 * maxStoredBytes), random);
        double storedBytes = 0;
        for (int length = 2 * HEADER_BYTES; storedBytes <= maxStoredBytes; length += length / 2) {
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

    private byte[] sliceCorpus(int sequence, int length) {
        int offset =
                new SplittableRandom(generatorId + sequence).nextInt((corpus.length - length) / ROW_BYTES) * ROW_BYTES;
        byte[] block = Arrays.copyOfRange(corpus, offset, offset + length);
        ByteBuffer.wrap(block).putLong(generatorId).putInt(sequence);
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

    private static byte[] createCorpus(int length, RandomGenerator random) {
        ByteBuffer rows = ByteBuffer.allocate(length);
        long startNanos = random.nextLong(1L << 60);
        byte[] name = Arrays.copyOf(SPAN_NAME.getBytes(StandardCharsets.UTF_8), NAME_BYTES);
        byte[] ids = new byte[ID_BYTES];
        for (int offset = 0; offset + ROW_BYTES <= length; offset += ROW_BYTES) {
            startNanos += (long) (random.nextExponential() * 1e7);
            random.nextBytes(ids);
            rows.position(offset).put(ids).put(name).putLong(startNanos);
        }
        return rows.array();
    }
}
