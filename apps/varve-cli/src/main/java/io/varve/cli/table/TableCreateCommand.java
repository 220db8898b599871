package io.varve.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.cli.output.Fields;
import io.varve.client.Job;
import io.varve.sql.internal.query.SqlSession;
import io.varve.table.Column;
import io.varve.table.TableSchema;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "create", description = "Creates a typed table with no rows.")
final class TableCreateCommand extends TableMutationCommand {

    @Parameters(
            index = "2..*",
            arity = "1..*",
            paramLabel = "COLUMN=TYPE",
            description = "A column and its SQL type, such as 'price=DECIMAL(12,2)'.")
    private List<String> definitions = new ArrayList<>();

    @Override
    protected Fields runMutation(Job job) {
        return describeCommit(
                getTable(job).create(new TableSchema(parseColumns(definitions)), createWriteOptions("Create table")));
    }

    static List<Column> parseColumns(List<String> definitions) {
        try (SqlSession session = SqlSession.openAsync().join()) {
            return definitions.stream()
                    .map(definition -> {
                        int separator = definition.lastIndexOf('=');
                        checkArgument(
                                separator > 0,
                                "The column is '%s'; expected COLUMN=TYPE, such as id=BIGINT",
                                definition);
                        return new Column(
                                definition.substring(0, separator),
                                session.parseType(definition.substring(separator + 1)));
                    })
                    .toList();
        }
    }
}
