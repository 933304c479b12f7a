package reckon.coordinator.query;

import reckon.api.Caller;
import reckon.ledger.Refusal;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.TokenRole;
import reckon.plan.Trials;

/**
 * Who may see a run's rows, of those who may name its key. A query's may be of input that no reader sees, so they are for
 * whoever asked, and for operators. Every route that gives rows, their files, or an error that may quote them, asks here.
 */
public final class Audience {
    public static final String WITHHELD = "The query has failed. Only its asker and operators are told why.";

    private Audience() {}

    public static boolean has(Run run, Caller caller) {
        return !isQuery(run)
                || caller.name().equals(run.terms().submitter())
                || caller.role().includes(TokenRole.OPERATOR);
    }

    /** A refusal does not know its asker, who has had it as an answer. */
    public static String errorOf(Refusal refusal, Caller caller) {
        String key = refusal.key();
        return key.startsWith(Trials.QUERY_PREFIX, key.indexOf('/') + 1)
                        && !caller.role().includes(TokenRole.OPERATOR)
                ? WITHHELD
                : refusal.error();
    }

    static boolean isQuery(Run run) {
        return run.isTrial() && run.shortKey().startsWith(Trials.QUERY_PREFIX);
    }

    public static void requireCaller(Run run, Caller caller) {
        if (!has(run, caller)) {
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
