package io.varve.client;

import io.varve.protocol.v1.DatabaseDescriptor;
import java.time.Instant;

/** A database and its latest version. */
public record DatabaseInfo(String name, long version, Instant commitTime) {
    static DatabaseInfo fromDescriptor(DatabaseDescriptor database) {
        return new DatabaseInfo(
                database.getName(), database.getVersion(), Instant.ofEpochMilli(database.getCommitTimeMs()));
    }
}
