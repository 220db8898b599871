package io.varve.sql.file;

import com.google.common.base.Ascii;
import java.util.Optional;

/** The formats of {@code import} and {@code export}. */
public enum FileFormat {
    CSV,
    JSON,
    JSONL,
    PARQUET,
    ARROW;

    public boolean isBinary() {
        return this == PARQUET || this == ARROW;
    }

    /** Returns the format that the extension of {@code fileName} names. */
    public static Optional<FileFormat> fromFileName(String fileName) {
        return switch (Ascii.toLowerCase(fileName.substring(fileName.lastIndexOf('.') + 1))) {
            case "csv", "tsv", "txt" -> Optional.of(CSV);
            case "json" -> Optional.of(JSON);
            case "jsonl", "ndjson" -> Optional.of(JSONL);
            case "parquet" -> Optional.of(PARQUET);
            case "arrow", "arrows", "feather", "ipc" -> Optional.of(ARROW);
            default -> Optional.empty();
        };
    }
}
