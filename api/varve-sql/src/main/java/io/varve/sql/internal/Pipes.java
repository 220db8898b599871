package io.varve.sql.internal;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.client.Job;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Decides what may be committed from a pipe, whose end looks the same whether its producer finished or failed. An end marker proves
 * nothing, because writers add it when they are closed after an error too. A plain append of a part loses nothing, because the rest can be
 * appended later. Any other commit would destroy data, or use up an identity that the complete input needs.
 */
public final class Pipes {
    private Pipes() {}

    /**
     * Throws {@link IllegalArgumentException} if {@code fileName}, or stdin for "-", is a pipe, and {@code job} is more than a
     * plain append.
     */
    public static void checkPlainAppend(String fileName, Job job, boolean removesData, boolean advancesOffset) {
        Path path = Path.of(fileName.equals("-") ? "/dev/stdin" : fileName);
        // A missing file or a directory gets its own error when it is opened.
        boolean isFile = Files.isRegularFile(path)
                || (!fileName.equals("-") && (Files.isDirectory(path) || !Files.exists(path)));
        checkArgument(
                isFile || !(removesData || advancesOffset || job.isRepeatable()),
                "The input '%s' is a pipe, which does not show whether its producer failed, so a commit from it cannot %s."
                        + " Pass the producer as --from-command, or write its output to a file first",
                fileName,
                removesData
                        ? "replace or remove data"
                        : advancesOffset ? "advance an offset" : "have an idempotency key or a request id");
    }
}
