package io.varve.simulator;

import java.util.Locale;

/** The role of a key in Varve's store layout, named by one of its path segments. */
public enum KeyClass {
    LOG,
    INDEX,
    DATA,
    PACK,
    STREAMS,
    ROOT,
    NODES,
    CLUSTER,
    /** A benchmark's own single requests, which measure the store and are not part of Varve's layout. */
    REFERENCE,
    OTHER;

    private static final KeyClass[] ALL = values();

    private final String segment = "/" + name().toLowerCase(Locale.ROOT) + "/";

    /** Classifies by the last matching segment, because a cluster's own prefix may contain one too. */
    public static KeyClass classifyKey(String key) {
        String path = "/" + key + "/";
        KeyClass result = OTHER;
        int resultIndex = -1;
        for (KeyClass candidate : ALL) {
            int index = path.lastIndexOf(candidate.segment);
            if (index > resultIndex) {
                result = candidate;
                resultIndex = index;
            }
        }
        return result;
    }
}
