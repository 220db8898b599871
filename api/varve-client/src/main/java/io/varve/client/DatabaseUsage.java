package io.varve.client;

import io.varve.protocol.v1.DatabaseDescriptor;
import io.varve.protocol.v1.UsageDescriptor;

/**
 * What a database has used since its creation.
 *
 * @param storedBytes the compressed size of the blocks of all its versions. It falls shortly after an expiry
 * @param commitCount the versions made, including expired ones
 * @param readCount the blocks read through the shard's leader. A change of leader can lose the last minute's count
 * @param policy the settings in effect, from all matching policies
 */
public record DatabaseUsage(String name, long storedBytes, long commitCount, long readCount, Policy policy) {
    /** Scans the block entries of a database from release 0.1.0, if no leader has counted them yet. */
    static DatabaseUsage fromDescriptor(VarveClient client, DatabaseDescriptor database) {
        UsageDescriptor usage = database.getUsage();
        return new DatabaseUsage(
                database.getName(),
                usage.hasStoredBytes()
                        ? usage.getStoredBytes()
                        : client.getDatabase(database.getName()).estimateDrop().storedBytes(),
                usage.getCommitCount(),
                usage.getReadCount(),
                Policy.fromMessage(usage.getPolicy()));
    }
}
