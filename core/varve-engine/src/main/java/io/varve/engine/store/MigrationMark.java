package io.varve.engine.store;

import io.varve.engine.format.ClusterFooter;
import java.util.concurrent.CompletableFuture;

/** The field of the object {@code cluster} that shows a store to be in the current format, from its creation or after a migration (R40). */
public final class MigrationMark {
    public static final String CLUSTER_KEY = "cluster";

    private static final int SUFFIX_BYTES = 4096;

    private MigrationMark() {}

    public static boolean isMigrated(ClusterFooter footer) {
        return footer.getMigratedFormatVersion() >= ObjectFormat.FORMAT_VERSION;
    }

    public static CompletableFuture<Boolean> readIsMigrated(StoreClient store) {
        return store.readFooter(CLUSTER_KEY, SUFFIX_BYTES, Priority.FOREGROUND)
                .thenApply(stored -> isMigrated(stored.orElseThrow(() -> new MissingObjectException(CLUSTER_KEY))
                        .parse(ObjectType.CLUSTER, ClusterFooter.parser())));
    }
}
