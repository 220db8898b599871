package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.sql.connector.read.streaming.Offset;

/** The end of a micro-batch. Checkpoints store its JSON, so every later release must parse it. */
final class ChangeOffset extends Offset {
    /** The start of a stream that first reads the whole table. */
    static final ChangeOffset BEFORE_TABLE = new ChangeOffset(-1, -1);

    private static final Pattern JSON = Pattern.compile("\\{\"fromVersion\":(-?\\d+),\"version\":(-?\\d+)}");

    /** The batch has the changes after this version. Those between the previous offset and this one changed nothing, and may have expired. */
    final long fromVersion;

    final long version;

    ChangeOffset(long fromVersion, long version) {
        this.fromVersion = fromVersion;
        this.version = version;
    }

    static ChangeOffset parseJson(String json) {
        Matcher fields = JSON.matcher(json);
        checkArgument(fields.matches(), "The checkpoint has the offset %s, which is not one of a Varve source", json);
        return new ChangeOffset(Long.parseLong(fields.group(1)), Long.parseLong(fields.group(2)));
    }

    @Override
    public String json() {
        return "{\"fromVersion\":" + fromVersion + ",\"version\":" + version + "}";
    }
}
