package io.varve.server.security;

import java.util.Locale;

/** What a token may do. Each permission includes the earlier ones. */
public enum Permission {
    READ,
    WRITE,
    ADMIN,
    /** May call the Peer service, which trusts its caller with every database. */
    NODE;

    /** Parses the form that {@link #toString} returns, or throws {@link IllegalArgumentException}. */
    public static Permission parseName(String name) {
        for (Permission permission : values()) {
            if (permission.toString().equals(name)) {
                return permission;
            }
        }
        throw new IllegalArgumentException("Permission is '" + name + "'; expected read, write, admin or node");
    }

    public boolean includes(Permission other) {
        return compareTo(other) >= 0;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
