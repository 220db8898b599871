package io.varve.storage;

/**
 * Computes the CRC-32C of a concatenation from those of its parts, without reading them.
 *
 * <p>A checksum is a polynomial over GF(2), with the coefficient of x^0 in the highest bit. Appending n bytes multiplies it by x^(8n)
 * modulo the generator, and adds the checksum of those bytes.
 */
public final class Checksums {
    private static final int GENERATOR = 0x82F63B78;
    private static final int ONE = 1 << 31;

    /** Entry [i][d] is x^(8n) for n = d * 256^i, so a size needs one multiplication for each of its bytes. */
    private static final int[][] FACTORS = computeFactors();

    private Checksums() {}

    /** Returns the checksum of the bytes of {@code first}, followed by the {@code secondSize} bytes of {@code second}. */
    public static int combineChecksums(int first, int second, int secondSize) {
        int shifted = first;
        for (int index = 0, size = secondSize; size != 0; index++, size >>>= Byte.SIZE) {
            shifted = multiplyPolynomials(shifted, FACTORS[index][size & 0xFF]);
        }
        return shifted ^ second;
    }

    private static int multiplyPolynomials(int left, int right) {
        int product = 0;
        for (int terms = right, multiple = left; terms != 0; terms <<= 1) {
            product ^= multiple & (terms >> 31);
            multiple = (multiple >>> 1) ^ (GENERATOR & -(multiple & 1));
        }
        return product;
    }

    private static int[][] computeFactors() {
        int[][] factors = new int[Integer.BYTES][256];
        int base = ONE >>> Byte.SIZE;
        for (int[] row : factors) {
            int power = ONE;
            for (int digit = 0; digit < row.length; digit++) {
                row[digit] = power;
                power = multiplyPolynomials(power, base);
            }
            base = power;
        }
        return factors;
    }
}
