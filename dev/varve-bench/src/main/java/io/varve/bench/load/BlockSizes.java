package io.varve.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.random.RandomGenerator;

/** A distribution of stored, that is compressed, block sizes. */
public record BlockSizes(Shape shape, int lowBytes, int highBytes) {
    public static final int MIN_BYTES = 64;

    /** Leaves 1% below the limit, because the compressed size of a block varies around its nominal size. */
    public static final int MAX_BYTES = (4 << 20) / 100 * 99;

    public static final int MAX_MEDIUM_BYTES = 512 << 10;

    private static final double NORMAL_P99 = 2.326;
    private static final double MEDIUM_SHARE = 0.09;
    private static final double LARGE_SHARE = 0.01;

    public enum Shape {
        /** The bounds are the median and the 99th percentile. */
        LOGNORMAL,
        /** The bounds are the minimum and the maximum. */
        LOG_UNIFORM,
        /** 90% have the lower bound. 9% are log-uniform up to {@link #MAX_MEDIUM_BYTES}, and 1% from there to the upper bound. */
        MIXED
    }

    public BlockSizes {
        checkArgument(
                lowBytes >= MIN_BYTES && lowBytes <= highBytes && highBytes <= MAX_BYTES,
                "Block sizes are %s to %s bytes; expected a range within %s to %s",
                lowBytes,
                highBytes,
                MIN_BYTES,
                MAX_BYTES);
    }

    public static BlockSizes ofFixed(int bytes) {
        return new BlockSizes(Shape.LOG_UNIFORM, bytes, bytes);
    }

    int sampleBytes(RandomGenerator random) {
        if (shape == Shape.MIXED) {
            double draw = random.nextDouble();
            return draw >= LARGE_SHARE + MEDIUM_SHARE
                    ? lowBytes
                    : (draw < LARGE_SHARE ? getLargeSizes() : getMediumSizes()).sampleBytes(random);
        }
        double exponent = shape == Shape.LOGNORMAL ? random.nextGaussian() / NORMAL_P99 : random.nextDouble();
        return (int) Math.max(MIN_BYTES, Math.min(MAX_BYTES, lowBytes * Math.exp(exponent * getLogRatio())));
    }

    public double getMeanBytes() {
        if (shape == Shape.MIXED) {
            return (1 - MEDIUM_SHARE - LARGE_SHARE) * lowBytes
                    + MEDIUM_SHARE * getMediumSizes().getMeanBytes()
                    + LARGE_SHARE * getLargeSizes().getMeanBytes();
        }
        if (shape == Shape.LOGNORMAL) {
            return lowBytes * Math.exp(Math.pow(getLogRatio() / NORMAL_P99, 2) / 2);
        }
        return lowBytes == highBytes ? lowBytes : (highBytes - lowBytes) / getLogRatio();
    }

    private BlockSizes getMediumSizes() {
        return new BlockSizes(Shape.LOG_UNIFORM, lowBytes, MAX_MEDIUM_BYTES);
    }

    private BlockSizes getLargeSizes() {
        return new BlockSizes(Shape.LOG_UNIFORM, MAX_MEDIUM_BYTES, highBytes);
    }

    private double getLogRatio() {
        return Math.log((double) highBytes / lowBytes);
    }
}
