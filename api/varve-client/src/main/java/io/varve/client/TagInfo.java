package io.varve.client;

import io.varve.protocol.v1.TagDescriptor;
import java.time.Instant;

/** A name for a version, which keeps that version from expiring. */
public record TagInfo(String name, long version, Instant createTime) {
    static TagInfo fromDescriptor(TagDescriptor tag) {
        return new TagInfo(tag.getName(), tag.getVersion(), Instant.ofEpochMilli(tag.getCreateTimeMs()));
    }
}
