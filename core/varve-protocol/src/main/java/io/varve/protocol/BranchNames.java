package io.varve.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import io.varve.protocol.v1.CreateBranch;
import io.varve.protocol.v1.PublishBranch;
import io.varve.protocol.v1.Request;
import java.util.concurrent.TimeUnit;

/**
 * The name under which a request addresses a branch: its parent's name, a control character and its own name. No other name has
 * a control character, and a node of an earlier release refuses one, so a request for a branch can never change the parent.
 */
public final class BranchNames {
    private static final char SEPARATOR = '\u001f';

    private BranchNames() {}

    public static String joinName(String database, String branch) {
        RequestValidator.validateName("Branch name", branch);
        checkArgument(!isBranch(database), "Database '%s' cannot have branches of its own", describeNames(database));
        return database + SEPARATOR + branch;
    }

    /** Returns the lowest name above {@code database} and those of all its branches. */
    public static String getNamesEnd(String database) {
        return database + (char) (SEPARATOR + 1);
    }

    public static boolean isBranch(String name) {
        return name.indexOf(SEPARATOR) >= 0;
    }

    /** Returns the parent of a branch, and any other name unchanged. It decides the shard, the grants and the policy. */
    public static String getDatabase(String name) {
        int index = name.indexOf(SEPARATOR);
        return index < 0 ? name : name.substring(0, index);
    }

    /** Returns the branch's own name, or an empty string if {@code name} is that of a database. */
    public static String getBranch(String name) {
        int index = name.indexOf(SEPARATOR);
        return index < 0 ? "" : name.substring(index + 1);
    }

    /** Makes the quoted branch names in {@code message} readable, as in {@code Database 'acme' branch 'staging' does not exist}. */
    public static String describeNames(String message) {
        return message.replace(String.valueOf(SEPARATOR), "' branch '");
    }

    static void validateRequest(Request request) {
        String name = request.getDatabase();
        RequestValidator.validateName("Database name", getDatabase(name));
        if (request.hasPublishBranch()) {
            PublishBranch publish = request.getPublishBranch();
            RequestValidator.validateName("Branch name", publish.getBranch());
            RequestValidator.checkLimit("Table count", publish.getTablesCount(), Limits.MAX_TABLES_PER_COMMIT);
            publish.getTablesList().forEach(table -> RequestValidator.validateName("Table name", table));
            RequestValidator.checkLimit(
                    "Message size in bytes", publish.getMessageBytes().size(), Limits.MAX_MESSAGE_BYTES);
        }
        if (!isBranch(name)) {
            checkArgument(!request.hasCreateBranch(), "create_branch requires a branch's name in database");
            return;
        }
        RequestValidator.validateName("Branch name", getBranch(name));
        checkArgument(
                !(request.hasCreateDatabase()
                        || request.hasListBranches()
                        || request.hasPublishBranch()
                        || request.hasSetPolicy()
                        || request.hasRestorePage()),
                "%s applies to a database, and not to its branch '%s'",
                Ascii.toLowerCase(request.getOperationCase().name()),
                getBranch(name));
        CreateBranch create = request.getCreateBranch();
        checkArgument(
                !create.hasMaxAgeMs()
                        || (create.getMaxAgeMs() >= 1000
                                && create.getMaxAgeMs() <= TimeUnit.DAYS.toMillis(Limits.MAX_BRANCH_DAYS)),
                "max_age_ms is %s; expected from 1000 to %s days",
                create.getMaxAgeMs(),
                Limits.MAX_BRANCH_DAYS);
    }
}
