package io.varve.server;

import com.google.protobuf.ByteString;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.index.IndexCache;
import io.varve.engine.shard.EngineOptions;
import io.varve.engine.shard.Shard;
import io.varve.engine.shard.ShardContext;
import io.varve.engine.shard.ShardListener;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.RequestId;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.logging.LogConfigurator;
import io.varve.storage.ObjectStore;
import io.varve.storage.memory.MemoryObjectStore;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a takeover and a handover on a temporary store in memory. A node's first failover would otherwise load and link
 * that code while commits wait (journal/jvm-options.md).
 */
public final class TakeoverWarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(TakeoverWarmUp.class);
    private static final String NAME = "warm-up";
    private static final int INDEX_CACHE_BYTES = 1 << 20;

    private final ObjectStore store = new MemoryObjectStore();
    private final Environment environment;

    TakeoverWarmUp(Environment environment) {
        this.environment = environment;
    }

    /** Returns at once. */
    public static void startInBackground() {
        SystemEnvironment environment = new SystemEnvironment(LogConfigurator.SILENT_THREAD_PREFIX, 1, 1);
        CompletableFuture.supplyAsync(() -> new TakeoverWarmUp(environment), environment.getBackgroundExecutor())
                .thenCompose(TakeoverWarmUp::runFailovers)
                .whenCompleteAsync((response, error) -> {
                    environment.close();
                    if (error != null) {
                        LOGGER.warn("The warm-up of takeovers failed", error);
                    }
                });
    }

    /** Returns the response to a commit after the last change of leader. */
    CompletableFuture<Response> runFailovers() {
        return ClusterIdentity.readOrCreate(store, environment, 1).thenCompose(identity -> {
            Shard third = newShard(identity.format(), "third", null);
            Shard second = newShard(identity.format(), "second", third);
            Shard first = newShard(identity.format(), "first", second);
            Request creation = newRequest()
                    .setCreateDatabase(CreateDatabase.getDefaultInstance())
                    .build();
            return first.takeOver(0)
                    .thenCompose(leadership -> first.executeAsLeader(creation)
                            .thenCompose(ignored -> commitBlock(first))
                            .thenCompose(ignored -> second.takeOver(leadership.epoch())))
                    .thenCompose(leadership -> commitBlock(second)
                            .thenCompose(ignored -> third.claimShard(leadership.epoch()))
                            .thenCompose(ignored -> second.stepDown())
                            .thenCompose(endSlot -> third.takeOverReleased(leadership.epoch(), endSlot.orElseThrow())))
                    .thenCompose(ignored -> commitBlock(third));
        });
    }

    private Shard newShard(ObjectFormat format, String nodeId, @Nullable Shard standby) {
        ShardContext context = new ShardContext(
                new StoreClient(store, format, environment),
                new IndexCache(INDEX_CACHE_BYTES, environment),
                EngineOptions.DEFAULT,
                nodeId,
                nodeId);
        return new Shard(context, 0, new ShardListener() {
            @Override
            public void onUpdate(ByteString update) {
                if (standby != null) {
                    standby.applyUpdate(update);
                }
            }

            @Override
            public void onLeadershipLost(long epoch) {}
        });
    }

    private CompletableFuture<Response> commitBlock(Shard leader) {
        Request.Builder request = newRequest();
        request.getCommitBuilder()
                .addChangesBuilder()
                .setTable(NAME)
                .addAddedBlocks(BlockCodec.compressBlock(new byte[1]));
        return leader.executeAsLeader(request.build());
    }

    private Request.Builder newRequest() {
        return Request.newBuilder()
                .setDatabase(NAME)
                .setRequestId(RequestId.generate(environment.currentTimeMillis(), environment.getRandom())
                        .toString());
    }
}
