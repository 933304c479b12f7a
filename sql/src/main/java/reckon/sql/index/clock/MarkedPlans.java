package reckon.sql.index.clock;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Supplier;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Session;
import reckon.sql.dialect.Clock;
import reckon.sql.lower.Lambdas;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gets plans that show where the clock is read. DuckDB computes constants as it binds, so the clock is disguised as a
 * call that it leaves alone. Where it insists on a constant, as in a table function's arguments or the format of
 * {@code strptime}, that constant is marked if it differs in a plan for another instant.
 */
record MarkedPlans(Session session, Clock clock) {
    private static final String MARK = "reckon clock";

    /**
     * The first is volatile, which a window's order and TRY do not take. The second cannot be computed, which a table
     * function does not take. It names an unknown zone, since TRY passes that error on.
     */
    private static final List<String> DISGUISES = List.of(
            "coalesce(%s, system.main.timezone('" + MARK + "', CAST(error('') AS TIMESTAMP)))",
            "coalesce(NULL, system.main.timezone('" + MARK + "', CAST(%s AS TIMESTAMP)))");

    /** They lie in the same five minutes in every zone, and differ in every digit after those. */
    private static final List<Duration> TIMES_OF_DAY =
            List.of(Duration.parse("PT12H21M0.123S"), Duration.parse("PT12H22M57.986S"));

    JsonNode of(Supplier<JsonNode> planner) {
        try {
            for (String disguise : DISGUISES) {
                try {
                    return compared(disguise, planner);
                } catch (Refusal _) {
                    // The statement has a place in which DuckDB does not take this one.
                }
            }
            return compared("%s", planner);
        } finally {
            session.execute(Clock.setTo(clock.sql()));
        }
    }

    private JsonNode compared(String around, Supplier<JsonNode> planner) {
        Instant day = clock.admitted().truncatedTo(ChronoUnit.DAYS);
        List<JsonNode> plans = Lists.map(TIMES_OF_DAY, time -> {
            session.execute(Clock.setTo(around.formatted(new Clock(day.plus(time)).sql())));
            return planner.get();
        });
        markDifferences(plans.getFirst(), plans.getLast());
        return plans.getFirst();
    }

    private static void markDifferences(JsonNode one, JsonNode other) {
        if (one instanceof ObjectNode node) {
            boolean differs = node.has("is_null")
                    ? !node.equals(other)
                    : Nodes.list(node, "children").stream().noneMatch(Lambdas::isLambda)
                            && !node.path("function_data").equals(other.path("function_data"));
            node.properties().forEach(field -> markDifferences(field.getValue(), other.path(field.getKey())));
            if (differs) {
                node.put(MARK, true);
            }
        } else {
            for (int i = 0; i < one.size(); i++) {
                markDifferences(one.path(i), other.path(i));
            }
        }
    }

    static boolean isClock(JsonNode expression) {
        return Nodes.type(expression).equals("OPERATOR_COALESCE")
                && Nodes.text(expression.at("/children/1/children/0/value"), "value")
                        .equals(MARK);
    }

    /** Of a constant's value, or of a call that keeps its constants to itself. */
    static boolean isMoved(JsonNode node) {
        return node.has(MARK);
    }
}
