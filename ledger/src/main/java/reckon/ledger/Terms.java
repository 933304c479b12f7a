package reckon.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reckon.plan.Priority;
import reckon.plan.Trials;

/**
 * How a run takes its turn. It is a stored format.
 *
 * @param yields how often a later run has gone first while this was the oldest that it passed
 * @param trial null for a real run
 * @param submitter the name of the token that started the run; null up to stored format 4
 * @param lastSeen for each series, the last number that the submitter has seen; empty up to stored format 5
 * @param knownTurn that of the last commit before its admission, if it has {@code --allow-stale} or no plan yet
 */
public record Terms(
        Priority priority,
        int yields,
        @Nullable Trial trial,
        @Nullable String submitter,
        SortedMap<String, Long> lastSeen,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long knownTurn) {
    public static final Terms NORMAL = of(Priority.NORMAL);

    /** After these no later run goes first. */
    public static final int MOST_YIELDS = 5;

    /**
     * @param expiresAtMillis when it is forgotten, if it has ended
     * @param output where its tables are, once it is tried
     */
    public record Trial(long expiresAtMillis, @Nullable String output) {}

    public Terms {
        lastSeen = Objects.requireNonNullElse(lastSeen, Collections.emptySortedMap());
    }

    public static Terms of(Priority priority) {
        return new Terms(priority, 0, null, null, Collections.emptySortedMap(), null);
    }

    public Terms after(Map<String, Long> seen) {
        return new Terms(priority, yields, trial, submitter, new TreeMap<>(seen), knownTurn);
    }

    Terms knowing(long turn) {
        return new Terms(priority, yields, trial, submitter, lastSeen, turn);
    }

    public Terms by(String token) {
        return new Terms(priority, yields, trial, token, lastSeen, knownTurn);
    }

    public Terms asTrialAt(long nowMillis, @Nullable String output) {
        return new Terms(
                priority,
                yields,
                new Trial(nowMillis + Trials.KEPT_FOR.toMillis(), output),
                submitter,
                lastSeen,
                knownTurn);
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
        return new Terms(priority, yields + 1, trial, submitter, lastSeen, knownTurn);
    }
}
