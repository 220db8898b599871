package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.block.BlockStore;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexCache;
import io.varve.engine.log.Root;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.ShardLog;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.StreamLayout;
import io.varve.engine.stream.Streams;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.RequestId;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.GetUsage;
import io.varve.protocol.v1.ListBlocks;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.UsageDescriptor;
import io.varve.storage.ByteRange;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.testkit.StoreConnection;
import io.varve.testkit.Testbed;
import io.varve.testkit.VirtualEnvironment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** One shard on a memory store in virtual time, with any number of processes. */
final class ShardFixture {
    static final String DATABASE = "acme";
    static final String TABLE = "events";
    static final String SOURCE_ID = "000000000000000a";
    static final String RESTORED_ID = "000000000000000b";

    final VirtualEnvironment environment;
    final ObjectStore store;
    private final Testbed testbed;

    private final EngineOptions options;
    private final ObjectFormat format;
    long indexCacheBytes = 1 << 20;
    private int nodeCount;

    ShardFixture(long seed, EngineOptions options) {
        this(seed, options, Map.of());
    }

    ShardFixture(long seed, EngineOptions options, Map<String, byte[]> initialObjects) {
        this.environment = new VirtualEnvironment(seed);
        this.options = options;
        testbed = Testbed.create(
                environment,
                request -> TimeUnit.MILLISECONDS.toNanos(environment.getRandom().nextInt(10, 60)));
        store = testbed.store().getObjects();
        initialObjects.forEach(this::replaceObject);
        this.format = environment
                .await(ClusterIdentity.readOrCreate(store, environment, 1))
                .format();
    }

