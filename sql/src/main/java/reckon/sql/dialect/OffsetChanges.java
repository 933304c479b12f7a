package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import reckon.sql.Sql;
import reckon.sql.database.Session;
import reckon.sql.script.HidingMacros;
import reckon.sql.text.Fragment;
import tools.jackson.databind.JsonNode;

/**
 * DuckDB cuts an instant by clearing fields of its local time, and so loses the offset. The first 02:15 of a night on
 * which clocks go back becomes the second 02:00, and a day that began at 01:00 is not counted as a whole one. Macros that
 * work on local times stand in for such calls, unless the zone is UTC. See journal/changes-of-offset.md.
 *
 * <pre>
 * date_trunc('hour', t)  =>  "zoned date_trunc"('hour', t)
 * </pre>
 */
record OffsetChanges(Session session) implements Mend {

    /** By the name that is written, and the number of arguments. */
    private static final Map<String, String> FUNCTIONS = Map.of(
            "date_trunc/2", "date_trunc",
            "datetrunc/2", "date_trunc",
            "date_diff/3", "date_diff",
            "datediff/3", "date_diff",
            "age/2", "age",
            "time_bucket/3", "time_bucket");

    /** The text decides, since no plan shows a call on constants. */
    @Override
    public boolean isFaulty(JsonNode node) {
        return false;
    }

    @Override
    public boolean hidesIn(Mends.Query query) {
        return query.texts().stream().anyMatch(sql -> !edits(sql).isEmpty());
    }

    @Override
    public String rewritten(Fragment sql) {
        return sql.text(edits(sql));
    }

    private List<Fragment.Edit> edits(Fragment sql) {
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int call = 0; call < sql.size(); call++) {
            String function = sql.callAt(call).isEmpty() ? null : FUNCTIONS.get(signature(sql, call));
            if (function != null
                    && !HidingMacros.namesTable(sql, call)
                    && (function.equals("time_bucket") || !isInUtc())) {
                int first = ReleasedCalls.followsValue(sql, call) ? call : sql.startOfName(call);
                edits.add(new Fragment.Edit(first, call, Sql.identifier("zoned " + function)));
            }
        }
        return edits;
    }

    private static String signature(Fragment sql, int call) {
        return sql.callAt(call) + "/" + (sql.items(call + 1).size() + (ReleasedCalls.followsValue(sql, call) ? 1 : 0));
    }

    private boolean isInUtc() {
        return "UTC".equals(session.evaluate("system.main.current_setting('TimeZone')"));
    }

    @Override
    public String refusal() {
        return "a call of date_trunc, date_diff, age or time_bucket is rewritten to follow the changes of a time zone; give its"
                + " column an alias, its arguments no names, and its part no subquery";
    }
}
