package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.catalyst.util.CharVarcharUtils;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.jdk.javaapi.OptionConverters;

/**
 * Names the columns of a batch write. A table accepts any schema, so that values reach the connector's exact conversions unchanged.
 * Spark then also leaves it to the connector to match the columns of {@code INSERT INTO} by position.
 */
final class WriteSchema {
    private WriteSchema() {}

    /** Returns the query's types, under the names of their columns in the table. The write's job must be running on this thread. */
    static StructType resolveColumns(VarveWrite write) {
        StructType query = write.info().schema();
        StructType declared = write.target().schema();
        if (DataType.equalsIgnoreNullability(query, declared)) {
            return query;
        }
        StructType named = findCommand(write).isByName() ? query : renameFields(query, declared);
        checkArgument(
                !write.target().isMissing() || DataType.equalsIgnoreNullability(named, declared),
                "Table %s does not exist, and the insert would create it with the columns (%s) instead of (%s). Create it first,"
                        + " or give each column a value of its type",
                write,
                named.toDDL(),
                declared.toDDL());
        return named;
    }

    /** Spark applies the constraints of {@code CREATE TABLE} only together with its own casts, and Varve stores none. */
    static void checkNoConstraints(StructType declared) {
        for (StructField field : declared.fields()) {
            checkArgument(
                    field.dataType().asNullable().equals(field.dataType())
                            && field.nullable()
                            && field.getCurrentDefaultValue().isEmpty()
                            && !CharVarcharUtils.hasCharVarchar(field.dataType())
                            && CharVarcharUtils.getRawType(field.metadata()).isEmpty(),
                    "Column '%s' is declared with DEFAULT, NOT NULL or a length, which a write to Varve does not apply."
                            + " Name the table again without them",
                    field.name());
        }
    }

    /** No interface of a sink says how columns match, so this reads the plan. */
    private static V2WriteCommand findCommand(VarveWrite write) {
        String executionId = SparkContext.getOrCreate().getLocalProperty(SQLExecution.EXECUTION_ID_KEY());
        checkState(executionId != null, "The write to %s is not part of a SQL execution", write);
        LogicalPlan plan =
                SQLExecution.getQueryExecution(Long.parseLong(executionId)).optimizedPlan();
        return (V2WriteCommand) OptionConverters.toJava(plan.find(node -> hasWrite(node, write)))
                .orElseThrow(() -> new IllegalStateException("Spark's plan has no command for the write to " + write));
    }

    private static boolean hasWrite(LogicalPlan node, VarveWrite write) {
        return (node instanceof AppendData append && append.write().contains(write))
                || (node instanceof OverwriteByExpression overwrite
                        && overwrite.write().contains(write));
    }

    private static StructType renameFields(StructType values, StructType columns) {
        checkArgument(
                values.size() == columns.size(),
                "The insert has %s values for the %s columns or fields %s",
                values.size(),
                columns.size(),
                List.of(columns.fieldNames()));
        return new StructType(IntStream.range(0, values.size())
                .mapToObj(index -> DataTypes.createStructField(
                        columns.apply(index).name(),
                        renameNestedFields(
                                values.apply(index).dataType(),
                                columns.apply(index).dataType()),
                        values.apply(index).nullable()))
                .toArray(StructField[]::new));
    }

    private static DataType renameNestedFields(DataType value, DataType column) {
        if (value instanceof StructType values && column instanceof StructType columns) {
            return renameFields(values, columns);
        }
        if (value instanceof ArrayType values && column instanceof ArrayType columns) {
            return new ArrayType(
                    renameNestedFields(values.elementType(), columns.elementType()), values.containsNull());
        }
        if (value instanceof MapType values && column instanceof MapType columns) {
            return new MapType(
                    renameNestedFields(values.keyType(), columns.keyType()),
                    renameNestedFields(values.valueType(), columns.valueType()),
                    values.valueContainsNull());
        }
        return value;
    }
}
