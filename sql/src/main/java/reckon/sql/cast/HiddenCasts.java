package reckon.sql.cast;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import reckon.sql.Sql;
import reckon.sql.database.Session;
import reckon.sql.database.StrictCasts;
import reckon.sql.lower.Clock;
import reckon.sql.script.Definition;
import reckon.sql.text.Fragment;
import reckon.sql.text.Lexer;
import reckon.sql.text.Token;

/**
 * Shows {@link StrictCasts} the two kinds of constant conversions that go past it: DuckDB reads the texts in JSON and
 * VARIANT without its casts of text, and lets nobody replace the casts to types with a zone. A statement that may have
 * one is bound once more, by way of text or without zones. That plan is not used.
 */
public final class HiddenCasts {
    private static final String IS_JSON = "regexp_matches(typeof(v), 'JSON|VARIANT')";
    private static final String FROM_JSON =
            "(v, s) AS system.main.cast_to_type(system.main.from_json(v, to_json(typeof(%s))), %s)"
                    .formatted(withTimesAsText("system.main.from_json('null', s)"), "system.main.from_json('null', s)");

    /** Macros that hide the functions of these names. */
    private static final Map<String, String> BY_WAY_OF_TEXT = Map.of(
            "from_json", FROM_JSON,
            "from_json_strict", FROM_JSON,
            "json_transform", FROM_JSON,
            "json_transform_strict", FROM_JSON,
            "cast_to_type", "(v, t) AS " + castByWayOfText("t"),
            "replace_type", "(v, a, b) AS " + castByWayOfText("system.main.replace_type(v, a, b)"));

    /** With the clock's, these are the functions that can make a value with a zone out of others, or need one. */
    private static final Map<String, String> WITHOUT_ZONES = Map.of(
            "ago", withoutZone("ago", "a"),
            "time_bucket",
                    "(a, b) AS system.main.time_bucket(a, b), (a, b, c) AS CASE WHEN hash(c) > 0 THEN system.main.time_bucket(a, b) END",
            "to_timestamp", withoutZone("to_timestamp", "a"),
            "uuid_extract_timestamp", withoutZone("uuid_extract_timestamp", "a"),
            "strptime", withoutZone("strptime", "a, b"),
            "try_strptime", withoutZone("try_strptime", "a, b"),
            "timezone",
                    withoutZone("timezone", "a")
                            + ", (a, b) AS system.main.replace_type(system.main.replace_type(system.main.timezone(a,"
                            + " system.main.replace_type(b, NULL::TIME, NULL::TIMETZ)), NULL::TIMESTAMPTZ, NULL::TIMESTAMP), NULL::TIMETZ, NULL::TIME)",
            "make_timestamptz", withoutZone("make_timestamptz", "a", "a, b, c, d, e, f", "a, b, c, d, e, f, g"));

    private static final Pattern JSON = Pattern.compile("(?i)json|variant|->");
    private static final Pattern ZONE = Pattern.compile("(?i)time(stamp)?tz|\\bzone\\b");
    private static final Pattern SYSTEM = Pattern.compile("(?i)\\bsystem\\s*\\.\\s*(main\\s*\\.)?(?=\\s*\\w+\\s*\\()");

    private record Macro(String name, String text) {}

    private final Session strict;
    private final Map<String, Macro> macros = new HashMap<>();

    public HiddenCasts(Session strict) {
        this.strict = strict;
    }

    public void createMacro(Definition definition, String text) {
        strict.execute(definition.createMacro(text));
        macros.put(definition.key(), new Macro(definition.name(), text));
    }

