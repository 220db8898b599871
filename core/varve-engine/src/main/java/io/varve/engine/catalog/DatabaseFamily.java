package io.varve.engine.catalog;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.Manifest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes each index family that holds the content of a database, under keys that start with its name. Expiry, erasure, backups and
 * restores from a backup know a family only through its constant here.
 *
 * <p>The order is part of two formats: a backup page and the continuation of a release name a family by its position. Add constants
 * only at the end.
 */
public enum DatabaseFamily {
    DATABASES(Family.DATABASES, Removal.NEVER) {
        @Override
        long getWrittenVersion(byte[] key, ByteString value) {
            return Databases.DATABASES.parseValue(value).getVersion();
        }

        @Override
        ByteString exportValue(IndexView view, byte[] key, ByteString value) {
            DatabaseEntry.Builder database = Databases.DATABASES.parseValue(value).toBuilder()
                    .clearLogPosition()
                    .clearImportPosition()
                    .clearForkVersions()
                    .clearSourceDatabase()
                    .clearAwaitsFinalVersion()
                    .clearUpdateTimeUs();

            if (database.hasPreparedCommit()) {
                database.getPreparedCommitBuilder()
                        .clearFingerprint()
                        .clearStartPosition()
                        .clearStepTimeMs();
            }
            if (!database.getUsage().getNextCountKey().isEmpty()) {
                // That key contains the name, so the count starts again.
                database.clearUsage();
            }
            return database.build().toByteString();
        }
    },
    IDEMPOTENCY_KEYS(Family.IDEMPOTENCY_KEYS, Removal.NEVER) {
        /** A key outlives the drop of its database. */
        @Override
        long getWrittenVersion(byte[] key, ByteString value) {
            return Long.MAX_VALUE;
        }

        @Override
        @Nullable
        ByteString exportValue(IndexView view, byte[] key, ByteString value) {
            return KeyEntries.exportValue(view, Keys.decodeName(key, 0), value);
        }
    },
    BLOCKS(Family.BLOCKS, Removal.PURGED) {
        @Override
        LocatedBlock decodeBlock(ByteString value) {
            return Blocks.decodeBlock(Family.BLOCKS, value);
        }
    },
    REMOVED_BLOCKS(Family.REMOVED_BLOCKS, Removal.PURGED) {
        @Override
        LocatedBlock decodeBlock(ByteString value) {
            return Blocks.decodeBlock(Family.REMOVED_BLOCKS, value);
        }
    },
    TABLE_DEFINITIONS(Family.TABLE_DEFINITIONS, Removal.PURGED) {
        @Override
        boolean isNeeded(GarbageScan scan, byte[] key, ByteString value) {
            return scan.isDefinitionNeeded(key);
        }
    },
    TABLE_HEADS(Family.TABLE_HEADS, Removal.DELETED) {
        @Override
        long getWrittenVersion(byte[] key, ByteString value) {
            return Tables.HEADS.parseValue(value).getChangedVersion();
        }
    },
    MANIFESTS(Family.MANIFESTS, Removal.PURGED) {
        @Override
        boolean isNeeded(GarbageScan scan, byte[] key, ByteString value) {
            return scan.isManifestNeeded(getWrittenVersion(key, value));
        }

        /** Position zero keeps a message of release 0.1.0 subject to redaction. */
        @Override
        ByteString exportValue(IndexView view, byte[] key, ByteString value) {
            Manifest manifest = Versions.MANIFESTS.parseValue(value);
            return Versions.MANIFESTS.encodeValue(manifest.toBuilder()
                    .setLogPosition(ErasureMigration.quotesPredicate(view, manifest) ? 0 : 1)
                    .build());
        }

        @Override
        ByteString importValue(Decision decision, ByteString value) {
            Manifest manifest = Versions.MANIFESTS.parseValue(value);
            return manifest.getLogPosition() == 0
                    ? value
                    : Versions.MANIFESTS.encodeValue(manifest.toBuilder()
                            .setLogPosition(decision.getLogPosition())
                            .build());
        }
    },
    RESTORES(Family.RESTORES, Removal.DELETED),
    TAGS(Family.TAGS, Removal.DELETED) {
        @Override
        long getWrittenVersion(byte[] key, ByteString value) {
            return Tags.TAGS.parseValue(value).getVersion();
        }

        @Override
        ByteString importValue(Decision decision, ByteString value) {
            return Tags.importTag(decision, value);
        }
    },
    TAGGED_VERSIONS(Family.TAGGED_VERSIONS, Removal.DELETED),
    TABLE_METADATA(Family.TABLE_METADATA, Removal.PURGED) {
        @Override
        boolean isNeeded(GarbageScan scan, byte[] key, ByteString value) {
            return scan.isDefinitionNeeded(key);
        }
    },
    OFFSETS(Family.OFFSETS, Removal.PURGED) {
        @Override
        boolean isNeeded(GarbageScan scan, byte[] key, ByteString value) {
            return scan.isOffsetNeeded(key, getWrittenVersion(key, value));
        }
    },
    OFFSET_HEADS(Family.OFFSET_HEADS, Removal.PURGED) {
        @Override
        long getWrittenVersion(byte[] key, ByteString value) {
            return Offsets.HEADS.parseValue(value).getVersion();
        }

        @Override
        boolean isNeeded(GarbageScan scan, byte[] key, ByteString value) {
            return scan.isOffsetNeeded(key, getWrittenVersion(key, value));
        }
    },
    INSERTIONS(Family.INSERTIONS, Removal.PURGED) {
        @Override
        boolean isNeeded(GarbageScan scan, byte[] key, ByteString value) {
            DatabaseEntry database = scan.getDatabase();
            long version = getWrittenVersion(key, value);
            // A publication compares the insertions on both sides since the fork.
            return version >= (database.hasFork() ? database.getFirstVersion() : Retention.getHorizon(database))
                    || database.getForkVersionsList().stream().anyMatch(forkVersion -> version > forkVersion);
        }
    },
    DELETION_VECTORS(Family.DELETION_VECTORS, Removal.PURGED) {
        @Override
        boolean isNeeded(GarbageScan scan, byte[] key, ByteString value) {
            return scan.isVectorNeeded(key);
        }
    },
    HOLDS(Family.HOLDS, Removal.DELETED) {
        @Override
        boolean isNeeded(GarbageScan scan, byte[] key, ByteString value) {
            return Holds.HOLDS.parseValue(value).getVersion() >= Retention.getHorizon(scan.getDatabase());
        }

        @Override
        @Nullable
        ByteString exportValue(IndexView view, byte[] key, ByteString value) {
            return null;
        }
    },
    TABLE_RESTORES(Family.TABLE_RESTORES, Removal.DELETED),
    INHERITED_REMOVALS(Family.INHERITED_REMOVALS, Removal.DELETED),
    USAGE_SAMPLES(Family.USAGE_SAMPLES, Removal.DELETED) {
        @Override
        boolean isNeeded(GarbageScan scan, byte[] key, ByteString value) {
            return true;
        }

        /** A copy is billed only for its own activity. */
        @Override
        @Nullable
        ByteString exportValue(IndexView view, byte[] key, ByteString value) {
            return null;
        }
    };

