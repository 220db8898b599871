package io.varve.engine.index;

import java.util.Arrays;

/** Decodes the entries of a page whose checksum has been verified. */
class PageCursor extends EntryCursor {
    private int entriesSize;

    /** Moves to the first entry of {@code page} whose key is at least {@code key}, and returns whether there is one. */
    final boolean seekKey(byte[] page, byte[] key) {
        buffer = page;
        entriesSize = ByteArrays.getInt(page, page.length - Integer.BYTES);
        int low = 0;
        int high = (page.length - entriesSize) / Integer.BYTES - 2;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            // Skips the shared length, which is zero at a restart point, and the value length.
            position = getRestartOffset(middle) + 1;
            int length = readVarint();
            readVarint();
            if (Arrays.compareUnsigned(page, position, position + length, key, 0, key.length) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        position = getRestartOffset(low);
        while (decodeNextEntry()) {
            if (compareKey(key) >= 0) {
                return true;
            }
        }
        return false;
    }

    @Override
    boolean next() {
        return decodeNextEntry();
    }

    private int getRestartOffset(int restartIndex) {
        return ByteArrays.getInt(buffer, entriesSize + restartIndex * Integer.BYTES);
    }

    private boolean decodeNextEntry() {
        if (position >= entriesSize) {
            return false;
        }
        int sharedLength = readVarint();
        int suffixLength = readVarint();
        valueLength = readVarint() - 1;
        setKeySuffix(sharedLength, buffer, position, suffixLength);
        skipToNextEntry(suffixLength);
        return true;
    }
}
