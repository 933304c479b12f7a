package reckon.work;

import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a bundle's one object, which has its entries end to end and then their index. The name tells where the index is,
 * so one request reads it. Names sort by their time.
 */
record BundleId(long millis, String random, long dataBytes, int entries) {
    /** Ends the name of a file that is still being written. */
    static final String DRAFT = ".draft";

    private static final Pattern FORM =
            Pattern.compile("([0-9a-f]{11})-([0-9a-f]{16})-([0-9a-f]{1,12})-([0-9a-f]{1,6})");
    private static final AtomicLong LAST_MILLIS = new AtomicLong();

    /** Later than the last, so that a bundle sorts after all that this process has made. */
    static long now() {
        return LAST_MILLIS.updateAndGet(last -> Math.max(last + 1, System.currentTimeMillis()));
    }

    static BundleId next(long millis, long dataBytes, int entries) {
        return new BundleId(
                millis, HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits()), dataBytes, entries);
    }

    /** Empty for anything else, such as a draft or a file that someone has put there. */
    static Optional<BundleId> parse(String text) {
        Matcher parts = FORM.matcher(text);
        return parts.matches()
                ? Optional.of(new BundleId(
                        Long.parseLong(parts.group(1), 16),
                        parts.group(2),
                        Long.parseLong(parts.group(3), 16),
                        Integer.parseInt(parts.group(4), 16)))
                : Optional.empty();
    }

    long bytes() {
        return dataBytes + BundleIndex.bytesFor(entries);
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(millis, 11) + "-" + random + "-" + Long.toHexString(dataBytes) + "-"
                + Integer.toHexString(entries);
    }
}
