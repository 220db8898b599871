package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.BlockPage;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.HistoryPage;
import io.varve.protocol.v1.ListBlocks;
import io.varve.protocol.v1.ListHistory;
import io.varve.protocol.v1.ListTables;
import io.varve.protocol.v1.ListTags;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TableDescriptor;
import io.varve.protocol.v1.TagDescriptor;
import io.varve.protocol.v1.Watch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Compares every read of a database with its model. */
record HistoryVerifier(ShardFixture fixture, Function<Request.Builder, Response> reader, DatabaseModel model) {
    void verifyDatabase() {
        List<Long> retained = model.getRetainedVersions();
        assertThat(listHistory(true)).isEqualTo(retained);
        assertThat(listHistory(false)).isEqualTo(Lists.reverse(retained));
        Response tags = reader.apply(newRequest().setListTags(ListTags.getDefaultInstance()));
        assertThat(tags.getTagPage().getTagsList().stream()
                        .collect(Collectors.toMap(TagDescriptor::getName, TagDescriptor::getVersion)))
                .isEqualTo(model.tags);
        model.tags.forEach(
                (tag, version) -> verifySnapshot(GetSnapshot.newBuilder().setTag(tag), version));
        model.versions.forEach((version, content) -> {
            verifySnapshot(GetSnapshot.newBuilder().setVersion(version), version);
            DatabaseModel.Version next = model.versions.get(version + 1);
            if (next == null || next.timeMillis() > content.timeMillis()) {
                verifySnapshot(GetSnapshot.newBuilder().setAsOfTimeMs(content.timeMillis()), version);
            }
            verifyChanges(version);
            if (model.isRetained(version)) {
                assertThat(readTables(version))
                        .as("version %s of %s", version, model.name)
                        .isEqualTo(content.tables());
            }
        });
    }

    private void verifySnapshot(GetSnapshot.Builder selector, long version) {
        Response response = reader.apply(newRequest().setGetSnapshot(selector));
        assertThat(
                        response.hasFailure()
                                ? response.getFailure().getCode()
                                : (Object) response.getSnapshot().getVersion())
                .as("%s", selector)
                .isEqualTo(model.isRetained(version) ? (Object) version : FailureCode.VERSION_EXPIRED);
    }

    private void verifyChanges(long afterVersion) {
        Response response =
                reader.apply(newRequest().setWatch(Watch.newBuilder().setAfterVersion(afterVersion)));
        List<Long> versions = Lists.transform(response.getHistoryPage().getManifestsList(), Manifest::getVersion);
        if (model.isRetained(afterVersion + 1)) {
            assertThat(versions)
                    .isNotEmpty()
                    .allMatch(model::isRetained)
                    .isEqualTo(LongStream.rangeClosed(afterVersion + 1, afterVersion + versions.size())
                            .boxed()
                            .toList());
        } else if (afterVersion < model.versions.lastKey()) {
            assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.VERSION_EXPIRED);
        } else {
            assertThat(response.hasHistoryPage() && versions.isEmpty())
                    .as("%s", response)
                    .isTrue();
        }
    }

    private List<Long> listHistory(boolean isOldestFirst) {
        List<Long> versions = new ArrayList<>();
        ListHistory.Builder list =
                ListHistory.newBuilder().setOldestFirst(isOldestFirst).setLimit(3);
        while (true) {
            HistoryPage page = reader.apply(newRequest().setListHistory(list)).getHistoryPage();
            page.getManifestsList().forEach(manifest -> versions.add(manifest.getVersion()));
            if (!page.getHasMore()) {
                return versions;
            }
            long lastVersion = Iterables.getLast(page.getManifestsList()).getVersion();
            list = isOldestFirst ? list.setMinVersion(lastVersion + 1) : list.setMaxVersion(lastVersion - 1);
        }
    }

    private Map<String, DatabaseModel.Table> readTables(long version) {
        Response response =
                reader.apply(newRequest().setListTables(ListTables.newBuilder().setVersion(version)));
        assertThat(response.hasTablePage()).as("%s", response).isTrue();
        return response.getTablePage().getTablesList().stream()
                .collect(Collectors.toMap(
                        TableDescriptor::getName,
                        table -> new DatabaseModel.Table(table.getMetadata(), readBlocks(version, table.getName()))));
    }

    private NavigableMap<Long, ByteString> readBlocks(long version, String table) {
        NavigableMap<Long, ByteString> blocks = new TreeMap<>();
        ListBlocks.Builder list =
                ListBlocks.newBuilder().setVersion(version).setTable(table).setLimit(3);
        BlockPage page;
        do {
            page = reader.apply(newRequest().setListBlocks(list)).getBlockPage();
            for (BlockDescriptor block : page.getBlocksList()) {
                assertThat(block.getId()).isGreaterThan(list.getAfterBlockId());
                list.setAfterBlockId(block.getId());
                blocks.put(
                        block.getId(),
                        readBlock(ReadBlock.newBuilder()
                                .setVersion(version)
                                .setTable(table)
                                .setBlockId(block.getId())));
            }
        } while (page.getHasMore());
        return blocks;
    }

    private ByteString readBlock(ReadBlock.Builder read) {
        BlockLocation location =
                reader.apply(newRequest().setReadBlock(read)).getLocatedBlock().getLocation();
        return fixture.readBlock(location);
    }

    private Request.Builder newRequest() {
        return Request.newBuilder().setDatabase(model.name);
    }
}
