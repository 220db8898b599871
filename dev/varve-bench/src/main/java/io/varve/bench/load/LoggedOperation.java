package io.varve.bench.load;

import com.google.protobuf.ByteString;
import io.varve.protocol.BlockCodec;
import java.nio.ByteBuffer;

/** A view of one fixed-size record of an {@link OperationLog}: a request's schedule, arguments and result. */
public final class LoggedOperation {
    static final int BYTES = 72;

    /** The value of an absent expected version. */
    public static final long NO_VERSION = -1;

    public enum Kind {
        COMMIT,
        LATEST_VERSION_READ,
        BLOCK_READ,
        /** A read of a uniformly random block at the latest version. That block determines the database. */
        UNCACHED_READ,
        /** A read of a random block among those that the worker has just committed. That block determines the database. */
        RECENT_BLOCK_READ,
        /** A read of a random live block that the worker committed to the database, at the latest version. */
        LIVE_BLOCK_READ
    }

    public enum Result {
        UNANSWERED,
        SUCCEEDED,
        CONFLICT,
        /** An error that promises no effect, or a request that the worker had no memory to send. */
        FAILED,
        UNCERTAIN,
        /** A read that contradicts an earlier acknowledgement. */
        INCORRECT
    }

    private static final Kind[] KINDS = Kind.values();
    private static final Result[] RESULTS = Result.values();

    private static final int RESULT = 0;
    private static final int KIND = 1;
    private static final int PLAN_FLAGS = 2;
    private static final int HAS_LOST_MESSAGE = 3;
    private static final int DATABASE_INDEX = 4;
    private static final int NOMINAL_BYTES = 8;
    private static final int LATENESS = 12;
    private static final int SCHEDULED_TIME = 16;
    private static final int COMPLETION_TIME = 24;
    private static final int CONTENT_HASH = 32;
    private static final int EXPECTED_VERSION = 40;
    private static final int REMOVED_BLOCK_ID = 48;
    private static final int VERSION = 56;
    private static final int BLOCK_ID = 64;

    /** A read has no receipt, so it uses that field. */
    private static final int READ_BYTES = VERSION;

    private static final int OBSERVED_VERSION = BLOCK_ID;

    private static final int KEYED_FLAG = 1;
    private static final int REPLACING_FLAG = 2;

    private final ByteBuffer buffer;
    private final int offset;

    LoggedOperation(ByteBuffer buffer, int index) {
        this.buffer = buffer;
        this.offset = index * BYTES;
    }

    public void copyFrom(LoggedOperation source) {
        buffer.put(offset, source.buffer, source.offset, BYTES);
    }

    public void setSchedule(Kind kind, long scheduledMicros, int databaseIndex) {
        setKind(kind);
        buffer.putLong(offset + SCHEDULED_TIME, scheduledMicros).putInt(offset + DATABASE_INDEX, databaseIndex);
        setExpectedVersion(NO_VERSION);
    }

    void setCommitPlan(int nominalBytes, boolean isKeyed, boolean isReplacing) {
        buffer.putInt(offset + NOMINAL_BYTES, nominalBytes)
                .put(offset + PLAN_FLAGS, (byte) ((isKeyed ? KEYED_FLAG : 0) | (isReplacing ? REPLACING_FLAG : 0)));
    }

    void markMessageLost() {
        buffer.put(offset + HAS_LOST_MESSAGE, (byte) 1);
    }

    /** Whether the benchmark dropped this commit's first attempt, or the reply to it. */
    public boolean hasLostMessage() {
        return buffer.get(offset + HAS_LOST_MESSAGE) != 0;
    }

    // The writer and the reader of a log are the same build.
    @SuppressWarnings("EnumOrdinal")
    void setKind(Kind kind) {
        buffer.put(offset + KIND, (byte) kind.ordinal());
    }

    void setSendTime(long micros) {
        buffer.putInt(offset + LATENESS, (int) Math.min(Integer.MAX_VALUE, micros - getScheduledMicros()));
    }

    /** Replaces the times of a finished request by those of another clock. */
    public void setInterval(long sendMicros, long completionMicros) {
        buffer.putLong(offset + SCHEDULED_TIME, sendMicros)
                .putInt(offset + LATENESS, 0)
                .putLong(offset + COMPLETION_TIME, completionMicros);
    }

