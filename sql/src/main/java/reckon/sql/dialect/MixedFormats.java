package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.plan.Expr;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.database.Session;
import reckon.sql.database.Types;
import reckon.sql.lower.Context;
import reckon.sql.text.Fragment;
import reckon.sql.write.SqlWriter;
import tools.jackson.databind.JsonNode;

/**
 * Among formats with and without an offset, DuckDB gives a local time the offset of an earlier row. So each format gets a
 * call of its own. The last call fails for a text that fits none.
 *
 * <pre>
 * strptime(t, [a, b])  =>  coalesce(try_strptime(t, a), try_strptime(t, b), strptime(t, a))
 * </pre>
 */
record MixedFormats(Session session) implements Mend {
    private static final Set<String> PARSERS = Set.of("strptime", "try_strptime");

    @Override
    public boolean isFaulty(JsonNode node) {
        if (!PARSERS.contains(Nodes.function(node))
                || !Types.idsIn(Nodes.child(node, 1)).contains("LIST")
                || !Types.idsIn(node).getFirst().matches(".*(ZONE|TZ_NS)")) {
            return false;
        }
        Expr formats = Context.forConstants(session).reader(List.of()).read(Nodes.child(node, 1));
        return "2"
                .equals(session.evaluate("list_unique(list_transform(" + SqlWriter.expression(formats, 0)
                        + ", lambda f: contains(replace(f, '%%', ''), '%z')))"));
    }

    @Override
    public String rewritten(Fragment sql) {
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int call = 0; call < sql.size(); call++) {
            if (PARSERS.contains(sql.callAt(call)) && !sql.at(call - 1).is(".")) {
                List<Fragment> arguments = sql.items(call + 1);
                int count =
                        arguments.size() == 2 && arguments.getFirst().isRepeatable() ? count(arguments.getLast()) : 0;
                if (count > 1) {
                    String text = rewritten(arguments.getFirst());
                    String each =
                            oneByOne(sql.callAt(call), text, arguments.getLast().text(), count);
                    edits.add(new Fragment.Edit(call, sql.closing(call + 1), each));
                    call = sql.closing(call + 1);
                }
            }
        }
        return sql.text(edits);
    }

    /** Of the formats, or 0 if they depend on an alias or a macro's parameter. */
    private int count(Fragment formats) {
        try {
            return Integer.parseInt(
                    String.valueOf(session.evaluate("coalesce(len(\"as list\"(" + formats.text() + ")), 0)")));
        } catch (Refusal _) {
            return 0;
        }
    }

    private static String oneByOne(String function, String text, String formats, int count) {
        return IntStream.rangeClosed(1, function.equals("strptime") ? count + 1 : count)
                .mapToObj(i -> "cast_to_type(%s(%s, (%s)[%d]), system.main.try_strptime('', %s))"
                        .formatted(i > count ? function : "try_strptime", text, formats, i > count ? 1 : i, formats))
                .collect(Collectors.joining(", ", "coalesce(", ")"));
    }

    @Override
    public String refusal() {
        return "DuckDB misreads local times among formats with and without %z; give each format a call, as in"
                + " coalesce(try_strptime(text, first), strptime(text, second))";
    }
}
