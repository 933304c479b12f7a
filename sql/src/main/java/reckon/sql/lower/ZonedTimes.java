package reckon.sql.lower;

import java.time.Instant;
import java.util.List;
import reckon.plan.Expr;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.plan.Zones;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Untranslatable;
import reckon.sql.database.Types;
import tools.jackson.databind.JsonNode;

/**
 * A time of day says nothing of summer time, so DuckDB gives a TIMETZ the offset that its zone has by the clock of the
 * process. Here it gets that of the run's admission, and the forms in which it cannot are refused.
 */
public record ZonedTimes(Clock clock, Constants constants) {
    /** No run was admitted earlier. */
    private static final Instant FIRST_RUN = Instant.parse("2026-01-01T00:00:00Z");

    private static final String WITH_OWN_OFFSET = "\\s*\\d+:\\d+(:\\d*(\\.\\d*)?)?\\s*(Z|[-+][\\d:]+)\\s*";
    private static final String WAY_ON = "Add the time to its day first, as in CAST(day + t AS TIMESTAMPTZ)";

    private String zone() {
        Expr zone =
                constants.fold(Expr.call("current_setting", Type.VARCHAR, new Expr.Literal(Type.VARCHAR, "TimeZone")));
        return String.valueOf(((Expr.Literal) zone).text());
    }

    private static boolean changes(String zone) {
        return Zones.find(zone)
                .map(id -> id.getRules().nextTransition(FIRST_RUN) != null)
                .orElse(true);
    }

    Expr pinned(Expr.Cast cast) {
        Type from = cast.input().type();
        if (!hasZonedTime(cast.type()) || !hasNoOffset(from) || !changes(zone())) {
            return cast;
        } else if (cast.type().kind() != Kind.TIMETZ || !(from.equals(Type.VARCHAR) || from.kind() == Kind.TIME)) {
            throw new Untranslatable(
                    "a cast of " + from.sql() + " to " + cast.type().sql());
        }
        Expr offset = constants.fold(
                Expr.call("strftime", Type.VARCHAR, clock.as(Kind.TIMESTAMPTZ), new Expr.Literal(Type.VARCHAR, "%z")));
        Expr local = new Expr.Cast(new Expr.Cast(cast, Type.of(Kind.TIME), false), Type.VARCHAR, false);
        Expr atAdmission = new Expr.Cast(Expr.call("||", Type.VARCHAR, local, offset), cast.type(), false);
        if (from.kind() == Kind.TIME) {
            return atAdmission;
        }
        Expr hasOwn = Expr.call(
                "regexp_full_match", Type.BOOLEAN, cast.input(), new Expr.Literal(Type.VARCHAR, WITH_OWN_OFFSET));
        return new Expr.Case(List.of(hasOwn), List.of(cast), atAdmission);
    }

    private static boolean hasZonedTime(Type type) {
        return type.kind() == Kind.TIMETZ || type.children().stream().anyMatch(ZonedTimes::hasZonedTime);
    }

    private static boolean hasNoOffset(Type type) {
        return type.kind() == Kind.TIME
                || type.kind() == Kind.VARCHAR
                || type.children().stream().anyMatch(ZonedTimes::hasNoOffset);
    }

    /** For a statement that runs as it was written. */
    public void refuseIn(List<JsonNode> plan, String construct) {
        for (JsonNode node : plan) {
            boolean makesOne = Nodes.type(node).equals("VALUE_CONSTANT")
                    || (Nodes.type(node).equals("OPERATOR_CAST")
                            && !Types.idsIn(Nodes.child(node, 0)).equals(List.of("TIMESTAMP WITH TIME ZONE")));
            if (makesOne && isZonedTime(node) && changes(zone())) {
                throw new Refusal("a statement with %s cannot make a TIMETZ in %s, whose offset changes. %s"
                        .formatted(construct, zone(), WAY_ON));
            }
        }
    }

    /** The readers of texts cast on the workers. */
    public void refuseColumn(String name, Type type) {
        if (hasZonedTime(type) && changes(zone())) {
            throw new Refusal(
                    "the column %s cannot be read as a TIMETZ in %s, whose offset changes. Declare it as VARCHAR, and cast it"
                            .formatted(name, zone()));
        }
    }

    /** As in {@code t AT TIME ZONE 'America/New_York'}. */
    public static void refuseShift(JsonNode call) {
        if (Nodes.function(call).equals("timezone")
                && isZonedTime(call)
                && changes(Nodes.child(call, 0).at("/value/value").asString(""))) {
            throw new Refusal("a TIMETZ cannot be moved to a zone whose offset can change. " + WAY_ON);
        }
    }

    private static boolean isZonedTime(JsonNode expression) {
        return Types.idsIn(expression).contains("TIME WITH TIME ZONE");
    }
}
