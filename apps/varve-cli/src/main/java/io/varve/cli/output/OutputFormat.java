package io.varve.cli.output;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;

/** The values of {@code --output}. */
public enum OutputFormat {
    TABLE,
    JSON;

    /** Flushes only on success, so that a failure to fetch the first rows leaves {@code output} empty. */
    public void writeResult(Fields result, OutputStream output) throws IOException {
        Writer writer = new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8));
        switch (this) {
            case TABLE -> TableWriter.writeResult(result, writer);
            case JSON -> JsonWriter.writeResult(result, writer);
        }
        writer.flush();
    }

    /** Writes one element of an endless result on one line. */
    public void writeLine(Fields element, OutputStream output) throws IOException {
        if (this == JSON) {
            writeResult(element, output);
        } else {
            output.write(TableWriter.formatLine(element).getBytes(StandardCharsets.UTF_8));
            output.flush();
        }
    }
}
