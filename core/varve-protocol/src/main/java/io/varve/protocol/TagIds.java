package io.varve.protocol;

/** A tag's id is the log position of its creation or its import, which tells it from every other tag with its name (R19). */
public final class TagIds {
    /** The creation of a database precedes that of its tags, so no later namesake has this id. */
    private static final long LEGACY_ID = 1;

    private TagIds() {}

    /** Returns the id of a tag whose record, or the receipt of whose creation, has {@code storedId}. That is zero before format 3. */
    public static long convertStoredId(long storedId) {
        return storedId == 0 ? LEGACY_ID : storedId;
    }
}
