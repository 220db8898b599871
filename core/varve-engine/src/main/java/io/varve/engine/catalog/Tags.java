package io.varve.engine.catalog;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.varve.engine.format.Counter;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.TagRecord;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.CatalogRecords;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.state.Query;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.Limits;
import io.varve.protocol.TagIds;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.CreateTag;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TagDescriptor;
import io.varve.protocol.v1.TagPage;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Names of versions. A tagged version does not expire. */
public final class Tags {
    static final StateFamily<TagDescriptor> TAGS =
            new StateFamily<>(Family.TAGS, TagRecord.parser(), CatalogRecords::toRecord, CatalogRecords::toMessage);
    private static final StateFamily<Counter> TAG_COUNTS = new StateFamily<>(Family.TAGGED_VERSIONS, Counter.parser());

    private Tags() {}

    public static Response createTag(Decision decision, Request request) {
        String name = request.getDatabase();
        CreateTag create = request.getCreateTag();
        DatabaseEntry database = Databases.getDatabase(decision.getView(), name);
        byte[] key = encodeKey(name, database, create.getName());
        TagDescriptor existing = TAGS.get(decision.getView(), key);
        if (existing != null) {
            throw new FailureException(
                    FailureCode.TAG_EXISTS,
                    "Tag '" + create.getName() + "' of database '" + name + "' already names version "
                            + existing.getVersion());
        }
        new Retention(decision.getView(), name, database).checkRetained(create.getVersion());
        if (database.getTagCount() >= Limits.MAX_TAGS_PER_DATABASE) {
            throw new FailureException(
                    FailureCode.TOO_MANY_TAGS,
                    "Database '" + name + "' has reached the limit of " + Limits.MAX_TAGS_PER_DATABASE + " tags");
        }
        TagDescriptor tag = TagDescriptor.newBuilder()
                .setName(create.getName())
                .setVersion(create.getVersion())
                .setTagId(decision.getLogPosition())
                .setCreateTimeMs(decision.getWallTime().millis())
                .build();
        TAGS.put(decision.getBatch(), key, tag);
        CommitReceipt.Builder receipt = updateCounts(decision, request, database, tag.getVersion(), 1);
        return Response.newBuilder()
                .setReceipt(receipt.setTagId(tag.getTagId()))
                .build();
    }

    public static Response deleteTag(Decision decision, Request request) {
        String name = request.getDatabase();
        DatabaseEntry database = Databases.getDatabase(decision.getView(), name);
        TagDescriptor tag = getTag(
                decision.getView(), name, database, request.getDeleteTag().getName());
        Removals.checkTagId(name, database, tag, request.getDeleteTag().getTagId());
        decision.getBatch().delete(Family.TAGS, encodeKey(name, database, tag.getName()));
        if (tag.getVersion() < Retention.getHorizon(database)) {
            ReleaseQueue.addDatabase(decision, name);
        }
        return Response.newBuilder()
                .setReceipt(updateCounts(decision, request, database, tag.getVersion(), -1))
                .build();
    }

    /** Returns the replayed {@code response} to a tag's creation with that tag's id, which a receipt from before format 3 lacks. */
    public static Response addMissingTagId(Response response) {
        return response.hasReceipt()
                ? response.toBuilder()
                        .setReceipt(response.getReceipt().toBuilder()
                                .setTagId(TagIds.convertStoredId(
                                        response.getReceipt().getTagId())))
                        .build()
                : response;
    }

    /** Returns a tag of a backup with a new id, because its own is a position of another log or of a dropped database. */
    static ByteString importTag(Decision decision, ByteString value) {
        return TAGS.encodeValue(TAGS.parseValue(value).toBuilder()
                .setTagId(decision.getLogPosition())
                .build());
    }

    public static Response listTags(Query query, Request request) {
        String name = request.getDatabase();
        byte[] afterKey = encodeKey(
                name, Versions.getHead(query, name), request.getListTags().getAfterName());
        PageScan scan = new PageScan(
                query,
                Family.TAGS,
                Keys.getPrefixEnd(afterKey),
                Keys.getPrefixEnd(Keys.encode(name)),
                request.getListTags().getLimit());
        TagPage.Builder page = TagPage.newBuilder();
        while (scan.next()) {
            scan.addEntry(TAGS.parseValue(scan.getValue()), page::addTags);
        }
        return Response.newBuilder()
                .setTagPage(page.setHasMore(scan.finishPage()))
                .build();
    }

    static List<TagDescriptor> listAllTags(IndexView view, String name, DatabaseEntry database) {
        return ImmutableList.copyOf(
                TAGS.scanValues(view, encodeKey(name, database, ""), Keys.getPrefixEnd(Keys.encode(name))));
    }

    static TagDescriptor getTag(IndexView view, String name, DatabaseEntry database, String tagName) {
        TagDescriptor tag = TAGS.get(view, encodeKey(name, database, tagName));
        if (tag == null) {
            throw new FailureException(
                    FailureCode.TAG_NOT_FOUND, "Database '" + name + "' has no tag '" + tagName + "'");
        }
        return tag;
    }

    static boolean isTagged(IndexView view, String name, long version) {
        return view.get(Family.TAGGED_VERSIONS, Versions.encodeKey(name, version)) != null;
    }

    static NavigableSet<Long> findTaggedVersions(IndexView view, String name, long fromInclusive, long toExclusive) {
        NavigableSet<Long> versions = new TreeSet<>();
        Cursor cursor = view.scan(
                Family.TAGGED_VERSIONS,
                Versions.encodeKey(name, toExclusive - 1),
                Versions.encodeKey(name, fromInclusive - 1));
        while (cursor.next()) {
            versions.add(Versions.decodeVersion(cursor.getKey()));
        }
        return versions;
    }

    private static CommitReceipt.Builder updateCounts(
            Decision decision, Request request, DatabaseEntry database, long version, int delta) {
        byte[] key = Versions.encodeKey(request.getDatabase(), version);
        Counter previous = TAG_COUNTS.get(decision.getView(), key);
        long count = (previous == null ? 0 : previous.getValue()) + delta;
        if (count == 0) {
            decision.getBatch().delete(Family.TAGGED_VERSIONS, key);
        } else {
            TAG_COUNTS.put(
                    decision.getBatch(),
                    key,
                    Counter.newBuilder().setValue(count).build());
        }
        Databases.putDatabase(
                decision, request.getDatabase(), database.toBuilder().setTagCount(database.getTagCount() + delta));
        return Databases.newReceipt(request, version, decision.getWallTime().millis());
    }

    /** The first version separates the tags of a dropped database from those of its successor. */
    private static byte[] encodeKey(String name, DatabaseEntry database, String tagName) {
        return Keys.append(Keys.append(Keys.encode(name), database.getFirstVersion()), tagName);
    }
}
