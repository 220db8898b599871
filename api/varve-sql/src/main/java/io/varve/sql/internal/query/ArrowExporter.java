package io.varve.sql.internal.query;

import io.varve.table.ArrowRows;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.stream.Collectors;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.ArrowFileWriter;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;

/** Writes Arrow IPC files, whose fields are those of a table's blocks. */
final class ArrowExporter {
    private interface BatchSource {
        void forEachBatch(BatchWriter writer) throws IOException;
    }

    private interface BatchWriter {
        /** Also closes {@code rows}. */
        void writeBatch(VectorSchemaRoot rows) throws IOException;
    }

    private ArrowExporter() {}

    static void exportRows(SqlSession session, TableSchema schema, RowSource rows, Path file) {
        try {
            writeFile(session, schema, file, writer -> {
                for (Iterator<RowSource.Batch> batches = rows.scanColumns(schema.columns()); batches.hasNext(); ) {
                    writer.writeBatch(batches.next().readRows(session.getAllocator()));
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
                    writer.writeBatch(ArrowRows.convertRows(
                            batches.getVectorSchemaRoot(), batches, schema, session.getAllocator()));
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
                try (rows;
                        ArrowRecordBatch batch = new VectorUnloader(rows).getRecordBatch()) {
                    new VectorLoader(output).load(batch);
                    writer.writeBatch();
                }
            });
        }
    }
}
