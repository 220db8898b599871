package io.varve.storage;

import java.util.List;

/** Argument checks for adapters. A key that passes needs no escaping in a path, a URL or XML. */
public final class StoreKeys {
    private StoreKeys() {}

    /** Returns whether {@code key} consists of non-empty {@code /}-separated components of {@code [A-Za-z0-9_-]}. */
    public static boolean isValidKey(String key) {
        char previous = '/';
        for (int index = 0; index < key.length(); index++) {
            char character = key.charAt(index);
            boolean valid = character == '/'
                    ? previous != '/'
                    : character == '-' || character == '_' || (character < 128 && Character.isLetterOrDigit(character));
            if (!valid) {
                return false;
            }
            previous = character;
        }
        return previous != '/';
    }

    public static void checkKey(String key) {
        if (!isValidKey(key)) {
            throw new IllegalArgumentException(
                    "Store key '" + key + "' must consist of '/'-separated components of [A-Za-z0-9_-]");
        }
    }

    public static void checkPrefix(String prefix) {
        if (!prefix.isEmpty() && !(prefix.endsWith("/") && isValidKey(prefix.substring(0, prefix.length() - 1)))) {
            throw new IllegalArgumentException("Store prefix '" + prefix
                    + "' must be empty or consist of components of [A-Za-z0-9_-], each followed by '/'");
        }
    }

    public static void checkDeleteKeys(List<String> keys) {
        if (keys.size() > ObjectStore.MAX_DELETE_KEYS) {
            throw new IllegalArgumentException(
                    "Delete of " + keys.size() + " keys exceeds the limit of " + ObjectStore.MAX_DELETE_KEYS);
        }
        keys.forEach(StoreKeys::checkKey);
    }
}