    public void setObservedVersion(long version) {
        buffer.putLong(offset + OBSERVED_VERSION, version);
    }

    /** Whether the reply named a version that was the latest at some time during the request. */
    public boolean showsVersion() {
        return getResult() == Result.SUCCEEDED && (isCommit() || getKind() == Kind.LATEST_VERSION_READ);
    }

    /** See {@link #showsVersion}. */
    public long getShownVersion() {
        return buffer.getLong(offset + (isCommit() ? VERSION : OBSERVED_VERSION));
    }

    public void setContent(byte[] content) {
        setContentHash(truncateHash(BlockCodec.hashContent(content)));
    }

    public void setContentHash(long hash) {
        buffer.putLong(offset + CONTENT_HASH, hash);
    }

    void setReadBytes(int nominalBytes) {
        buffer.putLong(offset + READ_BYTES, nominalBytes);
    }

    /** Returns the nominal size of the block that this read fetched, or 0. */
    public long getReadBytes() {
        return buffer.getLong(offset + READ_BYTES);
    }

    public void setExpectedVersion(long version) {
        buffer.putLong(offset + EXPECTED_VERSION, version);
    }

    public void setRemovedBlockId(long blockId) {
        buffer.putLong(offset + REMOVED_BLOCK_ID, blockId);
    }

    public void setReceipt(long version, long blockId) {
        buffer.putLong(offset + VERSION, version).putLong(offset + BLOCK_ID, blockId);
    }

    @SuppressWarnings("EnumOrdinal")
    public void setResult(Result result, long completionMicros) {
        buffer.putLong(offset + COMPLETION_TIME, completionMicros).put(offset + RESULT, (byte) result.ordinal());
    }

    public int getIndex() {
        return offset / BYTES;
    }

    public Kind getKind() {
        return KINDS[buffer.get(offset + KIND)];
    }

    public boolean isCommit() {
        return getKind() == Kind.COMMIT;
    }

    public boolean isAcknowledgedCommit() {
        return isCommit() && getResult() == Result.SUCCEEDED;
    }

    public Result getResult() {
        return RESULTS[buffer.get(offset + RESULT)];
    }

    /** Whether the request may or may not have taken effect. */
    public boolean isUncertain() {
        return getResult() == Result.UNCERTAIN || getResult() == Result.UNANSWERED;
    }

    boolean isKeyed() {
        return (buffer.get(offset + PLAN_FLAGS) & KEYED_FLAG) != 0;
    }

    boolean isReplacing() {
        return (buffer.get(offset + PLAN_FLAGS) & REPLACING_FLAG) != 0;
    }

    public int getDatabaseIndex() {
        return buffer.getInt(offset + DATABASE_INDEX);
    }

    public int getNominalBytes() {
        return buffer.getInt(offset + NOMINAL_BYTES);
    }

    public int getLatenessMicros() {
        return buffer.getInt(offset + LATENESS);
    }

    public long getScheduledMicros() {
        return buffer.getLong(offset + SCHEDULED_TIME);
    }

    public long getSendMicros() {
        return getScheduledMicros() + getLatenessMicros();
    }

    public long getCompletionMicros() {
        return buffer.getLong(offset + COMPLETION_TIME);
    }

    public long getContentHash() {
        return buffer.getLong(offset + CONTENT_HASH);
    }

    public boolean hasContent(byte[] content) {
        return getContentHash() == truncateHash(BlockCodec.hashContent(content));
    }

    public long getExpectedVersion() {
        return buffer.getLong(offset + EXPECTED_VERSION);
    }

    /** Returns 0 if the commit removes no block. */
    public long getRemovedBlockId() {
        return buffer.getLong(offset + REMOVED_BLOCK_ID);
    }

    public long getVersion() {
        return buffer.getLong(offset + VERSION);
    }

    public long getBlockId() {
        return buffer.getLong(offset + BLOCK_ID);
    }

    /** Returns the 64 bits of a block's content hash that the log keeps. */
    public static long truncateHash(ByteString contentHash) {
        return contentHash.asReadOnlyByteBuffer().getLong();
    }
}
