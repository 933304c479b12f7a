package reckon.api;

import java.security.SecureRandom;
import java.util.HexFormat;
import reckon.net.Sha256;

/** The secrets of named tokens. Their form tells them from a wrong token of the cluster, also without a leader. */
public final class Tokens {
    private static final String PREFIX = "reckon_";
    private static final int BYTES = 32;

    private Tokens() {}

    public static String draw() {
        byte[] secret = new byte[BYTES];
        new SecureRandom().nextBytes(secret);
        return PREFIX + HexFormat.of().formatHex(secret);
    }

    /** A secret that takes both of these to know. */
    public static String derive(String salt, String key) {
        return PREFIX + Sha256.of(salt + "\n" + key);
    }

    public static boolean isWellFormed(String token) {
        return token.matches(PREFIX + "[0-9a-f]{" + 2 * BYTES + "}");
    }
}