    /** Returns the objects of the store in the zipped resource {@code name}. */
    static Map<String, byte[]> readArchive(String name) throws IOException {
        Map<String, byte[]> objects = new HashMap<>();
        try (ZipInputStream archive = new ZipInputStream(ShardFixture.class.getResourceAsStream("/" + name))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                objects.put(entry.getName(), archive.readAllBytes());
            }
        }
        return objects;
    }

    StoreConnection connectStore() {
        return testbed.connectStore("process");
    }

    TestNode startNode() {
        return startNode(new MemoryPool(Long.MAX_VALUE));
    }

    TestNode startNode(MemoryPool memoryPool) {
        return new TestNode("node-" + nodeCount++, memoryPool, environment);
    }

    TestNode startNode(Environment nodeEnvironment) {
        return new TestNode("node-" + nodeCount++, new MemoryPool(Long.MAX_VALUE), nodeEnvironment);
    }

    TestNode startLeader() {
        TestNode node = startNode();
        environment.await(node.startTakeover());
        assertThat(node.shard.getStatus().isLeader()).isTrue();
        return node;
    }

    TestNode startLeaderWithDatabase() {
        TestNode leader = startLeader();
        assertThat(leader.execute(newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()))
                        .hasReceipt())
                .isTrue();
        return leader;
    }

    Request.Builder newRequest() {
        RequestId id = RequestId.generate(environment.currentTimeMillis(), environment.getRandom());
        return Request.newBuilder().setDatabase(DATABASE).setRequestId(id.toString());
    }

    /** Makes {@code request} name the cluster {@code clusterId} in its id, as a client library does. */
    static Request.Builder issueIn(String clusterId, Request.Builder request) {
        return request.setRequestId(
                RequestId.parse(request.getRequestId()).withClusterId(clusterId).toString());
    }

    /** Returns {@code request} as a node of the cluster {@code clusterId} passes it to a shard. */
    static Request.Builder receiveIn(String clusterId, Request.Builder request) {
        Request.Builder received = request.clone();
        received.getReceiverBuilder().setClusterId(clusterId);
        return received;
    }

    Request.Builder newCommit(String... blocks) {
        Request.Builder request = newRequest();
        TableChange.Builder change =
                request.getCommitBuilder().addChangesBuilder().setTable(TABLE);
        for (String block : blocks) {
            change.addAddedBlocks(BlockCodec.compressBlock(block.getBytes(StandardCharsets.UTF_8)));
        }
        return request;
    }

    ByteString readBlock(BlockLocation location) {
        return environment.await(new BlockStore(new StoreClient(store, format, environment)).readBlock(0, location));
    }

    Root readRoot() {
        return environment.await(new ShardLog(new StoreClient(store, format, environment), 0).readRoot());
    }

    /** Returns the state at the checkpoint of {@code root}. */
    Index openIndex(Root root) {
        return new Index(
                new StoreClient(store, format, environment),
                new IndexCache(indexCacheBytes, environment),
                "shards/0/",
                root.manifest());
    }

    /** Lists a directory of shard 0. */
    List<String> listKeys(String directory) {
        return listPrefix("shards/0/" + directory);
    }

    List<String> listSlotKeys() {
        return listPrefix(StreamLayout.SLOT_PREFIX);
    }

    List<String> listPrefix(String prefix) {
        return store.list(prefix, null).join().entries().stream()
                .map(ListPage.Entry::key)
                .toList();
    }

    byte[] readObject(String key) {
        return ByteString.copyFrom(
                        store.get(key, ByteRange.all()).join().orElseThrow().bytes())
                .toByteArray();
    }

    void replaceObject(String key, byte[] bytes) {
        store.delete(List.of(key)).join();
        store.putIfAbsent(key, ByteBuffer.wrap(bytes)).join();
    }

    /** One process. */
    final class TestNode implements ShardListener {
        final StoreConnection connection = connectStore();
        final Shard shard;
        final Streams streams;
        TestNode standby;

        final StoreClient client;

        private TestNode(String id, MemoryPool memoryPool, Environment nodeEnvironment) {
            client = new StoreClient(connection, format, nodeEnvironment);
            ShardContext context = new ShardContext(
                    client, new IndexCache(indexCacheBytes, environment), options, id, id + ":1", memoryPool);
            streams = context.streams();
            shard = new Shard(context, 0, this);
        }

        CompletableFuture<Leadership> startTakeover() {
            return shard.readLeadership().thenCompose(leadership -> shard.takeOver(leadership.epoch()));
        }

        /** Like a client, it first reads the target of a removal or a policy change that names none. */
        Response execute(Request.Builder request) {
            Request.Builder complete =
                    Requests.findMissingObservation(request.build()).isEmpty()
                            ? request
                            : observeTarget(request.clone());
            return environment.await(shard.executeAsLeader(complete.build()));
        }

        /** Makes the removal or the policy change {@code request} name its present target. */
        Request.Builder observeTarget(Request.Builder request) {
            Request.Builder read = Request.newBuilder().setDatabase(request.getDatabase());
            if (request.hasSetPolicy()) {
                read.getGetLogPositionBuilder().setConfirmed(true);
                return request.setLogPosition(execute(read).getLogStatus().getLogPosition());
            }
            if (request.hasDeleteTag()) {
                read.getGetSnapshotBuilder().setTag(request.getDeleteTag().getName());
                request.getDeleteTagBuilder()
                        .setTagId(execute(read).getSnapshot().getTagId());
                return request;
            }
            Response head = execute(read.setGetSnapshot(GetSnapshot.getDefaultInstance()));
            if (request.hasExpireVersions()) {
                request.getExpireVersionsBuilder()
                        .setObservedVersion(head.getSnapshot().getVersion())
                        .setObservedImportId(head.getSnapshot().getImportId());
            } else if (head.getFailure().hasUnfinishedRestoreId()) {
                request.getDropDatabaseBuilder()
                        .setUnfinishedRestoreId(head.getFailure().getUnfinishedRestoreId());
            } else {
                request.getDropDatabaseBuilder()
                        .setObservedVersion(head.getSnapshot().getVersion())
                        .setObservedImportId(head.getSnapshot().getImportId());
            }
            return request;
        }

        Response readFromStore(Request.Builder request) {
            return environment.await(shard.readFromStore(request.build()));
        }

        /** Uploads the blocks of {@code request} as a node does, and returns the request that registers them. */
        Request.Builder uploadBlocks(Request.Builder request) {
            return environment.await(startUpload(request)).toBuilder();
        }

        CompletableFuture<Request> startUpload(Request.Builder request) {
            return shard.executeAsLeader(newRequest()
                            .setGetLogPosition(GetLogPosition.newBuilder().setForUpload(true))
                            .build())
                    .thenCompose(response -> new BlockStore(client)
                            .uploadBlocks(0, response.getLogStatus().getUploadGeneration(), request.build()));
        }

        /** Like {@link #uploadBlocks}, with one object for all {@code commits}. */
        List<Request.Builder> uploadSharedObject(Request.Builder... commits) {
            long generation = execute(newRequest()
                            .setGetLogPosition(GetLogPosition.newBuilder().setForUpload(true)))
                    .getLogStatus()
                    .getUploadGeneration();
            List<Request> requests =
                    Stream.of(commits).map(Request.Builder::build).toList();
            return environment.await(new BlockStore(client).uploadSharedObject(0, generation, requests)).stream()
                    .map(Request::toBuilder)
                    .toList();
        }

        UsageDescriptor getUsage() {
            return execute(newRequest().setGetUsage(GetUsage.getDefaultInstance()))
                    .getDatabasePage()
                    .getDatabases(0)
                    .getUsage();
        }

        long readLatestVersion() {
            Response response = readFromStore(newRequest().setGetSnapshot(GetSnapshot.getDefaultInstance()));
            assertThat(response.hasSnapshot()).as("%s", response).isTrue();
            return response.getSnapshot().getVersion();
        }

        /** Returns the key of the object that holds the first block of version 1. */
        String locateFirstBlock() {
            ReadBlock.Builder read =
                    ReadBlock.newBuilder().setTable(TABLE).setVersion(1).setBlockId(1);
            return ShardLayout.getObjectKey(
                    0,
                    execute(newRequest().setReadBlock(read))
                            .getLocatedBlock()
                            .getLocation()
                            .getObject());
        }

        List<String> readTable(long version) {
            return readTable(DATABASE, version);
        }

        List<String> readTable(String database, long version) {
            return listBlocks(version, request -> readFromStore(request.setDatabase(database))).stream()
                    .map(block -> readBlock(database, version, block))
                    .toList();
        }

        List<ByteString> listHashes(long version) {
            return listBlocks(version, this::execute).stream()
                    .map(BlockDescriptor::getContentHash)
                    .toList();
        }

        private List<BlockDescriptor> listBlocks(long version, Function<Request.Builder, Response> reader) {
            List<BlockDescriptor> blocks = new ArrayList<>();
            ListBlocks.Builder list = ListBlocks.newBuilder().setTable(TABLE).setVersion(version);
            Response page;
            do {
                page = reader.apply(newRequest().setListBlocks(list));
                assertThat(page.hasBlockPage()).as("%s", page.getFailure()).isTrue();
                for (BlockDescriptor block : page.getBlockPage().getBlocksList()) {
                    blocks.add(block);
                    list.setAfterBlockId(block.getId());
                }
            } while (page.getBlockPage().getHasMore());
            return blocks;
        }

        private String readBlock(String database, long version, BlockDescriptor block) {
            ReadBlock.Builder read =
                    ReadBlock.newBuilder().setTable(TABLE).setVersion(version).setBlockId(block.getId());
            BlockLocation location = readFromStore(
                            newRequest().setDatabase(database).setReadBlock(read))
                    .getLocatedBlock()
                    .getLocation();
            ByteString data = environment.await(new BlockStore(client).readBlock(0, location));
            return new String(
                    BlockCodec.decompressBlock(BlockContent.newBuilder()
                            .setBlock(block)
                            .setData(data)
                            .build()),
                    StandardCharsets.UTF_8);
        }

        @Override
        public void onUpdate(ByteString update) {
            if (standby != null) {
                standby.shard.applyUpdate(update);
            }
        }

        @Override
        public void onLeadershipLost(long epoch) {}
    }
}
