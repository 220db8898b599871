package io.varve.engine.store;

/** The kinds of stored object. The codes are part of the storage format. */
public enum ObjectType {
    CLUSTER(1),
    NODE(2),
    ROOT(3),
    SEGMENT(4),
    SEAL(5),
    INDEX(6),
    DATA(7),

    // A release that knows one key a slot would seal only that key. These types make it refuse the log instead.

    /** A segment whose next slot has several keys. */
    MULTI_KEY_SEGMENT(8),

    /** A root whose checkpoint is a slot with several keys. */
    MULTI_KEY_ROOT(9);

    final int code;

    ObjectType(int code) {
        this.code = code;
    }
}
