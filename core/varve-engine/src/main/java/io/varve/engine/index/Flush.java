package io.varve.engine.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes a frozen memory table in steps of bounded size, so that its encoded copies are never in memory together. */
final class Flush {
    private final SectionWriter writer;
    private final IndexOptions options;
    private final List<Section> writtenSections = new ArrayList<>();

    // Used by one step at a time, on the background executor.
    private final Queue<Supplier<SectionEncoder>> remainingFamilies = new ArrayDeque<>();
    private @Nullable SectionEncoder encoder;

    Flush(Index index, MemoryTable table, SectionWriter writer, IndexOptions options) {
        this.writer = writer;
        this.options = options;
        for (Family family : Family.ALL) {
            if (table.getFamily(family).getKeyCount() > 0) {
                KeyOrder order = table.getFamily(family).getOrder().copy();
                boolean keepTombstones = !index.runs.getRuns(family).isEmpty();
                remainingFamilies.add(() -> new SectionEncoder(
                        family, order.openCursor(), entry -> keepTombstones || !entry.isTombstone(), options));
            }
        }
    }

    /** Writes all sections, and then passes them to {@code installer} on the event loop. */
    CompletableFuture<Void> writeSections(Consumer<List<Section>> installer) {
        return writer.writeSections(this::encodeStep, true, sections -> {
                    writtenSections.addAll(sections);
                    if (isEncoded()) {
                        installer.accept(writtenSections);
                    }
                })
                .thenCompose(
                        ignored -> isEncoded() ? CompletableFuture.completedFuture(null) : writeSections(installer));
    }

    /** Returns the sections of the finished steps, whose files no run names yet. */
    List<Section> getWrittenSections() {
        return writtenSections;
    }

    private boolean isEncoded() {
        return encoder == null && remainingFamilies.isEmpty();
    }

    private List<EncodedSection> encodeStep() {
        List<EncodedSection> sections = new ArrayList<>();
        for (long byteCount = 0; byteCount < options.getFlushStepBytes() && !isEncoded(); ) {
            SectionEncoder current =
                    encoder == null ? remainingFamilies.remove().get() : encoder;
            for (EncodedSection section : current.encodeNextSections()) {
                sections.add(section);
                byteCount += section.getSize();
            }
            encoder = current.isExhausted() ? null : current;
        }
        return sections;
    }
}
