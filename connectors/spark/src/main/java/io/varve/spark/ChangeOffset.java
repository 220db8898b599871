package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.sql.connector.read.streaming.Offset;
import org.jspecify.annotations.Nullable;

/** The end of a micro-batch. Checkpoints store its JSON, so every later release must parse it. */
final class ChangeOffset extends Offset {
    /** The start of a stream that first reads the whole table. */
    static final ChangeOffset BEFORE_TABLE = new ChangeOffset(-1, -1, null);

    private static final Pattern JSON = Pattern.compile(
            "\\{\"fromVersion\":(-?\\d+),\"version\":(-?\\d+)(?:,\"clusterId\":\"([^\"]*)\",\"commitTime\":(-?\\d+))?}");

    /** The batch has the changes after this version. Those between the previous offset and this one changed nothing, and may have expired. */
    final long fromVersion;

    final long version;

    /** Null for the start of a stream, and in a checkpoint of release 0.5.0. */
    final @Nullable Origin origin;

    /** Tells the version from one that a restored cluster has given the same number. */
    record Origin(String clusterId, Instant commitTime) {}

    ChangeOffset(long fromVersion, long version, @Nullable Origin origin) {
        this.fromVersion = fromVersion;
        this.version = version;
        this.origin = origin;
    }

    static ChangeOffset parseJson(String json) {
        Matcher fields = JSON.matcher(json);
        checkArgument(fields.matches(), "The checkpoint has the offset %s, which is not one of a Varve source", json);
        return new ChangeOffset(
                Long.parseLong(fields.group(1)),
                Long.parseLong(fields.group(2)),
                fields.group(3) == null
                        ? null
                        : new Origin(fields.group(3), Instant.ofEpochMilli(Long.parseLong(fields.group(4)))));
    }

    @Override
    public String json() {
        String originFields = origin == null
                ? ""
                : ",\"clusterId\":\"" + origin.clusterId() + "\",\"commitTime\":"
                        + origin.commitTime().toEpochMilli();
        return "{\"fromVersion\":" + fromVersion + ",\"version\":" + version + originFields + "}";
    }
}
