package io.varve.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.engine.store.CorruptObjectException;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class ZoneOwnerTest {
    @Test
    void noInvertedBitNamesAnotherOwner() {
        byte[] text = ZoneOwner.formatText(0x664ed705676909f5L, 7).getBytes(UTF_8);
        assertThat(decodeText(text)).isEqualTo(new ZoneOwner(0x664ed705676909f5L, 7, "token"));

        for (int bit = 0; bit < Byte.SIZE * text.length; bit++) {
            byte[] damaged = text.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThatThrownBy(() -> decodeText(damaged)).isInstanceOf(CorruptObjectException.class);
        }
    }

    private static ZoneOwner decodeText(byte[] text) {
        return ZoneOwner.decodeOwner(new StoredObject(ByteBuffer.wrap(text), "token", text.length));
    }
}
