package reckon.plan;

import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One line of a run's {@code --expect} list.
 *
 * @param path relative to the run's input
 * @param bytes null if any size will do
 * @param checksum in hexadecimal digits, whose count tells the algorithm; null if any content will do
 */
public record ExpectedFile(
        String path, @Nullable Long bytes, @Nullable String checksum) {
    private static final Map<Integer, String> ALGORITHMS =
            Map.of(32, "MD5", 40, "SHA-1", 64, "SHA-256", 128, "SHA-512");

    public ExpectedFile {
        if (path == null) {
            throw new ReckonException(ReckonException.Kind.USAGE, "each expected file needs a `path`");
        }
        if (checksum != null) {
            if (!isChecksum(checksum)) {
                throw new ReckonException(
                        ReckonException.Kind.USAGE,
                        "the checksum of " + path + " is no MD5, SHA-1, SHA-256 or SHA-512 in hexadecimal digits");
            }
            checksum = checksum.toLowerCase(Locale.ROOT);
        }
    }

    public ExpectedFile(String path, @Nullable Long bytes) {
        this(path, bytes, null);
    }

    public static boolean isChecksum(String text) {
        return ALGORITHMS.containsKey(text.length()) && text.chars().allMatch(HexFormat::isHexDigit);
    }

    public static String algorithmOf(String checksum) {
        return Objects.requireNonNull(ALGORITHMS.get(checksum.length()));
    }
}
