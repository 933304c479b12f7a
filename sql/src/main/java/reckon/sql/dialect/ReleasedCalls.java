package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.builtin.QuantileMacros;
import reckon.sql.cast.WrittenCasts;
import reckon.sql.database.BuiltIns;
import reckon.sql.database.Types;
import reckon.sql.script.Definition;
import reckon.sql.script.HidingMacros;
import reckon.sql.text.Calls;
import reckon.sql.text.Fragment;
import reckon.sql.text.Token;
import tools.jackson.databind.JsonNode;

/**
 * Rewrites the calls that DuckDB 2.0 computes otherwise than 1.5, and that no macro can hide because they are aggregates
 * or take any number of arguments. It edits a statement's text, so the engine and the reference run get the same.
 *
 * <p>Between two DECIMALs of up to 18 digits, 1.5 adds a whole number of units to the first. DuckDB 2.0 does that only for
 * wider ones, so it is given the units as such. For wider ones 1.5 cuts the quantile of DOUBLEs towards zero. We keep
 * its rounding errors from costing a unit, and leave the result of 2.0 beyond 1e12 units.
 *
 * <p>A macro with such a call gets a rewritten twin, which a statement calls instead if its plan has a call that differs.
 */
public final class ReleasedCalls {

    /** By the name that is written. */
    private static final Map<String, String> IN_PLANS = Map.of(
            "concat_ws",
            "concat_ws",
            "median",
            "median",
            "mad",
            "mad",
            "quantile_cont",
            "quantile_cont",
            "percentile_cont",
            "quantile_cont",
            "list_median",
            "list_aggr",
            "list_quantile_cont",
            "list_aggr",
            "list_mad",
            "list_aggr");

    private static final Pattern LIST_AGGREGATE = Pattern.compile("(list|array)_aggr(egate)?|aggregate");

    private static final String TWIN = " as released";

    private static final Choice ALL = new Choice(Set.copyOf(IN_PLANS.values()), true, false);

    /** The macros of the pipeline that have a twin. */
    private final Map<String, Definition> twinned = new HashMap<>();

    private final Map<String, Definition> twins = new HashMap<>();

    Map<String, Definition> twins() {
        return twins;
    }

    /** @param define defines a macro, or refuses it */
    public void defineWithTwin(Definition macro, Consumer<Definition> define) {
        define.accept(macro);
        twinned.remove(macro.key());
        String written = macro.body().text();
        String text = WrittenCasts.editedMacro(written, body -> text(Fragment.of(body), ALL));
        if (!text.equals(
                WrittenCasts.editedMacro(written, body -> Fragment.of(body).text()))) {
            try {
                Definition twin = macro.renamed(macro.key() + TWIN, text);
                define.accept(twin);
                twins.put(twin.key(), twin);
                twinned.put(macro.key(), macro);
            } catch (Refusal _) {
                // As with a statement that does not bind once it is rewritten.
            }
        }
    }

    /**
     * The statement as it must run.
     *
     * @param binds whether a form of it does. One that does not as it is written is left to say why.
     */
    public Definition rewritten(Definition statement, JsonNode plan, Predicate<Definition> binds) {
        Set<String> shown = Nodes.all(plan).stream()
                .filter(ReleasedCalls::differs)
                .map(ReleasedCalls::functionOf)
                .collect(Collectors.toSet());
        Set<String> functions = new HashSet<>(shown);
        addScalars(statement.body(), functions, new HashSet<>());
        if (functions.isEmpty()) {
            return statement;
        }
        Optional<Definition> rewritten = Stream.of(
                        new Choice(functions, true, false),
                        new Choice(shown, true, false),
                        new Choice(shown, false, false),
                        new Choice(shown, true, true))
                .map(choice -> text(statement.body(), choice))
                .distinct()
                .map(text -> statement.with(plan, text))
                .filter(binds)
                .findFirst();
        if (rewritten.isEmpty() && binds.test(statement)) {
            throw new Refusal("a quantile of DECIMALs, or concat_ws of a list, is rewritten to give the result of"
                    + " DuckDB 1.5, and this one cannot be; give its column an alias, or compute it in a view");
        }
        return rewritten.orElse(statement);
    }

