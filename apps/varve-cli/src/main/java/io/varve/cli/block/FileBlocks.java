package io.varve.cli.block;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.AbstractIterator;
import io.varve.cli.command.BlockingInput;
import io.varve.cli.command.ProducerOutput;
import io.varve.cli.command.ProgressBar;
import io.varve.cli.command.SignalProbe;
import io.varve.sql.internal.FileState;
import java.io.BufferedInputStream;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits the files of {@code --add}, and then the output of {@code --from-command}, into blocks, reading one block at a time. */
final class FileBlocks extends AbstractIterator<byte[]> {
    /** Fits the stored limit even if incompressible. A change would make re-runs of keyed commits differ in content. */
    private static final int BLOCK_BYTES = 4_000_000;

    private static final String STDIN = "-";

    private final Deque<String> remainingFiles;
    private final @Nullable ProducerOutput producer;
    private final SignalProbe signals;
    private final long totalBytes;
    private @Nullable InputStream input;
    private @Nullable FileState inputState;

    /** Throws {@link IllegalArgumentException} if a file is missing, before anything is sent. */
    FileBlocks(List<String> names, @Nullable ProducerOutput producer, SignalProbe signals) {
        this.producer = producer;
        this.signals = signals;
        List<File> files = names.stream()
                .filter(name -> !name.equals(STDIN))
                .map(File::new)
                .toList();
        files.forEach(file -> checkArgument(
                file.canRead() && !file.isDirectory(),
                "Cannot read --add %s: %s",
                file,
                file.exists() ? "not a readable file" : "no such file"));
        boolean hasKnownSize = producer == null
                && files.size() == names.size()
                && files.stream().allMatch(File::isFile);
        totalBytes = hasKnownSize ? files.stream().mapToLong(File::length).sum() : ProgressBar.UNKNOWN_TOTAL;
        remainingFiles = new ArrayDeque<>(names);
    }

    long getTotalBytes() {
        return totalBytes;
    }

    @Override
    protected byte @Nullable [] computeNext() {
        while (!remainingFiles.isEmpty()) {
            String file = remainingFiles.element();
            try {
                byte[] content = BlockingInput.readInterruptibly(() -> readBlock(file));
                if (content.length > 0) {
                    return content;
                }

            } catch (IOException e) {
                throw new IllegalArgumentException("Cannot read --add " + file + ": " + e.getMessage(), e);
            }
            remainingFiles.remove();
        }
        if (producer != null) {
            try {
                byte[] content = BlockingInput.readInterruptibly(() -> producer.readNBytes(BLOCK_BYTES));
                if (content.length > 0) {
                    return content;
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        signals.checkNoSignal();
        return endOfData();
    }

    /** Returns an empty block, and closes {@code file}, at its end. */
    private byte[] readBlock(String file) throws IOException {
        if (input == null) {
            inputState = !file.equals(STDIN) && new File(file).isFile() ? FileState.readState(Path.of(file)) : null;
            input = new BufferedInputStream(file.equals(STDIN) ? System.in : new FileInputStream(file));
        }
        byte[] content = input.readNBytes(BLOCK_BYTES);
        if (content.length == 0) {
            input.close();
            input = null;
            if (inputState != null) {
                inputState.checkUnchanged("commit");
            }
        }
        return content;
    }
}
