package io.varve.sql.internal.importer;

/** The bits that classify a text value. */
final class ValueKind {
    static final int TEXT = 1;
    static final int JSON = 1 << 1;
    /** An empty string, which is null in a column of any type but text. */
    static final int BLANK = 1 << 2;

    static final int BOOLEAN = 1 << 3;
    static final int INTEGER = 1 << 4;
    /** A number in positional notation that is not a 64-bit integer. */
    static final int DECIMAL = 1 << 5;
    /** A number with an exponent, an infinity or NaN. */
    static final int FLOATING = 1 << 6;
    /** Accompanies a number that a double would change. */
    static final int EXCEEDS_DOUBLE = 1 << 7;

    static final int DATE = 1 << 8;
    static final int TIME = 1 << 9;
    static final int TIMESTAMP = 1 << 10;
    static final int TIMESTAMP_NANOS = 1 << 11;
    static final int TIMESTAMP_WITH_OFFSET = 1 << 12;
    static final int TIMESTAMP_NANOS_WITH_OFFSET = 1 << 13;

    static final int NUMERIC = INTEGER | DECIMAL | FLOATING | EXCEEDS_DOUBLE;
    static final int TEMPORAL =
            DATE | TIME | TIMESTAMP | TIMESTAMP_NANOS | TIMESTAMP_WITH_OFFSET | TIMESTAMP_NANOS_WITH_OFFSET;

    private ValueKind() {}
}
