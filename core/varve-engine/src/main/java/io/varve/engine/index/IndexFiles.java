package io.varve.engine.index;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.protobuf.ByteString;
import io.varve.engine.format.IndexManifest;
import io.varve.engine.format.SectionLayout;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.ObjectFormat;
import java.util.List;

/** Verifies whole index files against a manifest, for a copy that does not decode them. Thread-safe. */
public final class IndexFiles {
    private final ListMultimap<String, SectionLayout> layoutsByName =
            MultimapBuilder.treeKeys().arrayListValues().build();

    public IndexFiles(IndexManifest manifest) {
        manifest.getRunsList().stream()
                .flatMap(run -> run.getSectionsList().stream())
                .forEach(section -> layoutsByName.put(
                        IndexFile.fromManifest(manifest, section).getRelativeKey(), section.getLayout()));
    }

    /** Returns the files' keys, relative to the shard prefix. */
    public List<String> getNames() {
        return List.copyOf(layoutsByName.keySet());
    }

    /** Returns a hash of all that {@link #verifyFile} expects of the file {@code name}. */
    public long hashLayouts(String name) {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        layoutsByName.get(name).forEach(layout -> hash.putByteArray(layout.toByteArray()));
        return hash.getAsLong();
    }

    /** Checks each section of the file {@code name} in {@code body}, which was read from {@code key}. No later manifest names other bytes. */
    public void verifyFile(String name, String key, ByteString body) {
        for (SectionLayout layout : layoutsByName.get(name)) {
            SectionFooter footer = new SectionFooter(verifyRange(
                            key,
                            body,
                            layout.getOffset() + layout.getPagesSize(),
                            layout.getFooterSize(),
                            layout.getFooterChecksum())
                    .toByteArray());
            Section.listFilterExtents(key, layout)
                    .forEach(part -> verifyRange(key, body, part.offset(), part.size(), part.checksum()));
            for (int pageIndex = 0; footer.getPageOffset(pageIndex) < layout.getPagesSize(); pageIndex++) {
                verifyRange(
                        key,
                        body,
                        layout.getOffset() + footer.getPageOffset(pageIndex),
                        footer.getPageSize(pageIndex),
                        footer.getChecksum(pageIndex));
            }
        }
    }

    private static ByteString verifyRange(String key, ByteString body, int offset, int size, int checksum) {
        if (body.size() - offset < size) {
            throw new CorruptObjectException(key, "is truncated: read " + body.size() + " bytes of " + (offset + size));
        }
        return ObjectFormat.verifyRange(
                key, body.substring(offset, offset + size).asReadOnlyByteBuffer(), size, checksum);
    }
}
