package reckon.plan;

import java.time.Duration;

/** How the run of {@code run --dry-run} is named, so that nobody takes its numbers for real ones. */
public final class Trials {
    public static final String NOTICE = "This is a trial, and its numbers are not real: every series counts from 0.";

    /** In the name of its folder and of each file. */
    public static final String LABEL = "trial_numbers_not_real";

    /** Begins the key that it is given. */
    public static final String KEY_PREFIX = "trial-";

    /** Begins the key of the trial that answers a query. */
    public static final String QUERY_PREFIX = "query-";

    /** Begins the key of the trial that holds the rows of a run's failed checks. */
    public static final String FINDINGS_PREFIX = "findings-";

    /** From its end. */
    public static final Duration KEPT_FOR = Duration.ofDays(1);

    /** Of those that have ended. Each may be as large as a night. */
    public static final int MOST_KEPT = 32;

    private Trials() {}

    /** The prefix of its key, such as {@link #KEY_PREFIX}. */
    public static String kindOf(String shortKey) {
        return shortKey.substring(0, shortKey.indexOf('-') + 1);
    }

    public static String idOf(String plainRunId) {
        return plainRunId + "_" + LABEL;
    }

    public static boolean isTrial(String runId) {
        return runId.endsWith(LABEL);
    }
}
