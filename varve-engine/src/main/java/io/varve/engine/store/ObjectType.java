package io.varve.engine.store;

/** The kinds of stored object. The codes are part of the storage format. */
public enum ObjectType {
    CLUSTER(1),
    NODE(2),
    ROOT(3),
    SEGMENT(4),
    SEAL(5),
    INDEX(6),
    DATA(7);

    final int code;

    ObjectType(int code) {
        this.code = code;
    }
}
