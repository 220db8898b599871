package io.varve.protocol.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** A bearer token of 256 random bits. Neither {@link #toString} nor any error message contains it. */
public final class Token {
    private static final String PREFIX = "varve_";
    private static final int SECRET_BYTES = 32;
    private static final Pattern PATTERN = Pattern.compile(PREFIX + "[0-9a-f]{64}");

    private final String secret;

    private Token(String secret) {
        this.secret = secret;
    }

    public static Token generate() {
        byte[] bytes = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(bytes);
        return new Token(PREFIX + HexFormat.of().formatHex(bytes));
    }

    /** Parses {@code text} without its surrounding whitespace, or throws {@link IllegalArgumentException}. */
    public static Token parse(String text) {
        String secret = text.strip();
        checkArgument(
                PATTERN.matcher(secret).matches(),
                "The token has %s characters and is malformed; expected '%s' and 64 hexadecimal digits",
                secret.length(),
                PREFIX);
        return new Token(secret);
    }

    public String getSecret() {
        return secret;
    }

    /** Returns the hexadecimal SHA-256 hash. A random secret of this size needs no salt and no slow hash. */
    public String computeHash() {
        return Hashing.sha256().hashString(secret, StandardCharsets.US_ASCII).toString();
    }

    @Override
    public String toString() {
        return "(redacted)";
    }
}