    /** Whether the text has a call that may be rewritten. */
    static boolean anyIn(Fragment sql) {
        return IntStream.range(0, sql.size()).anyMatch(call -> IN_PLANS.containsKey(meant(sql, call)));
    }

    /** No plan shows a call on constants, so those that the text and its macros have count too. */
    private void addScalars(Fragment sql, Set<String> functions, Set<String> seenMacros) {
        for (int call = 0; call < sql.size(); call++) {
            Definition macro = twinned.get(sql.callAt(call));
            String function = IN_PLANS.getOrDefault(meant(sql, call), "");
            if (macro != null && seenMacros.add(macro.key())) {
                addScalars(macro.body(), functions, seenMacros);
            } else if (function.equals("concat_ws") || function.equals("list_aggr")) {
                functions.add(function);
            }
        }
    }

    /**
     * What is rewritten: these functions of plans, and perhaps the calls of macros.
     *
     * @param overLists whether a quantile collects its values first, since a PIVOT takes only one aggregate
     */
    private record Choice(Set<String> functions, boolean twins, boolean overLists) {}

    private static String functionOf(JsonNode call) {
        return LIST_AGGREGATE.matcher(Nodes.function(call)).matches() ? "list_aggr" : Nodes.function(call);
    }

    private static boolean differs(JsonNode call) {
        List<String> types = Lists.map(Nodes.list(call, "children"), child -> Nodes.text(Types.declared(child), "id"));
        return switch (functionOf(call)) {
            case "list_aggr" -> Nodes.text(Types.declared(call), "id").equals("DECIMAL");
            case "median", "quantile_cont", "mad" -> types.indexOf("DECIMAL") == 0;
            case "concat_ws" -> types.contains("LIST");
            default -> false;
        };
    }

