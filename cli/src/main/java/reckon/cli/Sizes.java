package reckon.cli;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reckon.plan.ReckonException;

/** Amounts of memory as the JVM's flags spell them. */
final class Sizes {
    private static final Pattern SIZE = Pattern.compile("([0-9]{1,7})([mg])(?:i?b)?");
    private static final long ROOMY_SLOT_BYTES = 400 << 20;

    private Sizes() {}

    /** At most {@code wanted}, and few enough that each slot has room to work. */
    static int slotsWithin(long workerBytes, int wanted) {
        return Math.clamp(workerBytes / ROOMY_SLOT_BYTES, 1, wanted);
    }

    static long bytes(String text) {
        Matcher size = SIZE.matcher(text.toLowerCase(Locale.ROOT));
        if (!size.matches()) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, "a size is written like 600m or 2g, not '" + text + "'");
        }
        return Long.parseLong(size.group(1)) << (size.group(2).equals("g") ? 30 : 20);
    }
}
