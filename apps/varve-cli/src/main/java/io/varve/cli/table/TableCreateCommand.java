package io.varve.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.cli.output.Fields;
import io.varve.client.Job;
import io.varve.sql.internal.query.SqlSession;
import io.varve.table.Column;
import io.varve.table.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "create", description = "Creates a typed table with no rows.")
final class TableCreateCommand extends TableMutationCommand {
    /** A name may have equals signs anywhere, and a type only within quotes. */
    private static final Pattern DEFINITION = Pattern.compile("(?s)(.+?)=((?:[^='\"]++|'[^']*+'|\"[^\"]*+\")++)");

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
                        Matcher parts = DEFINITION.matcher(definition);
                        checkArgument(
                                parts.matches(),
                                "The column is '%s'; expected COLUMN=TYPE, such as id=BIGINT",
                                definition);
                        return new Column(parts.group(1), session.parseType(parts.group(2)));
                    })
                    .toList();
        }
    }
}