    /** Refuses the query if binding it reads a part of some text in one of those ways. */
    public void check(String query) {
        List<Macro> called = new ArrayList<>();
        List<Token> tokens = new ArrayList<>(Lexer.tokens(query));
        for (int index = 0; index < tokens.size(); index++) {
            Macro macro = macros.get(tokens.get(index).name());
            if (macro != null && !called.contains(macro)) {
                called.add(macro);
                tokens.addAll(Lexer.tokens(macro.text()));
            }
        }
        String text = query + called.stream().map(Macro::text).collect(Collectors.joining(" "));
        Set<String> names = tokens.stream()
                .map(token -> token.is("zone") ? "timezone" : token.name())
                .collect(Collectors.toSet());
        Map<String, String> functions = new TreeMap<>();
        UnaryOperator<String> byWayOfText = UnaryOperator.identity();
        if (JSON.matcher(text).find()) {
            functions.putAll(BY_WAY_OF_TEXT);
            functions.keySet().retainAll(names);
            byWayOfText = sql -> WrittenCasts.byWayOfText(strict, sql, IS_JSON);
            probe(query, called, functions, byWayOfText, false);
        }
        if (ZONE.matcher(text).find()
                || Clock.isMentioned(new Fragment(text, tokens))
                || names.stream().anyMatch(WITHOUT_ZONES::containsKey)) {
            functions.putAll(WITHOUT_ZONES);
            functions.keySet().retainAll(names);
            probe(query, called, functions, byWayOfText.andThen(HiddenCasts::withoutZones)::apply, true);
        }
    }

    private void probe(
            String query,
            List<Macro> called,
            Map<String, String> functions,
            UnaryOperator<String> edit,
            boolean zoned) {
        functions.keySet().removeAll(macros.keySet());
        UnaryOperator<String> edited = sql -> SYSTEM.matcher(edit.apply(sql)).replaceAll("");
        String probe = edited.apply(query);
        if (probe.equals(query) && called.isEmpty() && functions.isEmpty()) {
            return;
        }
        try {
            functions.forEach((name, text) -> replace(new Macro(name, text)));
            called.forEach(macro -> replace(new Macro(macro.name(), WrittenCasts.editedMacro(macro.text(), edited))));
            if (!StrictCasts.requireNoPartialConstant(strict, probe, zoned)) {
                // Some call needs the types that were taken away, and has hidden the constants after it.
                probeConstants(probe, zoned);
                called.forEach(macro ->
                        WrittenCasts.editedMacro(macro.text(), body -> probeConstants(edited.apply(body), zoned)));
            }
        } finally {
            functions.keySet().forEach(name -> strict.execute("DROP MACRO IF EXISTS temp.main." + name));
            called.forEach(this::replace);
        }
    }

    /** Binds each alone, and returns the query. */
    private String probeConstants(String query, boolean zoned) {
        FoldedComparisons.allConstantsIn(strict, strict.syntaxTree(query, 0))
                .forEach(constant -> StrictCasts.requireNoPartialConstant(strict, constant, zoned));
        return query;
    }

    private void replace(Macro macro) {
        strict.execute("CREATE OR REPLACE TEMP MACRO " + Sql.identifier(macro.name()) + macro.text());
    }

    /** Strings change too, which covers the types that {@code from_json} is given. */
    private static String withoutZones(String text) {
        Fragment sql = new Fragment(text, Lexer.tokens(text));
        return sql.text(new Clock(Instant.EPOCH).edits(sql))
                .replaceAll("(?i)\\b(time|timestamp)tz(_ns)?\\b", "$1")
                .replaceAll("(?i)\\bwith(?=\\s+time\\s+zone\\b)", "WITHOUT");
    }

    private static String withoutZone(String function, String... overloads) {
        return Sql.commas(
                List.of(overloads),
                ("(%1$s) AS system.main.replace_type(system.main." + function
                        + "(%1$s), NULL::TIMESTAMPTZ, NULL::TIMESTAMP)")::formatted);
    }

    private static String castByWayOfText(String like) {
        return ("CASE WHEN %1$s THEN system.main.cast_to_type(system.main.cast_to_type(to_json([v]), [%2$s])[1], %3$s)"
                        + " ELSE system.main.cast_to_type(v, %3$s) END")
                .formatted(IS_JSON, withTimesAsText(like), like);
    }

    private static String withTimesAsText(String value) {
        return StrictCasts.TYPES.stream()
                .reduce(value, "system.main.replace_type(%s, NULL::%s, NULL::VARCHAR)"::formatted);
    }
}
