package reckon.sql.lower;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Expr;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.text.Fragment;
import reckon.sql.text.Token;
import reckon.sql.write.SqlWriter;
import tools.jackson.databind.JsonNode;

/**
 * The functions that read the clock, stopped at the run's admission.
 *
 * @param isMarked whether the instant, but not the day, is {@link #MARKED}
 */
public record Clock(Instant admitted, boolean isMarked) {
    private static final String MARK = "reckon drawn value";

    /** An instant in an unknown zone. Nothing can compute it, so it stays in a plan wherever it is used. */
    private static final Expr MARKED = new Expr.Template(
            List.of("system.main.timezone('" + MARK + "', TIMESTAMP '2000-01-01')"),
            List.of(),
            Type.of(Kind.TIMESTAMPTZ));

    private static final Map<String, Kind> FUNCTIONS = Map.ofEntries(
            Map.entry("now", Kind.TIMESTAMPTZ),
            Map.entry("current_timestamp", Kind.TIMESTAMPTZ),
            Map.entry("get_current_timestamp", Kind.TIMESTAMPTZ),
            Map.entry("transaction_timestamp", Kind.TIMESTAMPTZ),
            Map.entry("pg_conf_load_time", Kind.TIMESTAMPTZ),
            Map.entry("pg_postmaster_start_time", Kind.TIMESTAMPTZ),
            Map.entry("today", Kind.DATE),
            Map.entry("current_date", Kind.DATE),
            Map.entry("localtimestamp", Kind.TIMESTAMP),
            Map.entry("current_localtimestamp", Kind.TIMESTAMP),
            Map.entry("localtime", Kind.TIME),
            Map.entry("current_localtime", Kind.TIME),
            Map.entry("current_time", Kind.TIMETZ),
            Map.entry("get_current_time", Kind.TIMETZ));
    private static final Set<String> KEYWORDS =
            Set.of("current_timestamp", "current_date", "current_time", "localtimestamp", "localtime");

    public Clock(Instant admitted) {
        this(admitted, false);
    }

    public static boolean hasMark(String text) {
        return text.contains(MARK);
    }

    public static boolean isRead(JsonNode call) {
        String function = Nodes.function(call);
        return FUNCTIONS.containsKey(function)
                || (function.equals("age") && call.path("children").size() == 1);
    }

    public static boolean isMentioned(Fragment query) {
        return query.tokens().stream()
                .map(Token::name)
                .anyMatch(name -> FUNCTIONS.containsKey(name) || name.equals("ago"));
    }

    /** Whether the statement writes this name as a keyword. A column of that name would hide the clock. */
    public static boolean isKeywordIn(Fragment query, String name) {
        return KEYWORDS.contains(name.toLowerCase(Locale.ROOT))
                && query.tokens().stream().anyMatch(token -> token.is(name));
    }

    /** These hide DuckDB's functions, since it would bind {@code current_date - 1} to a constant from its own clock. A marked clock hides the draws too. */
    public List<String> macros(Set<String> draws) {
        Map<String, Expr> values = new TreeMap<>();
        FUNCTIONS.forEach((name, kind) -> values.put(name, as(kind)));
        if (isMarked) {
            Expr text = new Expr.Cast(MARKED, Type.VARCHAR, false);
            draws.forEach(name -> values.put(
                    name, new Expr.Cast(text, Type.of(name.equals("random") ? Kind.DOUBLE : Kind.UUID), false)));
        }
        return values.entrySet().stream()
                .map(macro -> "CREATE TEMP MACRO " + Sql.identifier(macro.getKey()) + "() AS "
                        + SqlWriter.expression(macro.getValue(), 0))
                .toList();
    }

    /** Takes the schema from such calls as {@code system.main.now()}, which would pass by the {@link #macros}. */
    public static List<Fragment.Edit> unqualified(Fragment query, Set<String> draws) {
        return IntStream.range(0, query.size())
                .filter(at -> FUNCTIONS.containsKey(query.callAt(at)) || draws.contains(query.callAt(at)))
                .filter(at -> query.at(at - 1).is(".") && query.at(at + 2).is(")"))
                .mapToObj(at -> new Fragment.Edit(query.startOfName(at), at, Sql.identifier(query.callAt(at))))
                .toList();
    }

    public String sql() {
        return SqlWriter.expression(as(Kind.TIMESTAMPTZ), 0);
    }

    /** The value of a function without arguments, if it reads the clock. */
    public Optional<Expr> value(String function) {
        return Optional.ofNullable(FUNCTIONS.get(function)).map(this::as);
    }

    public Expr as(Kind kind) {
        return as(
                isMarked && kind != Kind.DATE
                        ? MARKED
                        : new Expr.Cast(
                                new Expr.Literal(Type.VARCHAR, admitted.toString()), Type.of(Kind.TIMESTAMPTZ), false),
                kind);
    }

    private static Expr as(Expr instant, Kind kind) {
        return kind == Kind.TIMESTAMPTZ
                ? instant
                : new Expr.Cast(kind == Kind.TIME ? as(instant, Kind.TIMESTAMP) : instant, Type.of(kind), false);
    }

    /** Whether it has a call that {@link #edits} cannot replace. */
    public static boolean hidesCallIn(Fragment query) {
        return IntStream.range(0, query.size())
                .anyMatch(index ->
                        query.callAt(index).equals("ago") && query.at(index - 1).is("."));
    }

    /** Gives each {@code age} of one argument the day that it counts from. */
    public List<Fragment.Edit> ageEdits(Fragment query) {
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int index = 0; index < query.size(); index++) {
            if (!query.callAt(index).equals("age") || namesColumns(query, index)) {
                continue;
            }
            boolean hasReceiver =
                    query.at(index - 1).is(".") && !query.at(index - 2).is("main");
            if (query.items(index + 1).size() == (hasReceiver ? 0 : 1)) {
                if (hasReceiver) {
                    throw new Refusal(
                            "x.age() cannot be computed for an earlier day; write age(x) in a copy of the SQL");
                }
                edits.add(new Fragment.Edit(index + 1, index + 1, "(" + SqlWriter.expression(as(Kind.DATE), 0) + ", "));
            }
        }
        return edits;
    }

    /** As in {@code WITH name(a) AS (...)} and {@code FROM t AS name(a)}. */
    private static boolean namesColumns(Fragment query, int name) {
        int after = query.closing(name + 1) + 1;
        return query.at(name - 1).is("as")
                || (query.at(after).is("as")
                        && Stream.of("(", "materialized", "not").anyMatch(query.at(after + 1)::is));
    }

    /** Stops the clock in SQL that runs as text. */
    public List<Fragment.Edit> edits(Fragment query) {
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int index = 0; index < query.size(); index++) {
            Token token = query.at(index);
            boolean called = query.at(index + 1).is("(") && query.at(index + 2).is(")");
            Optional<Expr> value = value(token.name());
            if (value.isPresent() && (called || (KEYWORDS.contains(token.name()) && token.is(token.name())))) {
                edits.add(new Fragment.Edit(
                        called ? query.startOfName(index) : index,
                        called ? index + 2 : index,
                        SqlWriter.expression(value.get(), 0)));
            } else if (query.callAt(index).equals("ago") && !query.at(index - 1).is(".")) {
                int closing = query.closing(index + 1);
                edits.add(new Fragment.Edit(index, index + 1, "(" + sql() + " - CAST("));
                edits.add(new Fragment.Edit(closing, closing, " AS INTERVAL))"));
            }
        }
        return edits;
    }
}
