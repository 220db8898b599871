package io.varve.sql.internal.query;

import static java.util.Objects.requireNonNull;

import io.varve.table.ArrowRows;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.ArrowFileWriter;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;

/** Writes Arrow IPC files, whose fields are those of a table's blocks. */
final class ArrowExporter {
    private interface BatchSource {
        void forEachBatch(Consumer<VectorSchemaRoot> writer) throws IOException;
    }

    private ArrowExporter() {}

    static void exportRows(SqlSession session, TableSchema schema, RowSource rows, Path file) {
        try {
            writeFile(session, schema, file, writer -> {
                for (Iterator<RowSource.Batch> batches = rows.scanColumns(schema.columns()); batches.hasNext(); ) {
                    try (VectorSchemaRoot batch = batches.next().readRows(session.getAllocator())) {
                        ArrowRows.forEachSlice(
                                batch, schema, session.getAllocator(), (slice, start) -> writer.accept(slice));
                    }
                }
            });
        } catch (IOException e) {
            throw new TableException("Cannot write the Arrow file: " + e.getMessage(), e);
        }
    }

    static void exportRelation(SqlSession session, String relation, TableSchema schema, Path file) {
        String values = schema.columns().stream()
                .map(column -> ValueSql.ofColumn(column).formatForArrow())
                .collect(Collectors.joining(", "));
        session.queryBatches("SELECT " + values + " FROM " + relation, batches -> {
            writeFile(session, schema, file, writer -> {
                while (batches.loadNextBatch()) {
                    try (VectorSchemaRoot batch = ArrowRows.convertRows(
                            batches.getVectorSchemaRoot(), batches, schema, session.getAllocator())) {
                        writer.accept(batch);
                    }
                }
            });
            return true;
        });
    }

    private static void writeFile(SqlSession session, TableSchema schema, Path file, BatchSource source)
            throws IOException {
        try (VectorSchemaRoot output = VectorSchemaRoot.create(schema.toArrowSchema(), session.getAllocator());
                FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                ArrowFileWriter writer = new ArrowFileWriter(output, null, channel)) {
            source.forEachBatch(rows -> {
                try (ArrowRecordBatch batch = new VectorUnloader(rows).getRecordBatch()) {
                    new VectorLoader(output).load(batch);
                    writer.writeBatch();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (UncheckedIOException e) {
            throw requireNonNull(e.getCause());
        }
    }
}
