package reckon.ledger;

import org.jspecify.annotations.Nullable;
import reckon.plan.Priority;
import reckon.plan.Trials;

/**
 * How a run takes its turn. It is a stored format.
 *
 * @param yields how often a later run has gone first while this was the oldest that it passed
 * @param trial null for a real run
 * @param submitter the name of the token that started the run; null up to stored format 4
 */
public record Terms(
        Priority priority,
        int yields,
        @Nullable Trial trial,
        @Nullable String submitter) {
    public static final Terms NORMAL = of(Priority.NORMAL);

    /** After these no later run goes first. */
    public static final int MOST_YIELDS = 5;

    /**
     * @param expiresAtMillis when it is forgotten, if it has ended
     * @param output where its tables are, once it is tried
     */
    public record Trial(long expiresAtMillis, @Nullable String output) {}

    public static Terms of(Priority priority) {
        return new Terms(priority, 0, null, null);
    }

    public Terms by(String token) {
        return new Terms(priority, yields, trial, token);
    }

    public Terms asTrialAt(long nowMillis, @Nullable String output) {
        return new Terms(priority, yields, new Trial(nowMillis + Trials.KEPT_FOR.toMillis(), output), submitter);
    }

    public boolean isTrial() {
        return trial != null;
    }

    public boolean hasExpiredAt(long nowMillis) {
        return trial != null && trial.expiresAtMillis() <= nowMillis;
    }

    /** The priority that other runs must respect. */
    public Priority rank() {
        return yields >= MOST_YIELDS ? Priority.HIGH : priority;
    }

    Terms yielded() {
        return new Terms(priority, yields + 1, trial, submitter);
    }
}
