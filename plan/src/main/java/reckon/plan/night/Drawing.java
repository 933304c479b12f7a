package reckon.plan.night;

import java.util.Optional;

/**
 * How a published column follows from drawn values, as a {@link RunAccount} keeps it.
 *
 * @param digest of its formula
 * @param mayLack whether the data decide if a row has such values, or how many
 */
public record Drawing(String digest, boolean mayLack) {
    /** The digest of a column that has drawn values and nothing else. */
    public static final String PLAIN = "plain";

    private static final String IN_SOME_ROWS = "some";
    private static final String IN_ALL_ROWS = "all";

    public String text() {
        return digest + " " + (mayLack ? IN_SOME_ROWS : IN_ALL_ROWS);
    }

    /** Release 0.12.0 kept only the digest, also of formulas that can hide a change. Those count for nothing. */
    public static Optional<Drawing> parse(String text) {
        String[] words = text.split(" ", -1);
        return words.length > 1
                ? Optional.of(new Drawing(words[0], words[1].equals(IN_SOME_ROWS)))
                : Optional.of(new Drawing(text, true)).filter(Drawing::isPlain);
    }

    public boolean isPlain() {
        return digest.equals(PLAIN);
    }
}
