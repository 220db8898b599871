package io.varve.peer.iceberg;

import com.google.protobuf.ByteString;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.Worker;
import io.varve.bench.peer.PeerDriver;
import io.varve.localcluster.SimulatedStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.IcebergBuild;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Uploads each block as a data file. One committer appends all uploaded files to one table in one snapshot, as
 * streaming writers do, because independent committers would spend their time on conflicts.
 */
public final class IcebergDriver extends PeerDriver {
    private static final String BUCKET = "iceberg";
    private static final String LOCATION_PREFIX = "s3://" + BUCKET + "/";
    private static final int TRANSFER_THREAD_COUNT = 512;

    private record PendingAppend(DataFile file, CompletableFuture<Boolean> committed) {}

    private final String tableKey = UUID.randomUUID().toString();
    private final ExecutorService transfers = Executors.newFixedThreadPool(TRANSFER_THREAD_COUNT);
    private final ExecutorService committer = Executors.newSingleThreadExecutor();
    private final BlockingQueue<PendingAppend> pendingAppends = new LinkedBlockingQueue<>();
    private final Set<String> committedLocations = new HashSet<>();
    private final S3Client s3;
    private final Table table;

    private IcebergDriver(String simulatorEndpoint) {
        super(IcebergBuild.version(), Map.of(TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, "1"));
        S3Client client = S3Client.builder()
                .endpointOverride(URI.create(simulatorEndpoint))
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .credentialsProvider(StaticCredentialsProvider.create(
                        AwsBasicCredentials.create("iceberg", SimulatedStore.SECRET_ACCESS_KEY)))
                .httpClientBuilder(Apache5HttpClient.builder()
                        .maxConnections(2 * TRANSFER_THREAD_COUNT)
                        .expectContinueEnabled(false))
                .build();
        s3 = client;
        TableOperations operations = new InProcessTableOperations(new S3FileIO(() -> client, () -> {
            throw new UnsupportedOperationException("The driver has no asynchronous S3 client");
        }));
        Schema schema = new Schema(Types.NestedField.required(1, "event", Types.BinaryType.get()));
        operations.commit(
                operations.current(),
                TableMetadata.newTableMetadata(
                        schema, PartitionSpec.unpartitioned(), LOCATION_PREFIX + tableKey, getSettings()));
        table = new BaseTable(operations, LoadSpec.TABLE, unusedReport -> {});
    }

    public static void main(String[] arguments) throws IOException {
        Worker.runProcess((endpoint, spec) -> new IcebergDriver(endpoint));
    }

    @Override
    protected CompletableFuture<?> writeBlock(LoggedOperation commit, ByteString block) {
        return CompletableFuture.supplyAsync(() -> uploadFile(getKey(commit), block), transfers)
                .thenCompose(file -> {
                    PendingAppend append = new PendingAppend(file, new CompletableFuture<>());
                    pendingAppends.add(append);
                    committer.execute(this::commitPendingAppends);
                    return append.committed();
                });
    }

    @Override
    protected void reopenFromStore() {
        try (CloseableIterable<FileScanTask> tasks = table.newScan().planFiles()) {
            tasks.forEach(task -> committedLocations.add(task.file().location()));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot list the files of " + table.location(), e);
        }
    }

    @Override
    protected CompletableFuture<Optional<ByteString>> readBlock(LoggedOperation commit) {
        String key = getKey(commit);
        if (!committedLocations.contains(LOCATION_PREFIX + key)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return CompletableFuture.supplyAsync(
                        () -> s3.getObjectAsBytes(
                                request -> request.bucket(BUCKET).key(key)),
                        transfers)
                .thenApply(bytes -> Optional.of(ByteString.copyFrom(bytes.asByteBuffer())));
    }

    private DataFile uploadFile(String key, ByteString block) {
        s3.putObject(
                request -> request.bucket(BUCKET).key(key), RequestBody.fromByteBuffer(block.asReadOnlyByteBuffer()));
        // A commit never opens its data files, so the declared format need not be theirs.
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(LOCATION_PREFIX + key)
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(block.size())
                .withRecordCount(1)
                .build();
    }

    private void commitPendingAppends() {
        List<PendingAppend> batch = new ArrayList<>();
        if (pendingAppends.drainTo(batch) == 0) {
            return;
        }
        try {
            AppendFiles snapshot = table.newFastAppend();
            batch.forEach(append -> snapshot.appendFile(append.file()));
            snapshot.commit();
            batch.forEach(append -> append.committed().complete(true));
        } catch (RuntimeException e) {
            batch.forEach(append -> append.committed().completeExceptionally(e));
        }
    }

    private String getKey(LoggedOperation commit) {
        return tableKey + "/data/" + commit.getIndex();
    }
}
