package reckon.plan;

import java.util.Locale;

/** A count in a message, such as "1 file" or "1,200 files". */
public final class Plural {
    private Plural() {}

    /** @param thing a singular whose plural adds an s */
    public static String of(long count, String thing) {
        return String.format(Locale.ROOT, "%,d %s%s", count, thing, count == 1 ? "" : "s");
    }
}
