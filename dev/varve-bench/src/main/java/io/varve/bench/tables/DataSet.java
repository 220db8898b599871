package io.varve.bench.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.TableSchema;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Generated rows. Each has a {@link #KEY}, the {@link #NUMBER} from which all its values derive, and the {@link #REVISION} that wrote it. */
public enum DataSet {
    /** About 100 bytes a row. Keys and times ascend. */
    ORDERS,
    /** About 500 bytes a row. Every block spans the whole range of the keys, so bounds exclude none. */
    PROFILES;

    static final String KEY = "key";
    static final Column NUMBER = new Column("number", ColumnType.BIGINT);
    static final Column REVISION = new Column("revision", ColumnType.BIGINT);

    private static final int CUSTOMER_COUNT = 200_000;
    private static final int PROFILE_WORD_COUNT = 40;

    TableSchema getSchema() {
        return new TableSchema(List.of(
                new Column(KEY, this == ORDERS ? ColumnType.BIGINT : ColumnType.VARCHAR),
                NUMBER,
                REVISION,
                new Column("customer", ColumnType.BIGINT),
                new Column("total", ColumnType.BIGINT),
                new Column("email", ColumnType.VARCHAR),
                new Column("text", ColumnType.VARCHAR)));
    }

    /** Bounds the stored size of a row. */
    int getMaxStoredRowBytes() {
        return this == ORDERS ? 20 : 200;
    }

    VectorSchemaRoot createRows(long[] numbers, long revision, BufferAllocator allocator) {
        VectorSchemaRoot rows = VectorSchemaRoot.create(getSchema().toArrowSchema(), allocator);
        for (int row = 0; row < numbers.length; row++) {
            SplittableRandom random = new SplittableRandom(numbers[row]);
            if (this == ORDERS) {
                setNumber(rows, 0, row, numbers[row]);
            } else {
                setText(rows, 0, row, "user-" + HexFormat.of().toHexDigits(random.nextLong()));
            }
            int customer = random.nextInt(CUSTOMER_COUNT);
            setNumber(rows, 1, row, numbers[row]);
            setNumber(rows, 2, row, revision);
            setNumber(rows, 3, row, customer);
            setNumber(rows, 4, row, random.nextInt(50_000));
            setText(rows, 5, row, "user" + customer + "@example.com");
            StringBuilder text = new StringBuilder("SKU");
            for (int word = this == ORDERS ? 1 : PROFILE_WORD_COUNT; word > 0; word--) {
                text.append("-item").append(random.nextInt(50_000));
            }
            setText(rows, 6, row, text.toString());
        }
        rows.setRowCount(numbers.length);
        return rows;
    }

    private static void setNumber(VectorSchemaRoot rows, int column, int row, long value) {
        ((BigIntVector) rows.getVector(column)).setSafe(row, value);
    }

    private static void setText(VectorSchemaRoot rows, int column, int row, String value) {
        ((VarCharVector) rows.getVector(column)).setSafe(row, value.getBytes(UTF_8));
    }
}
