package io.varve.simulator;

import java.time.Duration;

/**
 * Saves memory in a long run: of the objects that hold only blocks, one in {@code interval} keeps its body. After {@code
 * delay}, the others keep only their size, time, content hash and last bytes. The delay lets a writer read its own write back.
 */
public record BodySampling(int interval, Duration delay) {
    /** The S3 error code of a GetObject whose body was discarded. */
    public static final String ERROR_CODE = "BodyDiscarded";

    public static final int ERROR_STATUS = 410;
    public static final Duration DEFAULT_DELAY = Duration.ofSeconds(10);

    static final BodySampling KEEP_ALL = new BodySampling(1, DEFAULT_DELAY);

    public BodySampling {
        Arguments.checkRange("The body sample interval", interval, 1, Integer.MAX_VALUE);
    }

    boolean discardsBody(String path, long contentHash) {
        if (contentHash % interval == 0) {
            return false;
        }
        KeyClass keyClass = KeyClass.classifyKey(path);
        return keyClass == KeyClass.PACK || keyClass == KeyClass.DATA;
    }
}
