package reckon.plan.index;

import java.util.List;
import java.util.Optional;

/** The ways in which a run's keys can break an index, in the order in which they are looked for. */
public enum Violation {
    /** A key occurs twice within the run. */
    REPEATED,
    /** A standing run has a key that the replaced run, if any, did not have. */
    CLAIMED,
    /** A replacement has none of its predecessor's keys. */
    UNRELATED,
    /** A replacement lacks keys that later runs saw as claimed. */
    DROPPED;

    /** How many keys a message lists. */
    public static final int SHOWN_KEYS = 10;

    private static final String PREFIX = "Unique index ";

    /** DuckDB passes on only an error's text. This opens that of an index's own check, and no text that people write. */
    public static final String MARK = "\2violation\2";

    /** Whether a run's error is one of these, which is the submitter's mistake. */
    public static boolean isReportedBy(String error) {
        return error.startsWith(PREFIX);
    }

    /** The violation that a check has reported through DuckDB's {@code error}, if it is one. */
    public static Optional<String> raisedIn(String failure) {
        return Optional.of(failure.replaceFirst("^Invalid Input Error: ", ""))
                .filter(text -> text.startsWith(MARK))
                .map(text -> text.substring(MARK.length()));
    }

    /**
     * @param keys the first few
     * @param count of all keys that are concerned
     */
    public String message(IndexHistory history, String count, String keys) {
        String replaced = history.replaced() == null ? "" : history.replaced().run();
        return PREFIX + history.index() + ": "
                + switch (this) {
                    case REPEATED -> "this run has %s key(s) more than once: %s.".formatted(count, keys);
                    case CLAIMED ->
                        ("%s key(s) are already claimed: %s. To correct a run, give --replaces KEY. To leave such rows"
                                        + " out, use an ANTI JOIN with claimed('%s').")
                                .formatted(count, keys, history.index());
                    case UNRELATED ->
                        ("this run shares no key with '%s', which it replaces and which has %s key(s): %s. Check"
                                        + " --replaces, the input and the variables. If they are right, add --again.")
                                .formatted(replaced, count, keys);
                    case DROPPED ->
                        ("this run drops %s key(s) of '%s', which it replaces: %s. Later runs may have left them out: %s."
                                        + " To release them all the same, add --drop-keys.")
                                .formatted(count, replaced, keys, names(history.later()));
                };
    }

    private static String names(List<String> runs) {
        return "'" + String.join("', '", runs.subList(0, Math.min(runs.size(), SHOWN_KEYS))) + "'"
                + (runs.size() > SHOWN_KEYS ? " and " + (runs.size() - SHOWN_KEYS) + " more" : "");
    }
}
