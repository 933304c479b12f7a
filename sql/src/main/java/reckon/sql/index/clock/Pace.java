package reckon.sql.index.clock;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reckon.plan.Lists;
import reckon.sql.Refusal;
import reckon.sql.Session;

/** Tells how a formula of the clock alone changes, by computing it all through the day that follows the admission. */
final class Pace {
    static final String CLOCK = "\"reckon clock\"";

    /** The step meets every second of a minute, and every millisecond of a second. */
    private static final String DAY = "range(0, 86400000, 7001)";

    /** Five minutes, less what a step can hide. */
    private static final int SHORTEST_PERIOD_MILLIS = 290_000;

    /** A time of day falls back at midnight, and where summer time ends. */
    private static final int MOST_TURNS = 2;

    /** A time of the input can be much older or younger than its sample, and a formula may move only then. */
    private static final List<Integer> DAYS_LATER = List.of(0, 4000, -4000);

    private final Session session;
    private final Instant admitted;
    private final Map<String, Boolean> answers = new HashMap<>();

    Pace(Session session, Instant admitted) {
        this.session = session;
        this.admitted = admitted;
    }

    /** Whether it keeps each value for five minutes or more. */
    boolean isSteady(Form form) {
        if (form.kind() == Form.Kind.SCALED) {
            return false;
        }
        return !form.readsTheClock() || holds(form, """
                        SELECT coalesce(min(gap), %d) >= %1$d FROM (SELECT t - lag(t) OVER (ORDER BY t) AS gap \
                        FROM day WHERE t > 0 AND v IS DISTINCT FROM before)""".formatted(SHORTEST_PERIOD_MILLIS));
    }

    /** Whether it is steady or runs one way, as the clock does. Then it passes another value only once. */
    boolean isBound(Form form) {
        // A product that stands still may do so only for the sample factor.
        if (form.kind() == Form.Kind.SCALED && !holds(form, "SELECT count(DISTINCT v) > 1 FROM day")) {
            return false;
        }
        return isSteady(form) || holds(form, """
                        SELECT least(count(*) FILTER (v < before), count(*) FILTER (v > before)) \
                        + count(*) FILTER (t > 0 AND (v IS NULL) <> (before IS NULL)) <= %d FROM day""".formatted(MOST_TURNS));
    }

    boolean isNeverTrue(Form condition) {
        return condition.isKnown() && holds(condition, "SELECT bool_and(v IS NOT TRUE) FROM day");
    }

    boolean isAlwaysTrue(Form condition) {
        return condition.isKnown() && holds(condition, "SELECT bool_and(v IS TRUE) FROM day");
    }

    /** The result of anything that is computed from these values in an unknown way. */
    Value computedFrom(List<Value> values) {
        return new Value(_ -> List.of(
                values.stream().flatMap(each -> each.whole().stream()).allMatch(this::isSteady)
                        ? Form.INPUT
                        : Form.UNSTEADY));
    }

    /** The value, unless one of those that choose it is unsteady. */
    Value chosenBy(List<Value> choosers, Value value) {
        Value choice = computedFrom(choosers);
        return new Value(path -> choice.whole().contains(Form.UNSTEADY) ? choice.whole() : value.at(path));
    }

    /** The result of comparing the value with others. */
    Value asBound(Value value) {
        return new Value(_ -> List.of(value.whole().stream().allMatch(this::isBound) ? Form.INPUT : Form.UNSTEADY));
    }

    /** The order or the partitions that it gives. A value that all rows share gives none. */
    Value asOrder(Value value) {
        return new Value(
                _ -> value.whole().size() == 1 && value.whole().getFirst().isKnown()
                        ? List.of(Form.INPUT)
                        : asBound(value).whole());
    }

    /** The value plus an amount that the input decides. */
    Value shifted(Value value) {
        return new Value(path -> Lists.map(
                value.at(path),
                form -> isSteady(form) ? Form.INPUT : isBound(form) ? form.atLeast(Form.Kind.SHIFTED) : Form.UNSTEADY));
    }

    private boolean holds(Form form, String question) {
        return form.kind() == Form.Kind.SHIFTED
                ? DAYS_LATER.stream().allMatch(days -> holds(form, question, admitted.plus(Duration.ofDays(days))))
                : holds(form, question, admitted);
    }

    private boolean holds(Form form, String question, Instant start) {
        String query = """
                WITH day AS (SELECT t, v, lag(v) OVER (ORDER BY t) AS before FROM (SELECT t, %s AS v FROM \
                (SELECT range AS t, make_timestamptz(1000 * (%d + t)) AS %s FROM %s))) %s""".formatted(
                        form.sql(), start.toEpochMilli(), CLOCK, form.readsTheClock() ? DAY : "range(1)", question);
        return form.kind() != Form.Kind.UNSTEADY && answers.computeIfAbsent(query, this::ask);
    }

    private boolean ask(String query) {
        try {
            return "true".equals(session.column(query).getFirst());
        } catch (Refusal _) {
            // A formula that fails at some instant proves nothing.
            return false;
        }
    }
}
