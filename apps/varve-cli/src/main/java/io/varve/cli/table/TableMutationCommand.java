package io.varve.cli.table;

import io.varve.cli.command.CommitCommandBase;
import io.varve.cli.output.Fields;
import io.varve.client.Job;
import io.varve.table.RewriteResult;
import io.varve.table.Table;
import io.varve.table.WriteOptions;
import picocli.CommandLine.Mixin;

/** The base of commands that change one typed table. */
abstract class TableMutationCommand extends CommitCommandBase {
    @Mixin
    TableArguments target = new TableArguments();

    @Override
    protected final String getDatabaseName() {
        return target.database;
    }

    final Table getTable(Job job) {
        return new Table(job.getDatabase(), target.table);
    }

    final WriteOptions createWriteOptions(String defaultMessage) {
        return WriteOptions.DEFAULT.withMessage(getMessage(defaultMessage));
    }

    static Fields describeRewrite(RewriteResult result) {
        return new Fields()
                .add("version", result.version())
                .add("removed_blocks", result.removedBlockCount())
                .add("added_blocks", result.addedBlockCount());
    }
}
