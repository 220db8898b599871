package io.varve.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.protocol.SectionedFrame.FlatSection;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SectionedFrameTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {BufferLayout.STRINGS, BufferLayout.OPAQUE, 1, 2, 4, 8, 16, 32})
    void decodesWhatItEncodedAndRefusesOrSurvivesDamage(int width) {
        for (int round = 0; round < 100; round++) {
            long[] values = createValues(1 + random.nextInt(round % 5 == 0 ? 10_000 : 100));
            byte[] content = writeValues(values, width);
            byte[] frame = SectionedFrame.encodeContent(
                    content, List.of(List.of(new BufferLayout(content.length, width, values.length))));

            assertThat(decodeFrame(frame, content)).isEqualTo(content);
            for (int attempt = 0; attempt < 10; attempt++) {
                try {
                    assertThat(decodeFrame(damageFrame(frame), content)).isEqualTo(content);
                } catch (IllegalArgumentException e) {
                    assertThat(e).hasMessageMatching(".*(malformed|content hash).*");
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {BufferLayout.STRINGS, 1, 2, 4, 8, 16})
    void decodesSelectedValues(int width) {
        int decodedCount = 0;
        for (int round = 0; round < 100; round++) {
            long[] values = createValues(1 + random.nextInt(round % 5 == 0 ? 10_000 : 100));
            byte[] content = writeValues(values, width);
            BufferLayout bitmap = new BufferLayout(0, BufferLayout.OPAQUE, 0);
            BufferLayout layout = new BufferLayout(content.length, width, values.length);
            ByteString frame =
                    ByteString.copyFrom(SectionedFrame.encodeContent(content, List.of(List.of(bitmap, layout))));
            SectionedFrame.Section section =
                    new SectionedFrame(frame).getSections().get(0);
            ByteString stored = frame.substring(section.offset());
            int step = 1 + random.nextInt(20);
            int[] indexes = IntStream.range(0, values.length)
                    .filter(index -> index == values.length - 1 || random.nextInt(step) == 0)
                    .toArray();

            Optional<FlatSection> decoded = SectionedFrame.decodeValues(section, stored, bitmap, layout, indexes);

            if (decoded.isPresent()) {
                decodedCount++;
                ByteString actual = ByteString.EMPTY;
                for (ByteBuffer buffer : decoded.get().values().toBuffers()) {
                    actual = actual.concat(ByteString.copyFrom(
                            Arrays.copyOf(ByteString.copyFrom(buffer).toByteArray(), (buffer.limit() + 7) & -8)));
                }
                long[] expected =
                        Arrays.stream(indexes).mapToLong(index -> values[index]).toArray();
                assertThat(actual.toByteArray()).isEqualTo(writeValues(expected, width));
            }
            BufferLayout otherLayout = new BufferLayout(content.length, width, values.length + 1);
            assertThat(SectionedFrame.decodeValues(section, stored, bitmap, otherLayout, indexes))
                    .isEmpty();
        }
        // Only a dictionary of wide values has no such form.
        assertThat(decodedCount).isGreaterThanOrEqualTo(width == 16 ? 30 : 100);
    }

    /** Mixes constant, ascending, repeating and random values of any bit count. */
    private long[] createValues(int count) {
        int shift = random.nextInt(64);
        long[] distinct = random.longs(1L << random.nextInt(15))
                .map(value -> value >> shift)
                .toArray();
        long[] values = random.ints(count, 0, distinct.length)
                .mapToLong(index -> distinct[index])
                .toArray();
        if (random.nextBoolean()) {
            Arrays.parallelPrefix(values, Long::sum);
        }
        return values;
    }

    private static byte[] writeValues(long[] values, int width) {
        ByteBuffer buffer = ByteBuffer.allocate(40 * values.length + 16).order(ByteOrder.LITTLE_ENDIAN);
        int start = width == BufferLayout.STRINGS ? (values.length + 2) / 2 * 8 : 0;
        buffer.position(start);
        for (int index = 0; index < values.length; index++) {
            int size = width == BufferLayout.STRINGS ? Math.floorMod(values[index], 20) : Math.max(1, width);
            for (int offset = 0; offset < size; offset++) {
                buffer.put((byte) (values[index] >> (8 * offset + offset / 8)));
            }
            if (width == BufferLayout.STRINGS) {
                buffer.putInt(4 * (index + 1), buffer.position() - start);
            }
        }
        return Arrays.copyOf(buffer.array(), (buffer.position() + 7) & -8);
    }

    /** Changes one byte of the only section, and corrects its checksum. */
    private byte[] damageFrame(byte[] frame) {
        int start = new SectionedFrame(ByteString.copyFrom(frame))
                .getSections()
                .get(0)
                .offset();
        byte[] damaged = frame.clone();
        damaged[start + random.nextInt(Math.min(60, frame.length - start))] = (byte) random.nextInt();
        CRC32C checksum = new CRC32C();
        checksum.update(damaged, start, frame.length - start);
        ByteBuffer.wrap(damaged).order(ByteOrder.LITTLE_ENDIAN).putInt(start - 4, (int) checksum.getValue());
        return damaged;
    }

    private static byte[] decodeFrame(byte[] frame, byte[] expected) {
        byte[] content = new byte[expected.length];
        Arrays.fill(content, (byte) 0x55);
        BlockCodec.decompressFrame(
                "The frame", ByteString.copyFrom(frame), content.length, BlockCodec.hashContent(expected), content);
        return content;
    }
}
