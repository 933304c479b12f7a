package reckon.sql.dialect;

import java.util.regex.Pattern;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.builtin.NanosecondCasts;
import reckon.sql.builtin.ZonedMacros;
import reckon.sql.cast.WrittenCasts;
import reckon.sql.database.Session;
import reckon.sql.database.Types;
import reckon.sql.text.Fragment;
import tools.jackson.databind.JsonNode;

/**
 * The casts of nanoseconds that {@link NanosecondCasts} cannot replace: those that add or remove a zone. They go by way of
 * one that it has replaced.
 *
 * <pre>
 * CAST(t AS TIMESTAMPTZ)  =>  CAST(CAST(t AS TIMESTAMP) AS TIMESTAMPTZ)     if t is a TIMESTAMP_NS
 * </pre>
 */
record ZonedNanoseconds(Session session) implements Mend {

    private static final String ZONED = "TIMESTAMP_?TZ_NS";
    private static final Pattern MAKES_NANOSECONDS = Pattern.compile("(?i:timestamp(tz)?_ns)|%n");

    @Override
    public boolean isFaulty(JsonNode node) {
        if (!Nodes.type(node).equals("OPERATOR_CAST")
                || Types.idsIn(Nodes.child(node, 0)).stream().noneMatch(id -> id.endsWith("_NS"))) {
            return false;
        }
        return gained(node, ZONED) < 0
                ? gained(node, "TIMESTAMP(_MS|_S|_SEC)?|TIME WITH TIME ZONE") > 0
                : gained(node, "TIMESTAMP_NS") < 0 && gained(node, "TIMESTAMP WITH TIME ZONE") > 0;
    }

    /** How many more of these types the cast's result holds than its operand. */
    private static int gained(JsonNode cast, String types) {
        return Lists.filter(Types.idsIn(cast), id -> id.matches(types)).size()
                - Lists.filter(Types.idsIn(Nodes.child(cast, 0)), id -> id.matches(types))
                        .size();
    }

    @Override
    public boolean hidesIn(Mends.Query query) {
        return query.texts().stream()
                        .anyMatch(sql -> MAKES_NANOSECONDS.matcher(sql.text()).find())
                && query.planWith(rewritten(query)).isPresent();
    }

    @Override
    public String rewritten(Fragment sql) {
        return WrittenCasts.withOperands(
                session, sql.text(), ZonedNanoseconds::losesNanoseconds, ZonedMacros.BEFORE, ZonedMacros.AFTER);
    }

    private static boolean losesNanoseconds(JsonNode cast) {
        JsonNode type = cast.path("type_expr");
        while (Nodes.text(type, "type_name").matches("(?i)list|array")) {
            type = Nodes.child(type, 0);
        }
        return Nodes.text(type, "type_name").matches("(?i)time(stamp)?(_?tz| with time zone)|timestamp(_us)?|datetime")
                && type.path("children").isEmpty()
                && !Nodes.text(cast.path("child"), "class").equals("CONSTANT")
                && !Nodes.text(cast.path("child"), "function_name").equals("replace_type");
    }

    @Override
    public String refusal() {
        return "DuckDB would round these nanoseconds, perhaps into the next day; first cast a TIMESTAMP_NS to TIMESTAMP,"
                + " or a TIMESTAMPTZ_NS to TIMESTAMPTZ";
    }
}
