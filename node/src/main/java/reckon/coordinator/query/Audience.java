package reckon.coordinator.query;

import reckon.api.Caller;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.TokenRole;
import reckon.plan.Trials;

/**
 * Who may see a run's rows, of those who may name its key. A query's may be of input that no reader sees, so they are for
 * whoever asked, and for operators. Every route that gives rows, or their files, asks here.
 */
public final class Audience {
    private Audience() {}

    static boolean isQuery(Run run) {
        return run.isTrial() && run.shortKey().startsWith(Trials.QUERY_PREFIX);
    }

    public static void requireCaller(Run run, Caller caller) {
        if (isQuery(run) && !caller.name().equals(run.terms().submitter())) {
            caller.require(TokenRole.OPERATOR, "Another's query");
        }
    }

    /** For rows that go into something that every reader sees, such as a comparison. */
    public static void requireEveryReader(Run run) {
        if (isQuery(run)) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "'%s' is a query, whose rows are only for who asked. Write it as a pipeline, and use its trial (run --dry-run)."
                            .formatted(run.key()));
        }
    }
}
