package reckon.schedule.direct;

import reckon.plan.ReckonException;

/**
 * The search for failing checks, once another error has ended a run. A check is often there to explain just that error.
 * The run is given plans that hold only its first checks: all of them, or by halving as many as can be computed.
 *
 * @param cause the error that ended the run
 * @param checks how many the pipeline has
 * @param trying how many of them the present plan holds
 * @param sound so many are known to end without another error
 * @param broken so many are known not to; one more than all at first
 * @param report what the sound ones have found, or empty
 * @param keepsRows whether the search is over, and the present plan writes the rows that checks have found
 */
public record Inquest(String cause, int checks, int trying, int sound, int broken, String report, boolean keepsRows) {
    /**
     * It is over at once if there is nothing to look for.
     *
     * @param isReport whether the cause is the checks' own report
     */
    public static Inquest into(String cause, boolean isReport, int checks) {
        int open = isReport ? 0 : checks;
        return new Inquest(cause, open, open, 0, open + 1, "", false);
    }

    /**
     * @param error with which the present plan has ended, or empty
     * @param isReport whether that is the checks' own report
     */
    public Inquest after(String error, boolean isReport) {
        if (keepsRows) {
            return this;
        }
        boolean isSound = error.isEmpty() || isReport;
        int most = isSound ? trying : sound;
        int least = isSound ? broken : trying;
        return new Inquest(cause, checks, (most + least) / 2, most, least, isSound ? error : report, false);
    }

    Inquest keepingRows() {
        return new Inquest(cause, checks, trying, sound, broken, report, true);
    }

    boolean isOver() {
        return broken == sound + 1;
    }

    ReckonException failure() {
        return new ReckonException(ReckonException.Kind.DATA, error());
    }

    /** If all checks can be computed, it is the same whether they or the cause came first. */
    public String error() {
        if (report.isEmpty()) {
            return cause;
        }
        return sound == checks ? report : report + ". The later checks could not be computed. " + cause;
    }
}
