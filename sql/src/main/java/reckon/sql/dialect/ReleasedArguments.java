package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import reckon.sql.Sql;
import reckon.sql.script.HidingMacros;
import reckon.sql.text.Fragment;
import reckon.sql.text.Token;
import tools.jackson.databind.JsonNode;

/**
 * Some functions differ from those of DuckDB 1.5 only for rare arguments. A macro stands in for each call, unless a
 * literal rules those out, so that the usual calls keep their plans.
 *
 * <pre>
 * date_part(unit, day)  =>  "released date_part"(unit, day)
 * </pre>
 */
public record ReleasedArguments() implements Mend {

    private static final Map<String, String> BY_ALIAS = Map.ofEntries(
            Map.entry("date_part", "date_part"),
            Map.entry("datepart", "date_part"),
            Map.entry("string_split", "string_split"),
            Map.entry("str_split", "string_split"),
            Map.entry("split", "string_split"),
            Map.entry("string_to_array", "string_split"),
            Map.entry("string_split_regex", "string_split_regex"),
            Map.entry("str_split_regex", "string_split_regex"),
            Map.entry("regexp_split_to_array", "string_split_regex"),
            Map.entry("substring_grapheme", "substring_grapheme"),
            Map.entry("regexp_split_to_table", "regexp_split_to_table"));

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

    private static List<Fragment.Edit> edits(Fragment sql) {
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int call = 0; call < sql.size(); call++) {
            String function = BY_ALIAS.get(sql.callAt(call));
            if (function != null && !HidingMacros.namesTable(sql, call) && mayDiffer(function, sql, call)) {
                int first = ReleasedCalls.followsValue(sql, call) ? call : sql.startOfName(call);
                edits.add(new Fragment.Edit(first, call, Sql.identifier("released " + function)));
            }
        }
        return edits;
    }

    private static boolean mayDiffer(String function, Fragment sql, int call) {
        List<Fragment> arguments = sql.items(call + 1);
        int deciding = (function.equals("date_part") ? 0 : 1) - (ReleasedCalls.followsValue(sql, call) ? 1 : 0);
        if (deciding < 0 || deciding >= arguments.size()) {
            return true;
        }
        Fragment argument = arguments.get(deciding);
        boolean isText = argument.size() == 1 && argument.at(0).kind() == Token.Kind.STRING;
        boolean isList = argument.at(0).is("[") && argument.closing(0) == argument.size() - 1;
        return isText ? argument.at(0).text().isEmpty() : !isList;
    }

    @Override
    public String refusal() {
        return "a call of date_part, string_split or substring_grapheme is rewritten to give the result of DuckDB 1.5;"
                + " give its column an alias, and its arguments no names";
    }
}
