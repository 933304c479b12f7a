package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import reckon.sql.Nodes;
import reckon.sql.builtin.InstantsToBytes;
import reckon.sql.cast.WrittenCasts;
import reckon.sql.database.Session;
import reckon.sql.database.Types;
import reckon.sql.script.HidingMacros;
import reckon.sql.text.Fragment;
import tools.jackson.databind.JsonNode;

/**
 * DuckDB 1.5 writes a TIMESTAMPTZ into JSON in UTC, and 2.0 in the run's zone, which can name another day. So each one, at
 * any depth, first becomes its text by {@link InstantsToBytes}.
 *
 * <pre>to_json(x)  =>  to_json("in utc"(x))</pre>
 */
record JsonInstants(Session session) implements Mend {

    private static final String INSTANT = "TIMESTAMP WITH TIME ZONE";
    private static final Set<String> WRITERS = Set.of(
            "to_json",
            "json_quote",
            "row_to_json",
            "array_to_json",
            "json_array",
            "json_object",
            "json_group_array",
            "json_group_object",
            "json_group_structure",
            "json");

    @Override
    public boolean isFaulty(JsonNode node) {
        boolean isCast = Nodes.type(node).equals("OPERATOR_CAST");
        if (!isCast && !WRITERS.contains(Nodes.function(node))) {
            return false;
        }
        if (isCast && keysIn(Nodes.child(node, 0), INSTANT) > 0 && keysIn(node, "BLOB") > 0) {
            return true;
        }
        long given = Nodes.list(node, "children").stream()
                .mapToLong(JsonInstants::instantsIn)
                .sum();
        return given > 0 && (!isCast || (given > instantsIn(node) && jsonsIn(node) > jsonsIn(Nodes.child(node, 0))));
    }

    private static long instantsIn(JsonNode value) {
        return Collections.frequency(Types.idsIn(value), INSTANT) - keysIn(value, INSTANT);
    }

    /** Both releases write the keys of a map in the run's zone, so those must stay as they are. */
    private static long keysIn(JsonNode value, String type) {
        List<String> ids = Types.idsIn(value);
        return IntStream.range(2, ids.size())
                .filter(i -> ids.get(i - 2).equals("MAP") && ids.get(i).equals(type))
                .count();
    }

    /** One that is all JSON counts for more than one that only holds some. */
    private static long jsonsIn(JsonNode value) {
        long count = Nodes.all(Types.declared(value)).stream()
                .filter(part -> Nodes.text(part, "alias").equals("JSON"))
                .count();
        return count == Types.idsIn(value).size() ? Long.MAX_VALUE : count;
    }

    @Override
    public boolean isAmong(List<JsonNode> nodes) {
        return Mend.super.isAmong(nodes) && hasOtherZone();
    }

    @Override
    public boolean hidesIn(Mends.Query query) {
        return query.texts().stream()
                        .flatMap(sql -> sql.tokens().stream())
                        .anyMatch(token -> WRITERS.contains(token.name()))
                && hasOtherZone()
                && query.planWith(rewritten(query))
                        .filter(plan -> !isAmong(Nodes.all(plan)))
                        .isPresent();
    }

    private boolean hasOtherZone() {
        return !"UTC".equals(session.evaluate("system.main.current_setting('TimeZone')"));
    }

    @Override
    public String rewritten(Fragment sql) {
        return WrittenCasts.withOperands(
                session,
                withCalls(sql),
                cast -> Nodes.text(cast.path("type_expr"), "type_name").equalsIgnoreCase("json")
                        && !Nodes.text(cast.path("child"), "class").equals("CONSTANT")
                        && !Nodes.text(cast.path("child"), "function_name").equals("in utc"),
                " " + InstantsToBytes.CALL,
                ")");
    }

    private static String withCalls(Fragment sql) {
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int call = 0; call < sql.size(); call++) {
            if (!WRITERS.contains(sql.callAt(call)) || HidingMacros.namesTable(sql, call)) {
                continue;
            }
            boolean takesPairs = sql.callAt(call).endsWith("_object");
            int place = ReleasedCalls.followsValue(sql, call) ? 1 : 0;
            if (place == 1 && !takesPairs && !sql.callAt(call - 4).equals("in utc")) {
                edits.add(new Fragment.Edit(call, call, InstantsToBytes.CALL + ")." + sql.callAt(call)));
            }
            int first = call + 2;
            for (Fragment value : sql.items(call + 1)) {
                if ((!takesPairs || place % 2 == 1) && !value.callAt(0).equals("in utc")) {
                    edits.add(new Fragment.Edit(first, first + value.size() - 1, inUtc(value)));
                }
                first += value.size() + 1;
                place++;
            }
            call = sql.closing(call + 1);
        }
        return sql.text(edits);
    }

    private static String inUtc(Fragment value) {
        return value.at(0).is("*") || value.callAt(0).equals("unpack")
                ? "UNPACK(" + inUtc(value.slice(1, value.size())) + ")"
                : InstantsToBytes.CALL + withCalls(value) + ")";
    }

    @Override
    public String refusal() {
        return "DuckDB would write this TIMESTAMPTZ into JSON in the run's zone, and not in UTC;"
                + " convert it with to_json, or cast it to VARCHAR if it is a map's key";
    }
}