    private String text(Fragment sql, Choice choice) {
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int index = 0; index < sql.size(); index++) {
            String function = sql.callAt(index);
            if (twinned.containsKey(function)) {
                if (choice.twins && !Calls.hasColumnList(sql, index)) {
                    edits.add(ofMacro(sql, index, twinned.get(function), choice));
                    index = edits.getLast().last();
                }
            } else if (choice.functions.contains(IN_PLANS.getOrDefault(meant(sql, index), ""))
                    && !(sql.at(index + 2).is("null") && function.startsWith("list_"))
                    && !HidingMacros.namesTable(sql, index)
                    && (followsValue(sql, index) || !sql.items(index + 1).isEmpty())) {
                if (function.equals("concat_ws")) {
                    edits.add(joinedTexts(sql, index, choice));
                } else {
                    edits.add(sql.at(index - 1).is(".") ? afterDot(sql, index, choice) : quantile(sql, index, choice));
                }
                index = edits.getLast().last();
            }
        }
        return sql.text(edits);
    }

    /** A twin has three quantiles for one, which a macro that is called as a window function may not. */
    private Fragment.Edit ofMacro(Fragment sql, int call, Definition macro, Choice choice) {
        int last = sql.endOfCall(call);
        if (last == sql.closing(call + 1)
                || Collections.disjoint(choice.functions, Set.of("median", "mad", "quantile_cont"))) {
            return new Fragment.Edit(call, call, Sql.identifier(macro.key() + TWIN));
        }
        String formula = WindowMacros.writtenOut(
                macro, sql.slice(call, last + 1), name -> BuiltIns.isAggregate(name) || twinned.containsKey(name));
        return new Fragment.Edit(call, last, text(Fragment.of(formula), choice));
    }

    /** The function that is called here. {@code list_aggregate(x, 'median')} is {@code list_median}. */
    static String meant(Fragment sql, int call) {
        int place = followsValue(sql, call) ? 0 : 1;
        if (!LIST_AGGREGATE.matcher(sql.callAt(call)).matches()
                || sql.items(call + 1).size() <= place) {
            return sql.callAt(call);
        }
        Fragment name = sql.items(call + 1).get(place);
        return name.size() == 1 ? "list_" + name.at(0).text().toLowerCase(Locale.ROOT) : "";
    }

    /** As in {@code x.median()}, and not in {@code main.median(x)}. */
    static boolean followsValue(Fragment sql, int call) {
        return sql.at(call - 1).is(".") && !sql.at(call - 2).name().matches("main|system");
    }

    /** Only a dotted name can stand before a call with a modifier, which a macro cannot take. */
    private Fragment.Edit afterDot(Fragment sql, int call, Choice choice) {
        int closing = sql.closing(call + 1);
        int last = sql.endOfCall(call);
        boolean isDistinct = sql.at(call + 2).name().matches("distinct|all");
        boolean isOrdered = sql.slice(call, closing).tokens().stream().anyMatch(token -> token.is("order"));
        if (followsValue(sql, call) && last == closing && !isDistinct && !isOrdered) {
            String macro = QuantileMacros.macroFor(meant(sql, call));
            return meant(sql, call).startsWith("list_")
                    ? new Fragment.Edit(
                            call,
                            closing,
                            macro + "("
                                    + (sql.items(call + 1).size() == 2
                                            ? sql.items(call + 1).getLast().text()
                                            : "") + ")")
                    : new Fragment.Edit(call, call, macro);
        }
        int first = sql.startOfName(call);
        if (sql.at(first - 1).is(".")) {
            return new Fragment.Edit(call, call, sql.slice(call, call + 1).text());
        }
        int rest = call + (isDistinct ? 3 : 2);
        boolean hasArgument = rest < closing && !sql.at(rest).is("order");
        String value = followsValue(sql, call) ? sql.slice(first, call - 1).text() + (hasArgument ? "," : "") : "";
        String plain = sql.slice(call, rest).text() + " " + value + " "
                + sql.slice(rest, last + 1).text();
        return new Fragment.Edit(first, last, text(Fragment.of(plain), choice));
    }

    /** 1.5 takes a list's text, and 2.0 its elements. The macro shows {@code GeneratedNames} that this is a rewrite. */
    private Fragment.Edit joinedTexts(Fragment sql, int call, Choice choice) {
        String arguments = Sql.commas(sql.items(call + 1), item -> {
            boolean unpacks = item.at(0).is("*") || item.callAt(0).equals("unpack");
            return unpacks
                    ? "UNPACK(\"released text\"(" + item.slice(1, item.size()).text() + "))"
                    : "\"released text\"(" + text(item, choice) + ")";
        });
        return new Fragment.Edit(call, sql.closing(call + 1), "concat_ws(" + arguments + ")");
    }

    private Fragment.Edit quantile(Fragment sql, int call, Choice choice) {
        int last = sql.closing(call + 1);
        boolean isWithin = sql.at(last + 1).is("within");
        int first = isWithin ? last + 6 : call + (sql.at(call + 2).name().matches("distinct|all") ? 3 : 2);
        // In quantile_cont(0.5 ORDER BY x), as WITHIN GROUP, the values are those of the order.
        if (sql.callAt(call).endsWith("_cont") && sql.at(endOfValue(sql, first)).is("order")) {
            first = endOfValue(sql, first) + 2;
        }
        int end = endOfValue(sql, first);
        last = sql.endOfCall(call);

        Fragment whole = sql.slice(call, last + 1);
        String value = text(sql.slice(first, end), choice);
        if (choice.overLists && first <= call + 3 && !meant(sql, call).startsWith("list_")) {
            int close = sql.closing(call + 1);
            String list = "list" + sql.slice(call + 1, first).text() + " " + value
                    + sql.slice(close, last + 1).text();
            return new Fragment.Edit(
                    call,
                    last,
                    QuantileMacros.macroFor("list_" + sql.callAt(call)) + "(" + list
                            + sql.slice(end, close + 1).text());
        }
        int start = first - call;
        String formula = QuantileMacros.formula(
                meant(sql, call),
                value,
                argument -> whole.text(List.of(new Fragment.Edit(start, end - 1 - call, argument))));
        return new Fragment.Edit(call, last, formula);
    }

    private static int endOfValue(Fragment sql, int first) {
        int end = first;
        while (sql.at(end).nesting() >= 0 && !sql.at(end).is(",") && !endsValue(sql.at(end))) {
            end = sql.closing(end) + 1;
        }
        return end;
    }

    private static boolean endsValue(Token token) {
        return List.of("order", "asc", "desc", "nulls", "ignore", "respect").stream()
                .anyMatch(token::is);
    }
}
