package io.varve.bench.profile;

import java.util.Locale;

/** The consecutive parts of a commit's latency. Those from {@link #NETWORK} to {@link #RELEASE} are of the attempt that succeeded. */
public enum CommitStage {
    /** From the scheduled time until the generator called the client. */
    GENERATOR_LATENESS,
    /** Until the first attempt: hashing, the client's window, and the log position of a commit with a key. */
    CLIENT_QUEUE,
    EARLIER_ATTEMPTS,
    /** The round trip without the node's time: connecting, both RPC layers, and both directions of the network. */
    NETWORK,
    /** The node's time outside the other stages: admission, verifying blocks, and forwarding to the leader. */
    NODE_ADMISSION,
    UPLOAD,
    SHARD_QUEUE,
    DECISION,
    SEGMENT_WAIT,
    STORE_WRITE,
    EARLIER_SEGMENTS,
    RELEASE,
    /** From the arrival of the response until the call completed. */
    CLIENT_COMPLETION;

    String getField() {
        return name().toLowerCase(Locale.ROOT);
    }
}
