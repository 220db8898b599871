package io.varve.engine.store;

/** The kinds of stored object. The codes are part of the storage format. */
public enum ObjectType {
    CLUSTER(1),
    NODE(2),
    ROOT(3),
    /** Read only: a segment of format version 1. */
    SEGMENT(4),
    SEAL(5),
    INDEX(6),
    DATA(7),
    /** The metadata of a backup. */
    BACKUP(20),

    /** Read only: a segment of format version 1 whose next slot has several keys. */
    MULTI_KEY_SEGMENT(8),
    /** Read only: a root of format version 1 whose checkpoint is a slot with several keys. */
    MULTI_KEY_ROOT(9),
    /** The record of a stream of release 0.2.0, or of a zonal stream of 0.3.0. */
    STREAM(10),
    STREAM_SEGMENT(11),
    STREAM_ZONES(12),
    REVISION(16),
    /** The record of a stream that can have overflow keys or zones. Release 0.2.0 would not seal those, so it must refuse the stream. */
    OVERFLOW_STREAM(13);

    final int code;

    ObjectType(int code) {
        this.code = code;
    }
}
