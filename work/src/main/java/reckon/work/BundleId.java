package reckon.work;

import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a bundle's one object, which has its entries end to end and then their index. The name tells where the index is,
 * so one request reads it.
 */
record BundleId(Mark mark, long millis, String random, long dataBytes, int entries) {
    /** Ends the name of a file that is still being written. */
    static final String DRAFT = ".draft";

    private static final Pattern FORM = Pattern.compile(
            "([0-9a-f]{8})-([0-9a-f]{11})-([0-9a-f]{8})-([0-9a-f]{16})-([0-9a-f]{1,12})-([0-9a-f]{1,6})");
    private static final AtomicLong LAST_MILLIS = new AtomicLong();

    /** Later than the last, so that a bundle sorts after all that this process has made. */
    static long now() {
        return LAST_MILLIS.updateAndGet(last -> Math.max(last + 1, System.currentTimeMillis()));
    }

    static BundleId next(Mark mark, long millis, long dataBytes, int entries) {
        return new BundleId(
                mark,
                millis,
                HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits()),
                dataBytes,
                entries);
    }

    /** Empty for anything else, such as a draft or a file that someone has put there. */
    static Optional<BundleId> parse(String text) {
        Matcher parts = FORM.matcher(text);
        return parts.matches()
                ? Optional.of(new BundleId(
                        new Mark(HexFormat.fromHexDigits(parts.group(1)), HexFormat.fromHexDigits(parts.group(3))),
                        Long.parseLong(parts.group(2), 16),
                        parts.group(4),
                        Long.parseLong(parts.group(5), 16),
                        Integer.parseInt(parts.group(6), 16)))
                : Optional.empty();
    }

    /** What the names of all of a run's bundles begin with. */
    static String startOf(Mark mark) {
        return HexFormat.of().toHexDigits(mark.run());
    }

    long bytes() {
        return dataBytes + BundleIndex.bytesFor(entries);
    }

    @Override
    public String toString() {
        return String.join(
                "-",
                startOf(mark),
                HexFormat.of().toHexDigits(millis, 11),
                HexFormat.of().toHexDigits(mark.task()),
                random,
                Long.toHexString(dataBytes),
                Integer.toHexString(entries));
    }
}
