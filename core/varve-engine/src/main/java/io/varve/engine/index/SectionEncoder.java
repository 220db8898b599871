package io.varve.engine.index;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Encodes a sorted stream of entries as sections of bounded size. It runs on the background executor. */
final class SectionEncoder {
    private final Family family;
    private final EntryCursor entries;
    private final Predicate<IndexEntry> isKept;
    private final IndexOptions options;
    private final boolean hasVersions;
    private final List<EncodedSection> sections = new ArrayList<>();
    private PageBuilder page = new PageBuilder();
    private SectionFooter.Encoder footer;
    private @Nullable EncodedSection currentSection;
    private long[] keyHashes = new long[64];
    private int keyCount;
    private long pageMinVersion = Long.MAX_VALUE;
    private long pageMaxVersion;
    private boolean isExhausted;

    SectionEncoder(Family family, EntryCursor entries, Predicate<IndexEntry> isKept, IndexOptions options) {
        this.entries = entries;
        this.isKept = isKept;
        this.family = family;
        this.options = options;
        this.hasVersions = family.access == Family.Access.VERSION_BOUNDED;
        this.footer = new SectionFooter.Encoder(hasVersions);
    }

    static List<EncodedSection> encodeSections(
            Family family, EntryCursor entries, boolean keepTombstones, IndexOptions options) {
        return encodeSections(family, entries, entry -> keepTombstones || !entry.isTombstone(), options);
    }

    static List<EncodedSection> encodeSections(
            Family family, EntryCursor entries, Predicate<IndexEntry> isKept, IndexOptions options) {
        SectionEncoder encoder = new SectionEncoder(family, entries, isKept, options);
        List<EncodedSection> encoded = new ArrayList<>();
        while (!encoder.isExhausted()) {
            encoded.addAll(encoder.encodeNextSections());
        }
        return encoded;
    }

    boolean isExhausted() {
        return isExhausted;
    }

    /** Encodes entries until a section is complete or no entry remains. */
    List<EncodedSection> encodeNextSections() {
        sections.clear();
        while (sections.isEmpty() && !isExhausted) {
            isExhausted = !entries.next();
            if (isExhausted) {
                finishCurrentSection();
            } else if (isKept.test(entries)) {
                // The key range of its own section keeps the reads and merges of neighboring keys from loading a large
                // value.
                boolean isLarge = entries.valueLength >= options.fileBytes() / 2;
                if (isLarge) {
                    finishCurrentSection();
                }
                addEntry(entries);
                if (isLarge) {
                    finishCurrentSection();
                    page = new PageBuilder();
                }
            }
        }
        return List.copyOf(sections);
    }

    private void finishCurrentSection() {
        if (currentSection != null) {
            finishSection(currentSection);
        }
    }

    private void addEntry(IndexEntry entry) {
        EncodedSection section = currentSection;
        if (section == null) {
            section = new EncodedSection(family, entry.copyKey());
            currentSection = section;
        }
        page.addEntry(entry);
        if (keyCount == keyHashes.length) {
            keyHashes = Arrays.copyOf(keyHashes, 2 * keyCount);
        }
        keyHashes[keyCount++] = entry.hashKey();
        if (entry.isTombstone()) {
            section.layout.setHasTombstones(true);
        }
        if (hasVersions) {
            // No scan may skip the page of a tombstone.
            pageMinVersion = Math.min(pageMinVersion, entry.isTombstone() ? 0 : entry.getVersion());
            pageMaxVersion = Math.max(pageMaxVersion, entry.isTombstone() ? Long.MAX_VALUE : entry.getVersion());
        }
        if (page.getSize() >= options.pageBytes()) {
            finishPage(section);
            // A merge step may exceed fileBytes, and splitting there would leave a small remainder.
            if (footer.getPagesSize() >= 2 * options.fileBytes()) {
                finishSection(section);
            }
        }
    }

    private void finishPage(EncodedSection section) {
        byte[] bytes = page.finishPage();
        if (hasVersions && (section.pages.isEmpty() || pageMinVersion < section.layout.getMinVersion())) {
            section.layout.setMinVersion(pageMinVersion);
        }
        section.pages.add(bytes);
        section.layout.setMaxVersion(Math.max(section.layout.getMaxVersion(), pageMaxVersion));
        footer.addPage(bytes, page.copyLastKey(), pageMinVersion, pageMaxVersion);
        pageMinVersion = Long.MAX_VALUE;
        pageMaxVersion = 0;
    }

    private void finishSection(EncodedSection section) {
        if (page.getSize() > 0) {
            finishPage(section);
        }
        int bitsPerKey = family.access == Family.Access.POINT
                ? BloomFilter.PRECISE_BITS_PER_KEY
                : BloomFilter.DEFAULT_BITS_PER_KEY;
        List<byte[]> filters = BloomFilter.buildParts(keyHashes, keyCount, bitsPerKey, options.pageBytes());
        // A lookup then loads one page's worth of a large filter, and the footer only if that accepts the key.
        boolean hasParts = filters.size() > 1;
        section.footer = footer.encodeFooter(hasParts ? BloomFilter.buildAcceptingFilter() : filters.get(0));
        if (hasParts) {
            section.filterParts = filters;
            section.layout
                    .setFilterPartSize(filters.get(0).length)
                    .addAllFilterPartChecksums(Lists.transform(filters, ByteArrays::computeChecksum));
        }
        section.endKey = ByteArrays.getSuccessor(page.copyLastKey());
        section.layout
                .setPagesSize(footer.getPagesSize())
                .setFooterSize(section.footer.length)
                .setFooterChecksum(ByteArrays.computeChecksum(section.footer));
        sections.add(section);
        currentSection = null;
        footer = new SectionFooter.Encoder(hasVersions);
        keyCount = 0;
    }
}