    /** What happens to an entry that no retained version needs. */
    private enum Removal {
        NEVER,
        DELETED,
        /** The value is tenant data, so an erasure also rewrites the index files that held it. */
        PURGED
    }

    static final ImmutableList<DatabaseFamily> ALL = ImmutableList.copyOf(values());
    static final ImmutableList<DatabaseFamily> WITH_BLOCKS = ImmutableList.of(BLOCKS, REMOVED_BLOCKS);
    static final ImmutableList<DatabaseFamily> WITH_TAGS = ImmutableList.of(TAGS, TAGGED_VERSIONS);
    static final ImmutableList<DatabaseFamily> RELEASED = ALL.stream()
            .filter(descriptor -> descriptor.removal != Removal.NEVER)
            .collect(toImmutableList());

    final Family family;
    private final Removal removal;

    DatabaseFamily(Family family, Removal removal) {
        this.family = family;
        this.removal = removal;
    }

    /** Returns the families in which an erasure must remove deleted entries from the index files. */
    public static List<Family> listPurgedFamilies() {
        return ALL.stream()
                .filter(descriptor -> descriptor.removal == Removal.PURGED)
                .map(descriptor -> descriptor.family)
                .toList();
    }

    /** Returns the block that an entry references, or null in a family without blocks. */
    @Nullable
    LocatedBlock decodeBlock(ByteString value) {
        return null;
    }

    /** Returns the version that wrote an entry. Below the database's first version, it is one of a dropped predecessor. */
    long getWrittenVersion(byte[] key, ByteString value) {
        LocatedBlock block = decodeBlock(value);
        return block == null ? Versions.decodeVersion(key) : block.getBlock().getAddedVersion();
    }

    /** Returns whether a retained version needs an entry. By default, an entry lives as long as its block or its database. */
    boolean isNeeded(GarbageScan scan, byte[] key, ByteString value) {
        LocatedBlock block = decodeBlock(value);
        return block == null
                ? getWrittenVersion(key, value) >= scan.getDatabase().getFirstVersion()
                : scan.isBlockNeeded(key, block);
    }

    /** Removes the log positions and object names, which mean nothing in another shard. Returns null to omit the entry. */
    @Nullable
    ByteString exportValue(IndexView view, byte[] key, ByteString value) {
        LocatedBlock block = decodeBlock(value);
        if (block == null) {
            return value;
        }
        return PreparedCommits.isUncommitted(view, key)
                ? null
                : Blocks.replaceLocation(
                        family,
                        value,
                        block.getLocation().toBuilder()
                                .clearObject()
                                .clearOffset()
                                .build());
    }

    /** Reverses {@link #exportValue}, except for the location of a block. */
    ByteString importValue(Decision decision, ByteString value) {
        return value;
    }
}
