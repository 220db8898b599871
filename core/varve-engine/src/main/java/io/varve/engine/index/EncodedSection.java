package io.varve.engine.index;

import io.varve.engine.format.SectionLayout;
import java.util.ArrayList;
import java.util.List;

/** A section in memory that has no file yet. */
final class EncodedSection {
    final Family family;
    final List<byte[]> pages = new ArrayList<>();
    final byte[] startKey;
    byte[] endKey = ByteArrays.EMPTY;
    byte[] footer = ByteArrays.EMPTY;
    List<byte[]> filterParts = List.of();
    final SectionLayout.Builder layout = SectionLayout.newBuilder();

    EncodedSection(Family family, byte[] startKey) {
        this.family = family;
        this.startKey = startKey;
    }

    int getSize() {
        return Section.computeSize(layout);
    }
}
