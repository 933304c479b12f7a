package reckon.sql;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * DuckDB reads the texts inside JSON and VARIANT without its casts of text, so {@link StrictCasts} does not see those of a
 * constant. A statement that may have one is bound once more, with each such conversion going by way of text.
 */
final class JsonCasts {
    private static final String IS_JSON = "regexp_matches(typeof(v), 'JSON|VARIANT')";

    private static final Map<String, String> BY_WAY_OF_TEXT = Map.of(
            "from_json", "\"from json\"",
            "from_json_strict", "\"from json\"",
            "json_transform", "\"from json\"",
            "json_transform_strict", "\"from json\"",
            "cast_to_type", "\"cast to type\"",
            "replace_type", "\"replace type\"");

    private static final List<String> MACROS = List.of(
            "\"from json\"(v, s) AS cast_to_type(from_json(v, regexp_replace(s, %s, %s, 'g')), from_json('null', s))"
                    .formatted(Sql.literal(ExprReader.TIME_IN_STRUCTURE), Sql.literal(ExprReader.TEXT_IN_STRUCTURE)),
            ("\"cast to type\"(v, t) AS CASE WHEN %s THEN cast_to_type(cast_to_type(to_json([v]), [%s])[1], t)"
                            + " ELSE cast_to_type(v, t) END")
                    .formatted(
                            IS_JSON,
                            StrictCasts.TARGETS.stream()
                                    .reduce("t", "replace_type(%s, NULL::%s, NULL::VARCHAR)"::formatted)),
            "\"replace type\"(v, a, b) AS \"cast to type\"(v, replace_type(v, a, b))");

    private record Macro(String name, String text) {}

    private final Session strict;
    private final Map<String, Macro> macros = new HashMap<>();

    JsonCasts(Session strict) {
        this.strict = strict;
    }

    void createMacro(Definition definition, String text) {
        strict.execute(definition.createMacro(text));
        macros.put(definition.key(), new Macro(definition.name(), text));
    }

    /** Refuses the query if binding it reads a part of a text in a constant's JSON. */
    void check(String query) {
        List<Macro> called = new ArrayList<>();
        List<Token> tokens = new ArrayList<>(Lexer.tokens(query));
        boolean hasJson = false;
        for (int index = 0; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            hasJson |= token.name().contains("json")
                    || token.name().contains("variant")
                    || (token.is(">") && index > 0 && tokens.get(index - 1).is("-"));
            Macro macro = macros.get(token.name());
            if (macro != null && !called.contains(macro)) {
                called.add(macro);
                tokens.addAll(Lexer.tokens(macro.text()));
            }
        }
        if (hasJson) {
            probe(query, called);
        }
    }

    private void probe(String query, List<Macro> called) {
        UnaryOperator<String> edit = sql -> renamed(WrittenCasts.byWayOfText(strict, sql, IS_JSON));
        MACROS.forEach(macro -> strict.execute("CREATE TEMP MACRO IF NOT EXISTS " + macro));
        try {
            called.forEach(macro -> replace(macro, WrittenCasts.editedMacro(macro.text(), edit)));
            StrictCasts.requireNoPartialConstant(strict, edit.apply(query));
        } finally {
            called.forEach(macro -> replace(macro, macro.text()));
        }
    }

    private String renamed(String text) {
        Fragment sql = new Fragment(text, Lexer.tokens(text));
        return sql.text(IntStream.range(0, sql.size())
                .filter(i -> BY_WAY_OF_TEXT.containsKey(sql.callAt(i)) && !macros.containsKey(sql.callAt(i)))
                .mapToObj(i -> new Fragment.Edit(i, i, BY_WAY_OF_TEXT.getOrDefault(sql.callAt(i), "")))
                .toList());
    }

    private void replace(Macro macro, String text) {
        strict.execute("CREATE OR REPLACE TEMP MACRO " + Sql.identifier(macro.name()) + text);
    }
}
