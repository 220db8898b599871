package io.varve.cli.history;

import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.command.MutationCommand;
import io.varve.cli.command.SnapshotOptions;
import io.varve.cli.output.Fields;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.TagInfo;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "tag",
        description = "Creates, lists and deletes tags. A tagged version does not expire.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {TagCommand.CreateCommand.class, TagCommand.ListCommand.class, TagCommand.DeleteCommand.class})
public final class TagCommand {
    private static Fields describeTag(TagInfo tag) {
        return new Fields()
                .add("name", tag.name())
                .add("version", tag.version())
                .add("create_time", tag.createTime())
                .add("tag_id", tag.id());
    }

    @Command(name = "create", description = "Names a version.")
    static final class CreateCommand extends MutationCommand {
        @Parameters(index = "0", paramLabel = "DB", description = "The database.")
        private String databaseName = "";

        @Parameters(index = "1", paramLabel = "NAME", description = "The new tag.")
        private String name = "";

        @Mixin
        private SnapshotOptions snapshotOptions = new SnapshotOptions();

        @Override
        protected String getDatabaseName() {
            return databaseName;
        }

        @Override
        protected Fields runMutation(Job job) {
            long taggedVersion = snapshotOptions.runOnVersion(
                    job, List.of("tag", name), version -> job.getDatabase().createTag(name, version));
            return describeTag(new TagInfo(
                    name, taggedVersion, job.getCommit().orElseThrow().commitTime(), job.getTagId()));
        }
    }

    @Command(name = "list", description = "Lists the tags of a database.")
    static final class ListCommand extends DatabaseReadCommand {
        @Parameters(paramLabel = "DB", description = "The database.")
        private String databaseName = "";

        @Override
        protected void runRead(VarveClient client) throws IOException {
            printResult(new Fields()
                    .addRows("tags", getDatabase(client, databaseName).listTags(), TagCommand::describeTag));
        }
    }

    @Command(
            name = "delete",
            description = "Deletes a tag. A version below the expiry horizon expires with its last tag.")
    static final class DeleteCommand extends MutationCommand {
        @Parameters(index = "0", paramLabel = "DB", description = "The database.")
        private String databaseName = "";

        @Parameters(index = "1", paramLabel = "NAME", description = "The tag.")
        private String name = "";

        @Option(
                names = "--tag-id",
                paramLabel = "ID",
                description =
                        "The id from 'tag create' or 'tag list'. The deletion fails if the tag has another by now.")
        private @Nullable Long tagId;

        @Override
        protected String getDatabaseName() {
            return databaseName;
        }

        @Override
        protected Fields runMutation(Job job) {
            Database database = job.getDatabase();
            long version = tagId == null ? database.deleteTag(name) : database.deleteTag(name, tagId);
            return new Fields().add("name", name).add("version", version);
        }
    }
}
