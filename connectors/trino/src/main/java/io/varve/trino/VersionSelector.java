package io.varve.trino;

import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorTableVersion;
import io.trino.spi.connector.PointerType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.Type;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** A {@code FOR VERSION AS OF} or {@code FOR TIMESTAMP AS OF} clause, or its absence. */
sealed interface VersionSelector {
    record Latest() implements VersionSelector {}

    record ByNumber(long version) implements VersionSelector {}

    record ByTag(String tag) implements VersionSelector {}

    record ByTime(Instant time) implements VersionSelector {}

    /** A date or a timestamp without a time zone is in {@code sessionZone}. */
    static VersionSelector ofClause(ConnectorTableVersion clause, ZoneId sessionZone) {
        Type type = clause.getVersionType();
        Object value = ScanFilters.convertValue(type, clause.getVersion());
        if (clause.getPointerType() == PointerType.TARGET_ID) {
            return switch (value) {
                case Long version when version >= 0 -> new ByNumber(version);
                case String tag -> new ByTag(tag);
                case null, default ->
                    throw new TrinoException(
                            StandardErrorCode.INVALID_ARGUMENTS,
                            "FOR VERSION AS OF has the %s value %s; expected a version number of at least 0, or a tag as text"
                                    .formatted(type.getDisplayName(), value));
            };
        }
        return new ByTime(
                switch (value) {
                    case LocalDate date -> date.atStartOfDay(sessionZone).toInstant();
                    case Instant time
                    when type instanceof TimestampType ->
                        time.atZone(ZoneOffset.UTC)
                                .withZoneSameLocal(sessionZone)
                                .toInstant();
                    case Instant time -> time;
                    case null, default ->
                        throw new TrinoException(
                                StandardErrorCode.INVALID_ARGUMENTS,
                                "FOR TIMESTAMP AS OF has the type %s; expected a date or a timestamp"
                                        .formatted(type.getDisplayName()));
                });
    }

    default Snapshot fetchSnapshot(Database database) {
        return switch (this) {
            case Latest _ -> database.getSnapshot();
            case ByNumber(long version) -> database.getSnapshot(version);
            case ByTag(String tag) -> database.getSnapshot(tag);
            case ByTime(Instant time) -> database.getSnapshot(time);
        };
    }
}
