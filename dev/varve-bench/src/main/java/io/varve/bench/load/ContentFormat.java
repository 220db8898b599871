package io.varve.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;

/** The kind of data in a block. A block is a header that identifies it, and a slice of a generated corpus. */
public enum ContentFormat {
    /** Binary trace spans, which compress about 2:1 and are unusually cheap to decompress. */
    SPANS(/* headerBytes= */ 12, /* corpusFactor= */ 6) {
        @Override
        byte[] createCorpus(int length, RandomGenerator random) {
            ByteBuffer rows = ByteBuffer.allocate(length);
            long startNanos = random.nextLong(1L << 60);
            byte[] name = Arrays.copyOf(SPAN_NAME.getBytes(UTF_8), SPAN_NAME_BYTES);
            byte[] ids = new byte[SPAN_ID_BYTES];
            for (int offset = 0; offset + SPAN_BYTES <= length; offset += SPAN_BYTES) {
                startNanos += (long) (random.nextExponential() * 1e7);
                random.nextBytes(ids);
                rows.position(offset).put(ids).put(name).putLong(startNanos);
            }
            return rows.array();
        }

        @Override
        byte[] sliceCorpus(byte[] corpus, int length, RandomGenerator random) {
            int offset = random.nextInt((corpus.length - length) / SPAN_BYTES) * SPAN_BYTES;
            return Arrays.copyOfRange(corpus, offset, offset + length);
        }

        @Override
        void writeHeader(byte[] block, long generatorId, int sequence) {
            ByteBuffer.wrap(block).putLong(generatorId).putInt(sequence);
        }
    },

    /** One JSON object in each line. It compresses about 5:1, and costs zstd several times as much for each stored byte. */
    JSON(/* headerBytes= */ 34, /* corpusFactor= */ 12) {
        @Override
        byte[] createCorpus(int length, RandomGenerator random) {
            ByteBuffer lines = ByteBuffer.allocate(length);
            for (long millis = 1_800_000_000_000L; lines.hasRemaining(); millis += random.nextInt(75)) {
                byte[] line = ("{\"time\":" + millis + ",\"user\":" + random.nextInt(1_000_000) + ",\"event\":\""
                                + EVENTS.get(random.nextInt(EVENTS.size())) + "\",\"amount\":"
                                + random.nextInt(20_000) / 100.0 + ",\"page\":\"/p/" + random.nextInt(5000) + "\"}\n")
                        .getBytes(UTF_8);
                lines.put(line, 0, Math.min(line.length, lines.remaining()));
            }
            return lines.array();
        }

        /** Whole lines follow the header. Spaces at the end of the last one give the block its exact length. */
        @Override
        byte[] sliceCorpus(byte[] corpus, int length, RandomGenerator random) {
            int firstLineOffset =
                    headerBytes + MAX_LINE_BYTES + random.nextInt(corpus.length - length - MAX_LINE_BYTES);
            while (corpus[firstLineOffset - 1] != '\n') {
                firstLineOffset--;
            }
            int offset = firstLineOffset - headerBytes;
            byte[] block = Arrays.copyOfRange(corpus, offset, offset + length);
            int lastNewlineIndex = length - 1;
            while (block[lastNewlineIndex] != '\n') {
                lastNewlineIndex--;
            }
            Arrays.fill(block, lastNewlineIndex, length, (byte) ' ');
            block[length - 1] = '\n';
            return block;
        }

        @Override
        void writeHeader(byte[] block, long generatorId, int sequence) {
            String id = HexFormat.of().toHexDigits(generatorId) + HexFormat.of().toHexDigits(sequence);
            ByteBuffer.wrap(block).put(("{\"id\":\"" + id + "\"}").getBytes(UTF_8));
            // The slice has put the newline after it, or spaces if the block has no other line.
        }
    };

    /** A trace id, a request id, a span id and a parent span id. */
    private static final int SPAN_ID_BYTES = 48;

    /** A fixed-width field. Rows with more text cost the workers 2 to 4 times the CPU for the same stored size. */
    static final int SPAN_NAME_BYTES = 56;

    static final String SPAN_NAME = "POST /v2/orders";
    static final int SPAN_BYTES = SPAN_ID_BYTES + SPAN_NAME_BYTES + Long.BYTES;

    private static final int MAX_LINE_BYTES = 128;
    private static final List<String> EVENTS =
            List.of("checkout", "search", "login", "view_item", "add_to_cart", "logout");

    final int headerBytes;

    /** The corpus is this many times the largest stored size, which exceeds the longest block that calibration makes. */
    final int corpusFactor;

    ContentFormat(int headerBytes, int corpusFactor) {
        this.headerBytes = headerBytes;
        this.corpusFactor = corpusFactor;
    }

    abstract byte[] createCorpus(int length, RandomGenerator random);

    /** Returns a block of {@code length} bytes that still needs its header. */
    abstract byte[] sliceCorpus(byte[] corpus, int length, RandomGenerator random);

    /** Changes only the first {@link #headerBytes} bytes of {@code block}. */
    abstract void writeHeader(byte[] block, long generatorId, int sequence);
}
