package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.database.BuiltInMacros;
import reckon.sql.database.BuiltIns;
import reckon.sql.database.Session;
import reckon.sql.script.Definition;
import reckon.sql.text.Fragment;
import reckon.sql.text.MacroBody;

/**
 * DuckDB drops the order of a macro that is called as a window function. Such a call gets a macro of its own, which takes
 * the keys as arguments.
 *
 * <pre>
 * pick(v) AS first(v);  pick(x ORDER BY y DESC) OVER w   =>  twin(k, v) AS first(v ORDER BY k DESC);  twin(y, x) OVER w
 * </pre>
 *
 * @param macros those of the pipeline
 */
record OrderedMacros(Session session, Map<String, Definition> macros, Consumer<Definition> definer) {
    List<Fragment.Edit> in(Definition statement) {
        Fragment sql = statement.body();
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int call = 0; call < sql.size(); call++) {
            String name = sql.callAt(call);
            if (name.isEmpty() || !isWindow(sql, sql.closing(call + 1))) {
                continue;
            }
            int order = sql.next(call + 2, "order");
            if (sql.at(order).is("order") && (macros.containsKey(name) || BuiltIns.isMacro(name))) {
                Definition macro = macros.get(name);
                edits.addAll(ofCall(sql, call, order, macro == null ? builtIn(name, statement) : macro));
            }
        }
        return edits;
    }

    private static boolean isWindow(Fragment sql, int close) {
        return sql.at(sql.callAt(close + 1).equals("filter") ? sql.closing(close + 2) + 1 : close + 1)
                .is("over");
    }

    private Definition builtIn(String name, Definition statement) {
        String text = BuiltInMacros.textOf(name).orElseThrow();
        return new Definition(Definition.Kind.MACRO, name, List.of(), false, Fragment.of(text), statement.line());
    }

    private List<Fragment.Edit> ofCall(Fragment sql, int call, int order, Definition macro) {
        int end = sql.next(order, "ignore", "respect");
        List<String> parameters = new ArrayList<>();
        List<String> arguments = new ArrayList<>();
        List<String> keys = new ArrayList<>();
        for (Fragment key : sql.items(order + 2, end)) {
            int direction = key.next(0, "asc", "desc", "nulls");
            parameters.add(Sql.identifier("sort key " + keys.size()));
            arguments.add(key.slice(0, direction).text());
            keys.add(parameters.getLast() + " "
                    + key.slice(direction, key.size()).text());
        }
        String twin = macro.key() + " in order " + macros.size();
        definer.accept(macro.renamed(twin, ordered(macro, String.join(", ", parameters), String.join(", ", keys))));

        int first = call + (sql.at(call + 2).is("distinct") || sql.at(call + 2).is("all") ? 3 : 2);
        String opening = Sql.identifier(twin) + sql.slice(call + 1, first).text() + " ";
        return List.of(
                new Fragment.Edit(
                        call, first - 1, opening + String.join(", ", arguments) + (first < order ? ", " : "")),
                new Fragment.Edit(order, end - 1, ""));
    }

    private String ordered(Definition macro, String parameters, String keys) {
        Fragment text = macro.body();
        List<Fragment.Edit> edits = new ArrayList<>();
        for (MacroBody body : MacroBody.allIn(text, 0)) {
            int open = body.parameters();
            edits.add(new Fragment.Edit(
                    open, open, "(" + parameters + (text.at(open + 1).is(")") ? "" : ", ")));
        }
        for (int call = 0; call < text.size(); call++) {
            if (BuiltIns.isAggregate(text.callAt(call))) {
                int end = text.next(call + 2, "order");
                if (text.at(end).is("order")) {
                    throw new Refusal("both the macro " + macro.name() + " and its call have an ORDER BY; keep one");
                }
                edits.add(new Fragment.Edit(end, end, " ORDER BY " + keys + ")"));
            }
        }
        return text.text(edits);
    }
}
