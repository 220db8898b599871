package io.varve.sql;

import io.varve.sql.file.FileFormat;
import java.nio.file.Path;

/**
 * Where and how an export writes.
 *
 * @param file is created or replaced only once the export is complete
 * @param keepsExactText whether CSV omits the apostrophe before text that a spreadsheet would run as a formula
 */
public record ExportTarget(Path file, FileFormat format, boolean keepsExactText) {
    public ExportTarget(Path file, FileFormat format) {
        this(file, format, false);
    }
}
