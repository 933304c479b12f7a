package reckon.ledger;

import java.util.List;
import java.util.Objects;
import reckon.plan.night.Likeness;
import reckon.plan.night.Night;
import reckon.plan.night.Resemblance;

/**
 * An earlier run whose rows a run may be about to bill again.
 *
 * @param standing the key to replace: its own, or that of its latest replacement
 * @param deed what makes it a rival
 */
record Twin(Run run, String standing, String deed, Sign sign, Resemblance rows) {
    static final String OTHER_SERIES =
            "wrote the table %s with another series (a second series needs --again only once)";

    private static final String NAME_THE_NIGHT = "let the pipeline read a variable that names the night or the batch,"
            + " as in getvariable('day') with --set day=..., and give --again this once.";

    /** The surest first. */
    enum Sign {
        ROW_NOT_LEFT_OUT,
        SAME_ROWS,
        RELABELLED,
        ROW_OF_RETIRED_RUN,
        SAME_FILE,
        OTHER_LABEL,
        STALE_EVENTS,
        SAME_EVENTS,
        DOUBT
    }

    /** Whether the run surely has rows of the twin, whether or not they may be due again. */
    boolean isCertain() {
        return sign.compareTo(Sign.RELABELLED) <= 0
                || sign == Sign.SAME_FILE
                || (sign == Sign.OTHER_LABEL && rows.likeness() == Likeness.SAME && rows.isCertain());
    }

    static String waysOn(String key) {
        return " To correct that run, give --replaces '%s'. To bill the same rows a second time, give --again."
                .formatted(key);
    }

    /** To a replacement whose --again is needed for what it takes away. */
    String explainToInsisting() {
        return ("Rows of %s are already billed: %s. Here --again only lets this run drop bills of the one that it replaces."
                        + " Take those rows out. To bill them a second time, submit them under a key of their own, with --again.")
                .formatted(rows.source(), describe());
    }

    /** Why the night is refused, and the ways on. */
    String explain(Night night) {
        String twin = describe();
        return switch (sign) {
            case ROW_NOT_LEFT_OUT ->
                ("Rows of %s are already billed: %s. This pipeline leaves out only published/%s, where that run is not."
                                        + " Widen the path, or list the table's former name too.")
                                .formatted(rows.source(), twin, String.join(", published/", night.leavesOut()))
                        + waysOn(standing)
                        + (run.drawsNumbers() ? "" : " A second pipeline over the same rows needs that only once.");
            case ROW_OF_RETIRED_RUN ->
                ("Rows of %s are already billed: %s. That run is retired, so this correction cannot leave them out."
                                + " Take them out of its files. If the pipeline does not bill them, give --again.")
                        .formatted(rows.source(), twin);
            case SAME_ROWS ->
                "This night is already billed: %s for mostly the same rows of %s, and no variable tells the two apart."
                                .formatted(twin, rows.source())
                        + waysOn(standing) + " If such rows are billed every night, or hold many nights, "
                        + NAME_THE_NIGHT;
            case SAME_FILE ->
                "Part of this night is already billed: %s for %s, with the same content. Remove that file, or wait for the new one."
                                .formatted(twin, rows.repeatedFile(run.key()).orElseThrow())
                        + (standing.equals(run.key())
                                ? ""
                                : " If the correction took that file out, keep it and give --again.")
                        + waysOn(standing) + " If that file is billed every night, "
                        + (unlike(night).isEmpty() ? NAME_THE_NIGHT : "give --again this once.");
            case RELABELLED ->
                "This night is already billed: %s for the same day and mostly the same rows of %s, with another value of '%s'."
                                .formatted(twin, rows.source(), String.join("', '", unlike(night)))
                        + waysOn(standing)
                        + " If each night's rows are due for both values, later nights will not need that.";
            case OTHER_LABEL ->
                ("This night is already billed, as far as can be told: %s, and %s. Nothing shows that the other value of '%s'"
                                        + " picks other rows.")
                                .formatted(twin, doubt().formatted(rows.source()), String.join("', '", unlike(night)))
                        + waysOn(standing)
                        + " If such rows are due for each value, as fixed fees are, give --again this once; later runs will"
                        + " not need that.";
            case STALE_EVENTS ->
                ("This night is already billed, as far as can be told: %s for the events that this run has. Another value of"
                                        + " '%s' picks no others of them. Check that the input is this night's.")
                                .formatted(twin, String.join("', '", unlike(night)))
                        + waysOn(standing)
                        + " If such rows are due for each value, as fixed fees are, give --again this once; later runs will"
                        + " not need that.";
            case SAME_EVENTS ->
                ("This night is already billed, as far as can be told: %s, and no variable tells the two apart. %s is new, but"
                                        + " may be rates: a smaller source that looks like the night's events is unchanged.")
                                .formatted(twin, rows.source())
                        + waysOn(standing) + " If this is another night, " + wayPastDoubt(night);
            case DOUBT ->
                "This night is already billed, as far as can be told: %s, no variable tells the two apart, and %s."
                                .formatted(twin, doubt().formatted(rows.source()))
                        + waysOn(standing) + " If this is another night, " + wayPastDoubt(night);
        };
    }

    private String describe() {
        return "key '%s'%s %s"
                .formatted(run.key(), standing.equals(run.key()) ? "" : ", now '" + standing + "',", deed);
    }

    private List<String> unlike(Night night) {
        return night.variablesUnlike(Objects.requireNonNull(run.profile().night()));
    }

    private String doubt() {
        return switch (rows.likeness()) {
            case SAME ->
                "%s has mostly the same rows"
                        + (rows.isCertain() ? "" : ", which are the night's events unless it is a reference table");
            case SAME_VALUES -> "the pipeline reads mostly the same values of %s, as after a resend";
            case SAME_KEYS -> "%s has mostly the same keys or times, as after a correction";
            case UNKNOWN -> "too few rows or columns of %s can be compared";
            case CHANGED, OTHER, UNRELATED -> "nothing shows that %s holds other events rather than corrected ones";
        };
    }

    private String wayPastDoubt(Night night) {
        boolean twoPipelines = rows.sources().size() > 1 && !rows.likeness().isAtLeastAsAlikeAs(Likeness.SAME_VALUES);
        return !twoPipelines
                        && night.isForThePeriodOf(
                                Objects.requireNonNull(run.profile().night()))
                ? NAME_THE_NIGHT
                : "give --again this once; later nights like it will not need that. It is safer also to read a variable"
                        + " that names the night, as in getvariable('day') with --set day=...";
    }
}
