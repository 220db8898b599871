package io.varve.client;

import io.varve.protocol.v1.TagDescriptor;
import java.time.Instant;

/**
 * A name for a version, which keeps that version from expiring.
 *
 * @param id tells this tag from every earlier and later one with its name. See {@link Database#deleteTag(String, long)}
 */
public record TagInfo(String name, long version, Instant createTime, long id) {
    /** Creates a tag whose id is unknown. */
    public TagInfo(String name, long version, Instant createTime) {
        this(name, version, createTime, 0);
    }

    static TagInfo fromDescriptor(TagDescriptor tag) {
        return new TagInfo(
                tag.getName(), tag.getVersion(), Instant.ofEpochMilli(tag.getCreateTimeMs()), tag.getTagId());
    }
}
